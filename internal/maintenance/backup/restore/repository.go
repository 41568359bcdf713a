package restore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/backup/archive"
	"github.com/veltrane/packlog/internal/maintenance/backup/transfer"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/parallel"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// RepositoryOptions configures RestoreRepository.
type RepositoryOptions struct {
	transfer.Options
	// SnapshotNumber 0 selects the newest snapshot.
	SnapshotNumber uint64
	// Name is that of the repository in the snapshot.
	Name reponame.Name
	// Target is a free name in TargetStore, which Maintainer collects.
	Target      *repository.Repository
	TargetStore objstore.Store
	Maintainer  *maintenance.Maintainer
}

// RepositoryResult describes a restored repository.
type RepositoryResult struct {
	SnapshotNumber uint64        `json:"snapshot"`
	Name           reponame.Name `json:"name"`
	// SourceName and SourceSlot identify the state that was restored.
	SourceName       reponame.Name `json:"source_name"`
	SourceSlot       uint64        `json:"source_slot"`
	RefCount         int           `json:"refs"`
	LargeObjectCount int           `json:"lfs_objects"`
	// Problems is not empty if the source was damaged, so that SourceSlot may precede the snapshot.
	Problems []archive.Problem `json:"problems"`
}

// importer is one call of RestoreRepository.
type importer struct {
	*transfer.Engine
	options RepositoryOptions
	backup  archive.Archive
	content *content
	// actor is the Operation.Actor of the creation, by which a repeated call recognizes it.
	actor string
}

// RestoreRepository creates a repository with the refs, settings, objects and Git LFS objects of one in a snapshot.
// The result shares nothing with any other, also if the original was a fork. It appears with one operation in the
// log of the target name, so instances may be serving, and a crash leaves only garbage.
func RestoreRepository(ctx context.Context, backupStore objstore.Store, options RepositoryOptions) (RepositoryResult, error) {
	i := &importer{Engine: transfer.NewEngine(options.Options), options: options, backup: archive.Open(backupStore)}
	i.Progress.TotalRepositoryCount.Store(1)
	if _, err := CheckFinished(ctx, options.TargetStore); err != nil {
		return RepositoryResult{}, err
	}
	snapshot, err := i.backup.ReadSnapshot(ctx, options.SnapshotNumber)
	if err != nil {
		return RepositoryResult{}, err
	}
	if i.content, err = loadContent(ctx, i.backup, snapshot, options.Name); err == nil {
		i.actor = fmt.Sprintf("backup:%s@%d", options.Name, i.content.state.Slot)
		err = i.createRepository(ctx)
	}
	if err != nil {
		return RepositoryResult{}, i.backup.ExplainLoss(ctx, snapshot.Number, err)
	}
	i.Progress.RepositoryCount.Store(1)
	var problems archive.ProblemList
	problems.Add(options.Name, i.content.entry.DescribeSourceDamage())
	state := i.content.state
	return RepositoryResult{
		SnapshotNumber: snapshot.Number, Name: options.Target.Name, SourceName: options.Name, SourceSlot: state.Slot,
		RefCount: state.Refs.Len(), LargeObjectCount: state.LargeObjects.Len(), Problems: problems.ListSorted(),
	}, nil
}

var errRejected = errors.New("the log rejected the creation")

// createRepository starts again if collection fences the copied packs, or a concurrent call takes the name.
func (i *importer) createRepository(ctx context.Context) error {
	target := i.options.Target
	for {
		state, err := target.Log.ReadState(ctx, repolog.Fresh)
		if err == nil {
			state, err = target.RedirectIfMoved(ctx, state)
		}
		if err != nil {
			return err
		}
		if state.Exists() {
			return i.checkIsRestored(ctx, state)
		}
		err = i.options.Maintainer.GuardWrites(ctx, target, func() error { return i.copyAndCreate(ctx, state) })
		if !errors.Is(err, errRejected) {
			return err
		}
	}
}

func (i *importer) checkIsRestored(ctx context.Context, state *repostate.State) error {
	record, err := i.options.Target.Log.ReadRecord(ctx, state.CreatedSlot)
	isOwnCreation := func(decision repostate.Decision) bool {
		return decision.Verdict.IsAccepted() && decision.Operation.Create != nil && decision.Operation.Actor == i.actor
	}
	if err != nil || slices.ContainsFunc(record.Decisions, isOwnCreation) {
		return err
	}
	return fmt.Errorf("%w: repository %s exists; choose a free name with --as", ErrTargetInUse, i.options.Target.Name)
}

func (i *importer) copyAndCreate(ctx context.Context, free *repostate.State) error {
	create, blobs := i.planCreation(free)
	err := parallel.ForEach(ctx, transfer.NewRequestPool(), slices.Collect(maps.Keys(blobs)), func(ctx context.Context, key string) error {
		return i.CopyObject(ctx, i.backup.Store, blobs[key], func(content *io.SectionReader) error {
			return i.options.TargetStore.Put(ctx, key, content)
		})
	})
	if err != nil {
		return err
	}
	log := i.options.Target.Log
	result, err := log.Submit(ctx, repostate.Operation{Actor: i.actor, ValidatedAt: free.Slot, Create: create}, nil)
	switch code := result.Verdict.Code; {
	case err != nil:
		return err
	case code == repostate.Revalidate || code == repostate.AlreadyExists:
		return errRejected
	case !result.Verdict.IsAccepted():
		return fmt.Errorf("create %s: %s", i.options.Target.Name, result.Verdict.Message)
	}
	return log.Settle(ctx)
}

// planCreation returns the operation that follows the state free, and the blob to copy to each key that it names.
func (i *importer) planCreation(free *repostate.State) (*repostate.Create, map[string]transfer.Object) {
	state, name := i.content.state, i.options.Target.Name
	create := &repostate.Create{
		Settings:    state.Settings,
		Refs:        slices.Collect(state.MustViewRefs().All()),
		HasDiscards: len(state.Sources) > 0 || state.HasCondemnedPacks() || state.LastDiscardSlot > state.PrunedThroughSlot,
	}
	create.Settings.ForkedFrom, create.Settings.RenamedFrom, create.Settings.OriginSlot = "", "", 0
	blobs := make(map[string]transfer.Object)
	for _, pack := range state.Packs {
		blob := i.content.blobs[pack.Key]
		key := keys.GetPackKey(name, free.Slot, blob.Hash)
		if _, isCopied := blobs[key]; !isCopied {
			blobs[key] = blob
			copied := &repostate.Pack{Key: key, Base: free.Slot, Size: pack.Size, ObjectCount: pack.ObjectCount, Summary: pack.Summary}
			create.Packs = append(create.Packs, copied)
		}
	}
	// Collection keeps a prefix that follows the last creation. Any later creation but this one rejects this one.
	lfsPrefix := keys.GetLFSPrefix(name, free.Slot+1)
	for largeObject := range state.LargeObjects.All() {
		blobs[lfsPrefix+largeObject.OID] = i.content.blobs[largeObject.LFSPrefix+largeObject.OID]
		largeObject.LFSPrefix = lfsPrefix
		create.LargeObjects = append(create.LargeObjects, largeObject)
	}
	if len(create.LargeObjects) > 0 {
		create.Packs = append(create.Packs, &repostate.Pack{Key: lfsPrefix})
	}
	return create, blobs
}
