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
	"github.com/veltrane/packlog/internal/repository/commit"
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
	// Problems is not empty if the source was damaged, so that SourceSlot may precede the snapshot, or if a Git LFS object is lost.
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
	// hasCreated means that this call has committed the creation.
	hasCreated bool
	// lostOIDs holds the Git LFS objects that neither the backup nor the target has.
	lostOIDs []string
}

// RestoreRepository creates a repository with the refs, settings, objects and Git LFS objects of one in a snapshot.
// The result shares nothing with any other, also if the original was a fork. One operation in the log of the
// target name creates it, so instances may be serving. The Git LFS objects follow, since their keys hold that slot.
func RestoreRepository(ctx context.Context, backupStore objstore.Store, options RepositoryOptions) (RepositoryResult, error) {
	i := &importer{Engine: transfer.NewEngine(options.Options), options: options, backup: archive.Open(backupStore)}
	i.Progress.TotalRepositoryCount.Store(1)
	if _, err := CheckFinished(ctx, options.TargetStore); err != nil {
		return RepositoryResult{}, err
	}
	var err error
	if i.content, err = i.selectContent(ctx); err != nil {
		return RepositoryResult{}, err
	}
	state := i.content.state
	i.actor = fmt.Sprint(i.getActorPrefix(), state.Slot)
	if err := i.runSteps(ctx); err != nil {
		return RepositoryResult{}, i.backup.ExplainLoss(ctx, i.content.snapshotNumber, err)
	}
	i.Progress.RepositoryCount.Store(1)
	var problems archive.ProblemList
	problems.Add(options.Name, i.content.entry.DescribeSourceDamage())
	for _, oid := range i.lostOIDs {
		problems.Add(options.Name, fmt.Sprintf("the snapshot lacks the Git LFS object %s; upload it with 'git lfs push --all'", oid))
	}
	return RepositoryResult{
		SnapshotNumber: i.content.snapshotNumber, Name: options.Target.Name, SourceName: options.Name, SourceSlot: state.Slot,
		RefCount: state.Refs.Len(), LargeObjectCount: state.LargeObjects.Len() - len(i.lostOIDs), Problems: problems.ListSorted(),
	}, nil
}

var errOutdated = errors.New("the log has changed during the copy")

// runSteps takes the step that a fresh state calls for, until none is left. So it also continues an earlier call,
// and starts again if collection has fenced the copied packs.
func (i *importer) runSteps(ctx context.Context) error {
	target := i.options.Target
	for {
		state, err := target.Log.ReadState(ctx, repolog.Fresh)
		if err == nil {
			state, err = target.RedirectIfMoved(ctx, state)
		}
		switch {
		case err != nil:
		case state.Exists():
			if err = i.finishRepository(ctx, state); err == nil {
				return nil
			}
		case i.hasCreated:
			err = repository.ErrDeletedDuringWrite
		default:
			err = i.options.Maintainer.GuardWrites(ctx, target, func() error { return i.createRepository(ctx, state) })
			i.hasCreated = err == nil
		}
		if err != nil && !errors.Is(err, errOutdated) {
			return err
		}
	}
}

func (i *importer) createRepository(ctx context.Context, free *repostate.State) error {
	create, blobs := i.planCreation(free)
	if err := i.copyBlobs(ctx, blobs); err != nil {
		return err
	}
	return i.submitOperation(ctx, free, repostate.Operation{Create: create})
}

// finishRepository returns ErrTargetInUse unless a restore of the same state has created the repository of state.
func (i *importer) finishRepository(ctx context.Context, state *repostate.State) error {
	if slot, err := i.findRestoredSlot(ctx, state); err != nil {
		return err
	} else if slot != i.content.state.Slot {
		return fmt.Errorf("%w: repository %s exists; choose a free name with --as", ErrTargetInUse, i.options.Target.Name)
	}
	if err := i.addLargeObjects(ctx, state); err != nil {
		return err
	}
	if err := i.checkRefsUnchanged(ctx, state); err != nil {
		return err
	}
	return i.options.Target.Log.Settle(ctx)
}

// checkRefsUnchanged keeps a repeated call from reporting the refs of the snapshot after pushes have moved them.
func (i *importer) checkRefsUnchanged(ctx context.Context, state *repostate.State) error {
	if i.hasCreated {
		return nil
	}
	refs, err := i.options.Target.Log.Refs.LoadAllRefs(ctx, state)
	if err != nil {
		return err
	}
	if !i.content.hasRefs(refs.All()) {
		return fmt.Errorf("%w: repository %s was restored earlier, and its refs have changed since; choose a free name with --as",
			ErrTargetInUse, i.options.Target.Name)
	}
	return nil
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
	return create, blobs
}

// addLargeObjects stores and registers the Git LFS objects that the repository of state lacks, as an upload does. It sets lostOIDs.
func (i *importer) addLargeObjects(ctx context.Context, state *repostate.State) error {
	added, err := i.copyLargeObjects(ctx, state)
	isAdded := make(map[string]bool)
	for _, largeObject := range added {
		isAdded[largeObject.OID] = true
	}
	i.lostOIDs = nil
	for original := range i.content.state.LargeObjects.All() {
		if _, isRegistered := state.LargeObjects.Get(original.OID); !isRegistered && !isAdded[original.OID] {
			i.lostOIDs = append(i.lostOIDs, original.OID)
		}
	}
	return err
}

// copyLargeObjects returns the objects that it has registered. It omits those whose blobs are lost.
func (i *importer) copyLargeObjects(ctx context.Context, state *repostate.State) ([]repostate.LargeObject, error) {
	missing := i.content.listUnregisteredObjects(state)
	if len(missing) == 0 {
		return nil, nil
	}
	writer, err := i.options.Target.OpenLargeObjectWriter(ctx, i.options.TargetStore, state.Slot)
	if err != nil {
		return nil, err
	}
	defer writer.Close(ctx)
	lfsPrefix := keys.GetLFSPrefix(i.options.Target.Name, state.CreatedSlot)
	copyObject := func(ctx context.Context, original repostate.LargeObject) (repostate.LargeObject, error) {
		write := func(content *io.SectionReader) error { return writer.PutObject(ctx, lfsPrefix+original.OID, content) }
		err := i.CopyObject(ctx, i.backup.Store, i.content.blobs[original.LFSPrefix+original.OID], write)
		if err = i.backup.ExplainLoss(ctx, i.content.snapshotNumber, err); transfer.IsLost(err) {
			return repostate.LargeObject{}, nil
		}
		return repostate.LargeObject{OID: original.OID, Size: original.Size, LFSPrefix: lfsPrefix}, err
	}
	copied, err := parallel.Map(ctx, transfer.NewRequestPool(), missing, copyObject)
	copied = slices.DeleteFunc(copied, func(largeObject repostate.LargeObject) bool { return largeObject.OID == "" })
	if err != nil || len(copied) == 0 {
		return nil, err
	}
	return copied, i.submitOperation(ctx, state, repostate.Operation{AddLargeObjects: &repostate.AddLargeObjects{Objects: copied}})
}

func (i *importer) copyBlobs(ctx context.Context, blobs map[string]transfer.Object) error {
	copyBlob := func(ctx context.Context, key string) error {
		write := func(content *io.SectionReader) error { return i.options.TargetStore.Put(ctx, key, content) }
		return i.CopyObject(ctx, i.backup.Store, blobs[key], write)
	}
	return parallel.ForEach(ctx, transfer.NewRequestPool(), slices.Collect(maps.Keys(blobs)), copyBlob)
}

// submitOperation commits operation, which was built on state. It returns errOutdated if a later slot caused its rejection.
func (i *importer) submitOperation(ctx context.Context, state *repostate.State, operation repostate.Operation) error {
	operation.Actor, operation.ValidatedAt = i.actor, state.Slot
	if verdict := state.EvaluateOperation(&operation); !verdict.IsAccepted() {
		return fmt.Errorf("%w: %s: %s", ErrTargetInUse, i.options.Target.Name, verdict.Message)
	}
	result, err := i.options.Target.Committer.CommitUpload(ctx, commit.Upload{Operation: operation})
	if err == nil && !result.Verdict.IsAccepted() {
		return errOutdated
	}
	return err
}
