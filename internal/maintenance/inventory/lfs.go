package inventory

import (
	"context"
	"crypto/sha256"
	"maps"
	"slices"

	"github.com/veltrane/packlog/internal/git/lfspointer"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/lineage"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// In a list of ObjectIDs, a Git LFS object has its SHA-256 as its ID. It is reachable if a pointer to it is, in any spelling.

// pointerReadBatchSize is the number of small blobs that a search for pointers reads at once.
const pointerReadBatchSize = 4096

// ParseLFSObjectID returns the ID of the Git LFS object oid, or the zero ID if that is malformed.
func ParseLFSObjectID(oid string) object.ID {
	id, _ := object.SHA256.ParseID(oid)
	return id
}

// MayBeLFSObjectID reports whether id has the length of a result of ParseLFSObjectID.
func MayBeLFSObjectID(id object.ID) bool { return len(id.Bytes()) == sha256.Size }

// SelectLFSObjects returns the Git LFS objects of state that ids names.
func SelectLFSObjects(state *repostate.State, ids ObjectIDs) (selected []repostate.LFSObject) {
	for lfsObject := range state.LFSObjects.All() {
		if ids.Contains(ParseLFSObjectID(lfsObject.OID)) {
			selected = append(selected, lfsObject)
		}
	}
	return selected
}

// ListPointerIDs returns the blob IDs of the usual spellings of the pointer to an object, in each of formats.
func ListPointerIDs(oid string, size int64, formats ...object.Format) (ids []object.ID) {
	for _, pointer := range lfspointer.ListSpellings(oid, size) {
		for _, format := range formats {
			ids = append(ids, format.HashObject(object.TypeBlob, []byte(pointer)))
		}
	}
	return ids
}

// StoredLFSObject is a key of a Git LFS object in the bucket, which need not be registered.
type StoredLFSObject struct {
	keys.LFSKey
	Key  string
	ID   object.ID
	Size int64
}

// ListPointerIDs covers both object formats, since the state of a deleted repository may not show its format.
func (o StoredLFSObject) ListPointerIDs() []object.ID {
	return ListPointerIDs(o.OID, o.Size, object.SHA1, object.SHA256)
}

// ListStoredLFSObjects returns the objects under prefixes, which may repeat.
func ListStoredLFSObjects(ctx context.Context, env *job.Environment, prefixes []string) ([]StoredLFSObject, error) {
	lists, err := job.MapConcurrently(ctx, IndexReadConcurrency, slices.Compact(slices.Sorted(slices.Values(prefixes))),
		func(ctx context.Context, prefix string) (stored []StoredLFSObject, _ error) {
			for info, err := range objstore.ListAll(ctx, env.Store, objstore.ListQuery{Prefix: prefix}) {
				if err != nil {
					return nil, err
				} else if key, ok := keys.ParseLFSObjectKey(info.Key); ok {
					stored = append(stored, StoredLFSObject{LFSKey: key, Key: info.Key, ID: ParseLFSObjectID(key.OID), Size: info.Size})
				}
			}
			return stored, nil
		})
	return slices.Concat(lists...), err
}

// ListUploadedLFSObjects returns the objects in the bucket that a repository has stored in segments.
func ListUploadedLFSObjects(ctx context.Context, env *job.Environment, segments []lineage.LogSegment) ([]StoredLFSObject, error) {
	var prefixes []string
	for _, segment := range segments {
		for _, incarnation := range segment.Incarnations {
			if incarnation.RepositoryID == segment.Incarnation.RepositoryID {
				prefixes = append(prefixes, keys.GetLFSPrefix(segment.Name, incarnation.CreatedSlot))
			}
		}
	}
	return ListStoredLFSObjects(ctx, env, prefixes)
}

// ListLFSObjectIDs returns the ID of each of stored.
func ListLFSObjectIDs(stored []StoredLFSObject) (ids []object.ID) {
	for _, lfsObject := range stored {
		ids = append(ids, lfsObject.ID)
	}
	return ids
}

// visitPointers calls visit, possibly again, for each member of set that is a pointer. It reads every blob of a pointer's size.
func visitPointers(ctx context.Context, objects *odb.View, set *reach.Set, visit func(blobID object.ID, oid string)) error {
	blobs := set.Clone()
	if err := blobs.Filter(ctx, func(info odb.Info) bool {
		return info.Type == object.TypeBlob && lfspointer.MinSize <= info.Size && info.Size <= lfspointer.MaxSize
	}); err != nil {
		return err
	}
	ids, err := blobs.ListIDs(ctx)
	for index := 0; index < len(ids) && err == nil; index += pointerReadBatchSize {
		batch := ids[index:min(index+pointerReadBatchSize, len(ids))]
		err = objects.VisitObjects(ctx, batch, object.TypeBlob, func(index int, content []byte) error {
			if oid := lfspointer.ParseOID(content); oid != "" {
				visit(batch[index], oid)
			}
			return nil
		})
	}
	return err
}

// findReferencedLFSObjects returns the IDs of those of lfsObjects to which a member of set points. It reads no blob if each has a usual pointer there.
func findReferencedLFSObjects(ctx context.Context, objects *odb.View, set *reach.Set, lfsObjects []repostate.LFSObject) (ObjectIDs, error) {
	var referencedIDs []object.ID
	isUndecided, oidsByPointer := make(map[string]bool), make(map[object.ID]string)
	markReferenced := func(_ object.ID, oid string) {
		if isUndecided[oid] {
			delete(isUndecided, oid)
			referencedIDs = append(referencedIDs, ParseLFSObjectID(oid))
		}
	}
	for _, lfsObject := range lfsObjects {
		isUndecided[lfsObject.OID] = true
		for _, pointerID := range ListPointerIDs(lfsObject.OID, lfsObject.Size, objects.GetFormat()) {
			oidsByPointer[pointerID] = lfsObject.OID
		}
	}
	pointerIDs, err := selectMembers(ctx, objects, set, slices.Collect(maps.Keys(oidsByPointer)))
	for _, pointerID := range pointerIDs {
		markReferenced(pointerID, oidsByPointer[pointerID])
	}
	if err == nil && len(isUndecided) > 0 {
		err = visitPointers(ctx, objects, set, markReferenced)
	}
	return NewObjectIDs(referencedIDs), err
}

// ExcludeReferencedLFSObjects returns those of lfsObjects to which no blob in packs, live packs of repo, points. It does not matter whether a ref reaches that blob.
func ExcludeReferencedLFSObjects(ctx context.Context, repo lineage.SyncedRepository, packs []*repostate.Pack, lfsObjects []repostate.LFSObject) ([]repostate.LFSObject, error) {
	if len(lfsObjects) == 0 {
		return nil, nil
	}
	referencedIDs, err := searchStoredObjects(ctx, repo, packs, func(objects *odb.View, stored *reach.Set) ([]object.ID, error) {
		return findReferencedLFSObjects(ctx, objects, stored, lfsObjects)
	})
	return slices.DeleteFunc(slices.Clone(lfsObjects), func(lfsObject repostate.LFSObject) bool {
		return referencedIDs.Contains(ParseLFSObjectID(lfsObject.OID))
	}), err
}

// ListStoredPointers returns the blobs in the live packs of repo that point to one of the Git LFS objects ids.
func ListStoredPointers(ctx context.Context, repo lineage.SyncedRepository, ids ObjectIDs) (ObjectIDs, error) {
	if len(ids) == 0 || repo.Repository == nil {
		return nil, nil
	}
	return searchStoredObjects(ctx, repo, repo.State.Packs, func(objects *odb.View, stored *reach.Set) (pointerIDs []object.ID, _ error) {
		err := visitPointers(ctx, objects, stored, func(blobID object.ID, oid string) {
			if ids.Contains(ParseLFSObjectID(oid)) {
				pointerIDs = append(pointerIDs, blobID)
			}
		})
		return pointerIDs, err
	})
}

// ListPointedLFSObjects returns the Git LFS objects of repo to which those of ids point that are blobs in its live packs.
func ListPointedLFSObjects(ctx context.Context, repo lineage.SyncedRepository, ids ObjectIDs) (ObjectIDs, error) {
	pointers, err := findLFSPointers(ctx, repo, ids)
	var lfsIDs []object.ID
	for _, pointer := range pointers {
		lfsIDs = append(lfsIDs, pointer.LFSObjectID)
	}
	return NewObjectIDs(lfsIDs), err
}

// findLFSPointers returns, sorted by BlobID, those of ids that are blobs in the live packs of repo and point to one of its Git LFS objects.
func findLFSPointers(ctx context.Context, repo lineage.SyncedRepository, ids []object.ID) (pointers []repostate.LFSPointer, _ error) {
	if len(ids) == 0 || repo.Repository == nil || repo.State.LFSObjects.Len() == 0 {
		return nil, nil
	}
	lfsIDsByBlob := make(map[object.ID]object.ID)
	blobIDs, err := searchLiveObjects(ctx, repo, func(objects *odb.View) ([]object.ID, error) {
		selected := reach.NewSet(objects)
		if err := selected.AddPresent(ctx, ids); err != nil {
			return nil, err
		}
		err := visitPointers(ctx, objects, selected, func(blobID object.ID, oid string) {
			if _, isRegistered := repo.State.LFSObjects.Get(oid); isRegistered {
				lfsIDsByBlob[blobID] = ParseLFSObjectID(oid)
			}
		})
		return slices.Collect(maps.Keys(lfsIDsByBlob)), err
	})
	for _, blobID := range blobIDs {
		pointers = append(pointers, repostate.LFSPointer{BlobID: blobID, LFSObjectID: lfsIDsByBlob[blobID]})
	}
	return pointers, err
}

// searchStoredObjects calls search, possibly again, with the objects of packs, which are live in repo.
func searchStoredObjects(ctx context.Context, repo lineage.SyncedRepository, packs []*repostate.Pack, search func(*odb.View, *reach.Set) ([]object.ID, error)) (ObjectIDs, error) {
	if len(packs) == 0 {
		return nil, nil
	}
	return searchLiveObjects(ctx, repo, func(objects *odb.View) ([]object.ID, error) {
		stored := reach.NewSet(objects)
		if err := stored.AddPacks(ctx, packs...); err != nil {
			return nil, err
		}
		return search(objects, stored)
	})
}

// searchLiveObjects calls search, possibly again, with the live packs of repo.
func searchLiveObjects(ctx context.Context, repo lineage.SyncedRepository, search func(*odb.View) ([]object.ID, error)) (ObjectIDs, error) {
	var ids []object.ID
	objects := repo.OpenObjects(repo.State)
	err := objects.Retry(ctx, func() (err error) {
		ids, err = search(objects)
		return err
	})
	if err != nil {
		return nil, job.ClassifyReadError(ctx, repo.Repository, repo.State, repo.State.Packs, err)
	}
	return NewObjectIDs(ids), nil
}
