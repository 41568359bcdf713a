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
	"github.com/veltrane/packlog/internal/maintenance/inventory"
	"github.com/veltrane/packlog/internal/maintenance/lineage"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/parallel"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb/attachment"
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
	SourceName     reponame.Name `json:"source_name"`
	SourceSlot     uint64        `json:"source_slot"`
	RefCount       int           `json:"refs"`
	LFSObjectCount int           `json:"lfs_objects"`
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
	// lostLFSObjects holds the Git LFS objects that neither the backup nor the target has.
	lostLFSObjects []repostate.LFSObject
	// lfsObjectCount counts those of the snapshot that the target has.
	lfsObjectCount int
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
	for _, lost := range i.lostLFSObjects {
		problems.Add(options.Name, fmt.Sprintf("the snapshot lacks the Git LFS object %s; upload it with 'git lfs push --all'", lost.OID))
	}
	return RepositoryResult{
		SnapshotNumber: i.content.snapshotNumber, Name: options.Target.Name, SourceName: options.Name, SourceSlot: state.Slot,
		RefCount: state.Refs.Len(), LFSObjectCount: i.lfsObjectCount, Problems: problems.ListSorted(),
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
		if err != nil && !errors.Is(err, errOutdated) && !errors.Is(err, repository.ErrLFSKeyFenced) {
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
	if err := i.addLFSObjects(ctx, state); err != nil {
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
		Settings:          state.Settings,
		Refs:              state.MustViewRefs().ListRefsWithoutQueues(),
		HasDiscards:       len(state.Sources) > 0 || state.HasCondemnedPacks() || state.LastDiscardSlot > state.PrunedThroughSlot,
		RemovedLFSObjects: state.RemovedLFSObjects,
	}
	create.Settings.ForkedFrom, create.Settings.RenamedFrom, create.Settings.OriginSlot = "", "", 0
	blobs, isCreated := make(map[string]transfer.Object), make(map[string]bool)
	for _, pack := range state.Packs {
		blob := i.content.blobs[pack.Key]
		key := keys.GetPackKey(name, free.Slot, blob.Hash)
		if !isCreated[key] {
			blobs[key], isCreated[key] = blob, true
			for _, attached := range i.content.attachments[pack.Key] {
				blobs[attachment.ResolveKey(key, attached.Key)] = i.content.blobs[attached.Key]
			}
			copied := &repostate.Pack{Key: key, Base: free.Slot, Size: pack.Size, ObjectCount: pack.ObjectCount, Summary: pack.Summary}
			create.Packs = append(create.Packs, copied)
		}
	}
	return create, blobs
}

// addLFSObjects stores and registers the Git LFS objects that the repository of state lacks, as an upload does. It sets lostLFSObjects and lfsObjectCount.
func (i *importer) addLFSObjects(ctx context.Context, state *repostate.State) error {
	missing, registeredCount, err := i.listMissingLFSObjects(ctx, i.content, state)
	if err != nil {
		return err
	}
	added, err := i.copyLFSObjects(ctx, state, slices.DeleteFunc(slices.Clone(missing), i.content.lacksBlob))
	i.lostLFSObjects, i.lfsObjectCount = excludeObjects(missing, added), registeredCount+len(added)
	return err
}

// listMissingLFSObjects returns the Git LFS objects of source that the repository of state needs and lacks, and counts those that it has.
// After a purge it needs only those with a stored pointer, so a repeated call does not undo the purge.
func (i *importer) listMissingLFSObjects(ctx context.Context, source *content, state *repostate.State) (missing []repostate.LFSObject, registeredCount int, _ error) {
	for original := range source.state.LFSObjects.All() {
		if _, isRegistered := state.LFSObjects.Get(original.OID); isRegistered {
			registeredCount++
		} else {
			missing = append(missing, original)
		}
	}
	if state.LFSFloor <= state.CreatedSlot {
		return missing, registeredCount, nil
	}
	unreferenced, err := inventory.ExcludeReferencedLFSObjects(ctx, lineage.SyncedRepository{Repository: i.options.Target, State: state}, state.Packs, missing)
	return excludeObjects(missing, unreferenced), registeredCount, err
}

// excludeObjects removes from lfsObjects those with the OID of one of excluded.
func excludeObjects(lfsObjects, excluded []repostate.LFSObject) []repostate.LFSObject {
	isExcluded := make(map[string]bool)
	for _, lfsObject := range excluded {
		isExcluded[lfsObject.OID] = true
	}
	return slices.DeleteFunc(lfsObjects, func(lfsObject repostate.LFSObject) bool { return isExcluded[lfsObject.OID] })
}

// copyLFSObjects returns those of missing that it has registered. It omits those whose blobs are lost.
func (i *importer) copyLFSObjects(ctx context.Context, state *repostate.State, missing []repostate.LFSObject) ([]repostate.LFSObject, error) {
	if len(missing) == 0 {
		return nil, nil
	}
	writer, err := i.options.Target.OpenLFSObjectWriter(ctx, i.options.TargetStore, state.Slot)
	if err != nil {
		return nil, err
	}
	defer writer.Close(ctx)
	copyObject := func(ctx context.Context, original repostate.LFSObject) (repostate.LFSObject, error) {
		copied := state.NewLFSObject(i.options.Target.Name, original.OID, original.Size)
		write := func(content *io.SectionReader) error { return writer.PutObject(ctx, copied.GetStoreKey(), content) }
		err := i.CopyObject(ctx, i.backup.Store, i.content.blobs[original.LFSPrefix+original.OID], write)
		if err = i.backup.ExplainLoss(ctx, i.content.snapshotNumber, err); transfer.IsLost(err) {
			return repostate.LFSObject{}, nil
		}
		return copied, err
	}
	copied, err := parallel.Map(ctx, transfer.NewRequestPool(), missing, copyObject)
	copied = slices.DeleteFunc(copied, func(lfsObject repostate.LFSObject) bool { return lfsObject.OID == "" })
	if err != nil || len(copied) == 0 {
		return nil, err
	}
	return copied, i.submitOperation(ctx, state, repostate.Operation{AddLFSObjects: &repostate.AddLFSObjects{Objects: copied}})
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
