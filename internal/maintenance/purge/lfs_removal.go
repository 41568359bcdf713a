package purge

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/inventory"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/lineage"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// listLFSObjects returns the IDs of the Git LFS objects that purged has stored or registers, unless request keeps them.
func (p *Purger) listLFSObjects(ctx context.Context, request Request, purged purgedRepository) ([]object.ID, error) {
	if request.KeepsLFSObjects && !purged.isDeleted {
		return nil, nil
	}
	stored, err := inventory.ListUploadedLFSObjects(ctx, p.Environment, purged.segments)
	if purged.isDeleted {
		return inventory.ListLFSObjectIDs(stored), err
	}
	return append(inventory.ListLFSObjectIDs(stored), listRegisteredIDs(purged.current.State)...), err
}

func listRegisteredIDs(state *repostate.State) (ids []object.ID) {
	for lfsObject := range state.LFSObjects.All() {
		ids = append(ids, inventory.ParseLFSObjectID(lfsObject.OID))
	}
	return ids
}

// excludeKeptLFSObjects returns ids without the Git LFS objects of current that r keeps. A deleted repository or an earlier purge may have listed them.
func (r Request) excludeKeptLFSObjects(current lineage.SyncedRepository, ids []object.ID) inventory.ObjectIDs {
	if r.KeepsLFSObjects && current.Repository != nil {
		keptIDs := slices.DeleteFunc(listRegisteredIDs(current.State), inventory.ObjectIDs(r.ObjectIDs).Contains)
		ids = slices.DeleteFunc(ids, inventory.NewObjectIDs(keptIDs).Contains)
	}
	return inventory.NewObjectIDs(ids)
}

// listKeptLFSObjects returns the sorted hashes of the Git LFS objects of the last repository of name that no ref reaches.
func (p *Purger) listKeptLFSObjects(ctx context.Context, name reponame.Name) (hashes []string, _ error) {
	current, err := lineage.LocateLastRepository(ctx, p.Environment, name)
	if err != nil || current.Repository == nil || current.State.LFSObjects.Len() == 0 {
		return nil, err
	}
	ids, err := p.excludeReachableObjects(ctx, name, inventory.NewObjectIDs(listRegisteredIDs(current.State)))
	for _, id := range ids {
		hashes = append(hashes, id.String())
	}
	return hashes, err
}

// completeStatedObjects adds to the request's ObjectIDs each Git LFS object that it names, and the pointers to those in the repository of name.
func (p *purgeRun) completeStatedObjects(ctx context.Context, name reponame.Name, network []reponame.Name) error {
	current, err := lineage.LocateLastRepository(ctx, p.Environment, name)
	if err != nil {
		return err
	}
	statedIDs, lfsIDs := inventory.NewObjectIDs(slices.Clone(p.request.ObjectIDs)), slices.Clone(p.request.LFSObjectIDs)
	candidates, err := p.listNameableLFSObjects(ctx, current, network)
	if err != nil {
		return err
	}
	var pointedIDs inventory.ObjectIDs
	if p.request.ObjectsOf == "" && len(candidates) > 0 {
		if pointedIDs, err = p.listPointedLFSObjects(ctx, current, network, statedIDs); err != nil {
			return err
		}
	}
	for _, candidate := range candidates {
		// An unfinished purge lists a pointer without its object if another pointer to that is reachable.
		if statedIDs.Contains(candidate.ID) || pointedIDs.Contains(candidate.ID) ||
			p.request.ObjectsOf == "" && slices.ContainsFunc(candidate.ListPointerIDs(), statedIDs.Contains) {
			lfsIDs = append(lfsIDs, candidate.ID)
		}
	}
	pointerIDs, err := inventory.ListStoredPointers(ctx, current, inventory.NewObjectIDs(lfsIDs))
	if err == nil {
		p.request.ObjectIDs = inventory.NewObjectIDs(slices.Concat([]object.ID(statedIDs), lfsIDs, pointerIDs))
	}
	return err
}

// listPointedLFSObjects returns the Git LFS objects of the stored or dropped pointers among blobIDs, which may have extensions.
// It reads the packs of current before the records of network, because a pruning writes its record first.
func (p *purgeRun) listPointedLFSObjects(ctx context.Context, current lineage.SyncedRepository, network []reponame.Name, blobIDs inventory.ObjectIDs) (inventory.ObjectIDs, error) {
	lfsIDs, err := inventory.ListPointedLFSObjects(ctx, current, blobIDs)
	if err != nil {
		return nil, err
	}
	recordedIDs, err := inventory.ListTargetsOfDroppedPointers(ctx, p.Environment, network, blobIDs)
	return inventory.NewObjectIDs(slices.Concat(lfsIDs, recordedIDs)), err
}

// listNameableLFSObjects returns the objects that current registers and, unless the request has its IDs from a record, those in the bucket for network.
func (p *purgeRun) listNameableLFSObjects(ctx context.Context, current lineage.SyncedRepository, network []reponame.Name) (objects []inventory.StoredLFSObject, _ error) {
	if p.request.ObjectsOf == "" {
		members, err := lineage.SyncRepositories(ctx, p.Environment, network)
		if err == nil {
			objects, err = inventory.ListStoredLFSObjects(ctx, p.Environment, p.listLFSPrefixes(members))
		}
		if err != nil {
			return nil, err
		}
	}
	if current.Repository != nil {
		for lfsObject := range current.State.LFSObjects.All() {
			objects = append(objects, describeRegisteredObject(lfsObject))
		}
	}
	return objects, nil
}

func describeRegisteredObject(lfsObject repostate.LFSObject) inventory.StoredLFSObject {
	key, _ := keys.ParseLFSObjectKey(lfsObject.GetStoreKey())
	return inventory.StoredLFSObject{LFSKey: key, Key: lfsObject.GetStoreKey(), ID: inventory.ParseLFSObjectID(lfsObject.OID), Size: lfsObject.Size}
}

// unregisterLFSObjects follows the pruning of target. It removes the planned Git LFS objects to which no stored blob points.
// A push checks only the pointers that the repository lacks, so an object must stay as long as a pointer does, reachable or not.
func (p *purgeRun) unregisterLFSObjects(ctx context.Context, target *purgeTarget) error {
	if len(p.request.DeletionSlots) > 0 || !slices.ContainsFunc(target.plan.ObjectIDs, inventory.MayBeLFSObjectID) {
		return nil
	}
	repo, err := lineage.SyncRepository(ctx, p.Environment, target.initial.Name)
	if err != nil || !repo.State.Exists() || repo.State.CreatedSlot != target.initial.State.CreatedSlot {
		return err
	}
	ids := inventory.ObjectIDs(target.plan.ObjectIDs)
	if !p.request.KeepsOtherObjects {
		ids = excludeLaterUploads(repo.State, target.plan.slot, ids)
	}
	candidates := inventory.SelectLFSObjects(repo.State, ids)
	if candidates, err = inventory.ExcludeReferencedLFSObjects(ctx, repo, repo.State.Packs, candidates); err != nil {
		return err
	}
	for batch := range slices.Chunk(candidates, repostate.MaxLFSObjectsPerRemoval) {
		retired, err := p.retireLFSObjects(ctx, repo, batch)
		if err != nil {
			return err
		}
		for _, lfsObject := range retired {
			target.retiredLFSObjects = append(target.retiredLFSObjects, describeRegisteredObject(lfsObject))
		}
		target.RemovedLFSObjectCount += len(retired)
	}
	return nil
}

// excludeLaterUploads returns ids without the Git LFS objects that state has gained after slot, and whose push may be yet to come.
func excludeLaterUploads(state *repostate.State, slot uint64, ids inventory.ObjectIDs) inventory.ObjectIDs {
	return slices.DeleteFunc(slices.Clone(ids), func(id object.ID) bool {
		if !inventory.MayBeLFSObjectID(id) {
			return false
		}
		registered, _ := state.LFSObjects.Get(id.String())
		return registered.Slot > slot
	})
}

// retireLFSObjects unregisters candidates, to which no pack of surveyed points, except those that a write has come to rely on since. It returns the others.
func (p *purgeRun) retireLFSObjects(ctx context.Context, surveyed lineage.SyncedRepository, candidates []repostate.LFSObject) ([]repostate.LFSObject, error) {
	// 1. From this slot on, a push of a new pointer needs a new upload. A crash leaves marks that only such an upload, or the next purge, clears.
	condemn := &repostate.CondemnLFSObjects{OIDs: listOIDs(candidates)}
	condemned, err := job.SubmitUpload(ctx, surveyed.Repository, repostate.Operation{ValidatedAt: surveyed.State.Slot, CondemnLFSObjects: condemn}, nil)
	if err != nil {
		return nil, err
	}

	// 2. Keep the objects of the pointers and uploads that have arrived before that slot.
	repo := surveyed
	if repo.State, err = repo.ExpandCohorts(ctx, condemned.State); err != nil {
		return nil, err
	}
	_, newPacks := job.SplitPacks(repo.State.Packs, job.NewPackMatcher(surveyed.State.Packs))
	candidates = slices.DeleteFunc(candidates, func(candidate repostate.LFSObject) bool {
		registered, _ := repo.State.LFSObjects.Get(candidate.OID)
		return registered != candidate
	})
	if candidates, err = inventory.ExcludeReferencedLFSObjects(ctx, repo, newPacks, candidates); err != nil {
		return nil, err
	}

	// 3. A crash after this slot leaves keys that a repetition finds by their listing.
	retire := &repostate.RetireLFSObjects{OIDs: listOIDs(candidates)}
	retired, err := job.SubmitUpload(ctx, repo.Repository, repostate.Operation{ValidatedAt: repo.State.Slot, RetireLFSObjects: retire}, nil)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(candidates, func(candidate repostate.LFSObject) bool {
		_, isRegistered := retired.State.LFSObjects.Get(candidate.OID)
		return isRegistered
	}), nil
}

func listOIDs(lfsObjects []repostate.LFSObject) (oids []string) {
	for _, lfsObject := range lfsObjects {
		oids = append(oids, lfsObject.OID)
	}
	return oids
}
