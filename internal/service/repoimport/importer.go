// Package repoimport copies a repository or a bundle into the bucket. Its refs change in one push.
package repoimport

import (
	"cmp"
	"context"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/maintenance/repack"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

// Importer describes one import. Force, SpoolDirectory and the On fields are optional.
type Importer struct {
	Ingester   *ingest.Service
	Repository *repository.Repository
	// OpenSource is called after the state is read. Refs that are older than the state would undo a concurrent import.
	OpenSource func() (*Source, error)
	Actor      string
	// Force allows an update to discard commits that were pushed to Repository, and not imported.
	Force bool
	// OnMalformedObject is that of ingest.Request.
	OnMalformedObject func(error)
	// OnMissingLFSObjects receives, just before the refs are set, the sorted OIDs of the Git LFS objects that the new commits
	// need and Repository lacks, if there are any. None of them rejects an import.
	OnMissingLFSObjects func(oids []string)
	// BatchLimit, unless zero, is the intended size of each pack of a large source. OnBatch is
	// then required, and receives the number of stored commits after each batch.
	BatchLimit repack.SegmentLimit
	OnBatch    func(commitCount int)
	// Progress receives a copy of the pack while it is read.
	Progress       io.Writer
	SpoolDirectory string

	source *Source
	// missingPointers collects those of each pack.
	missingPointers ingest.MissingPointers
	hasReportedOIDs bool
}

// Run updates the refs, all or none, and then the default branch. It returns the count
// of updated refs. Repeating it is safe, and transfers only what the source has gained.
func (i *Importer) Run(ctx context.Context) (updateCount int, err error) {
	state, err := i.Repository.Log.ReadState(ctx, repolog.Fresh)
	if err != nil {
		return 0, err
	}
	i.missingPointers, i.hasReportedOIDs = ingest.MissingPointers{}, false
	if i.source, err = i.OpenSource(); err != nil {
		return 0, err
	}
	if len(i.source.refs) == 0 {
		return 0, repoadmin.CheckVerdict(i.Repository.Name, repostate.Verdict{Code: repostate.Invalid, Message: "the source has no refs"})
	}
	planned, err := planUpdates(ctx, i.Repository.Log, state, i.source)
	if err == nil && planned.deletesRef(state.Head) { // Only a push that replaces the default branch may delete it.
		planned.configure = cmp.Or(i.planDefaultBranch(state), i.planFallbackBranch())
	}
	if err == nil && len(planned.updates) > 0 {
		defer i.source.removeIndexedBundle()
		err = i.pushHistory(ctx, state, planned)
	}
	result := repolog.Result{State: state}
	if err == nil && len(planned.updates) > 0 {
		result, err = i.pushUpdates(ctx, state, planned)
	}
	if err != nil {
		return 0, err
	}
	return len(planned.updates), i.setDefaultBranch(ctx, result.State)
}

func (i *Importer) pushUpdates(ctx context.Context, state *repostate.State, planned *plan) (result repolog.Result, err error) {
	spool := pack.NewSpool(i.SpoolDirectory)
	defer spool.Close()
	if output := io.MultiWriter(spool, i.Progress); i.source.writePack == nil {
		err = i.writeBundlePack(ctx, state, output)
	} else {
		err = i.source.writePack(ctx, planned.wants, planned.haves, output)
	}
	if err != nil {
		return result, err
	}
	return i.pushPack(ctx, planned, spool, commit.AtSlot(state.Slot))
}

func (i *Importer) pushPack(ctx context.Context, planned *plan, spool *pack.Spool, precondition commit.Precondition) (repolog.Result, error) {
	result, err := i.Ingester.AllowImports().PushWithLFSObjects(ctx, i.Repository, ingest.Request{
		Actor: i.Actor, Format: i.source.format, Updates: planned.updates, Options: []string{repostate.ImportOption}, Pack: spool.NewReader(),
		Configure:           planned.configure,
		RetainedIDs:         planned.retainedIDs,
		Precondition:        precondition,
		CopyKind:            ingest.SameBlobs,
		OnMalformedObject:   i.OnMalformedObject,
		ImportedPointers:    i.missingPointers,
		OnMissingLFSObjects: i.reportMissingLFSObjects,
		RequiresFastForward: func(refName string) bool { return planned.isPushed[refName] && !i.Force },
	}, i.source.fetchLFSObjects)
	return result, cmp.Or(err, repoadmin.CheckVerdict(i.Repository.Name, result.Verdict))
}

// planDefaultBranch returns the change that makes the default branch follow the source, or nil.
func (i *Importer) planDefaultBranch(state *repostate.State) *repostate.Configure {
	if len(i.source.headCandidates) == 0 {
		return nil
	}
	head := i.source.headCandidates[max(slices.Index(i.source.headCandidates, state.Head), 0)]
	if head == state.Head && state.HeadIsExplicit {
		return nil
	}
	return &repostate.Configure{Head: head}
}

// planFallbackBranch chooses a default branch as a first push does. It returns nil if the source has no branch.
func (i *Importer) planFallbackBranch() *repostate.Configure {
	if branches := i.source.listBranchesByPreference(); len(branches) > 0 {
		return &repostate.Configure{Head: branches[0]}
	}
	return nil
}

// listBranchesByPreference returns main and master, if they exist, and then all branches by name.
func (s *Source) listBranchesByPreference() []string {
	names := slices.Concat([]string{repostate.DefaultHead, "refs/heads/master"}, slices.Sorted(maps.Keys(s.refs)))
	return slices.DeleteFunc(names, func(name string) bool { return s.refs[name].IsZero() || !strings.HasPrefix(name, "refs/heads/") })
}

// setDefaultBranch applies only to the repository of state, and not to a later one with its name.
func (i *Importer) setDefaultBranch(ctx context.Context, state *repostate.State) error {
	operation := repostate.Operation{Actor: i.Actor, ValidatedAt: state.Slot, Configure: i.planDefaultBranch(state)}
	if operation.Configure == nil {
		return nil
	}
	result, err := i.Repository.Committer.StartWrite(ctx, commit.NewRequest(&operation)).CommitOperation(ctx, operation)
	return cmp.Or(err, repoadmin.CheckVerdict(i.Repository.Name, result.Verdict))
}
