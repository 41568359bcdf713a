package inventory

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/lineage"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// A Git LFS object outlives its pointers. A purge computes the IDs of their usual spellings from the object,
// but only a record leads from the ID of a dropped pointer with extensions to it. See journal/lfs-removal.md.

// RecordDroppedPointers precedes the removal of ids from repo. It records those that point to one of its Git LFS objects in an unusual spelling.
// It records none if their pack is lost or damaged, because a pruning must still be able to drop that pack.
func RecordDroppedPointers(ctx context.Context, env *job.Environment, repo lineage.SyncedRepository, ids []object.ID) error {
	pointers, err := findLFSPointers(ctx, repo, ids)
	if odb.NeedsOtherPack(err) {
		return nil
	}
	pointers = slices.DeleteFunc(pointers, func(pointer repostate.LFSPointer) bool {
		registered, _ := repo.State.LFSObjects.Get(pointer.LFSObjectID.String())
		return slices.Contains(ListPointerIDs(registered.OID, registered.Size, repo.State.Format), pointer.BlobID)
	})
	if err != nil || len(pointers) == 0 {
		return err
	}
	return StorePurgeRecord(ctx, env, repo.Name, Record{Slot: repo.State.Slot, LFSPointers: pointers})
}

// ListTargetsOfDroppedPointers returns the Git LFS objects of those of blobIDs that RecordDroppedPointers has recorded for one of names.
func ListTargetsOfDroppedPointers(ctx context.Context, env *job.Environment, names []reponame.Name, blobIDs ObjectIDs) (ObjectIDs, error) {
	lists, err := job.MapConcurrently(ctx, IndexReadConcurrency, names, func(ctx context.Context, name reponame.Name) (lfsIDs []object.ID, _ error) {
		records, err := LoadPurgeRecords(ctx, env, name)
		for _, record := range records {
			for _, pointer := range record.LFSPointers {
				if blobIDs.Contains(pointer.BlobID) {
					lfsIDs = append(lfsIDs, pointer.LFSObjectID)
				}
			}
		}
		return lfsIDs, err
	})
	return NewObjectIDs(slices.Concat(lists...)), err
}

func (ids ObjectIDs) containsTarget(pointer repostate.LFSPointer) bool {
	return ids.Contains(pointer.LFSObjectID)
}
