package purge

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/inventory"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// ErrLostKeyRemains reports a key that `packlog recover` has saved. It may be the only copy of other data, so only the operator deletes it.
var ErrLostKeyRemains = errors.New("the purge is incomplete, since recover has saved keys that may hold the objects")

// LostFile is a key under keys.LostRoot.
type LostFile struct {
	objstore.ObjectInfo
	OriginalKey string
	// Owner is the repository of OriginalKey.
	Owner reponame.Name
}

// ListLostFiles returns everything that `packlog recover` has saved. That is usually nothing, and otherwise bounded by the lag of a copy.
func ListLostFiles(ctx context.Context, store objstore.Store) (files []LostFile, _ error) {
	for info, err := range objstore.ListAll(ctx, objstore.ConfirmListings(store), objstore.ListQuery{Prefix: keys.LostRoot}) {
		if err != nil {
			return nil, err
		}
		originalKey, _ := keys.ParseLostKey(info.Key)
		if owner, ok := keys.ParseRepository(originalKey); ok {
			files = append(files, LostFile{info, originalKey, owner})
		}
	}
	return files, nil
}

func (f LostFile) isPack() bool { return strings.HasSuffix(f.OriginalKey, ".pack") }

func (f LostFile) isLFSObject() bool { return strings.HasPrefix(f.OriginalKey, keys.LFSRoot) }

// loadLostFiles sets the lostFiles of the request. A purge of every unreachable object first deletes those of its own names, which no ref reaches.
func (p *purgeRun) loadLostFiles(ctx context.Context) error {
	files, err := ListLostFiles(ctx, p.Store)
	if err != nil {
		return err
	}
	isPurged := make(map[reponame.Name]bool)
	for _, target := range p.listActiveTargets() {
		isPurged[target.initial.Name] = !p.request.KeepsOtherObjects
	}
	var ownKeys []string
	for _, file := range files {
		if isPurged[file.Owner] {
			ownKeys = append(ownKeys, file.Key)
		} else if file.isPack() || file.isLFSObject() {
			p.request.lostFiles = append(p.request.lostFiles, file)
		}
	}
	for batch := range slices.Chunk(ownKeys, objstore.MaxPageKeys) {
		if err := p.Store.Delete(ctx, batch...); err != nil {
			return err
		}
	}
	return nil
}

// checkLostFiles returns ErrLostKeyRemains if a lost file may hold an object of target. It searches
// those of every name, since nothing may show any more that a dropped repository was a fork.
func (p *purgeRun) checkLostFiles(ctx context.Context, target *purgeTarget) error {
	var remainingKeys []string
	for _, file := range p.request.lostFiles {
		if mayHold, err := p.mayHoldPurgedObject(ctx, target, file); err != nil {
			return fmt.Errorf("search %s: %w", file.Key, err)
		} else if mayHold {
			remainingKeys = append(remainingKeys, file.Key)
		}
	}
	if len(remainingKeys) == 0 {
		return nil
	}
	return fmt.Errorf("%w: %s and %d others; take from %s what is still needed, delete the rest, and purge again",
		ErrLostKeyRemains, remainingKeys[0], len(remainingKeys)-1, keys.LostRoot)
}

func (p *purgeRun) mayHoldPurgedObject(ctx context.Context, target *purgeTarget, file LostFile) (bool, error) {
	ids, isOfPurgedName := inventory.ObjectIDs(target.plan.ObjectIDs), slices.Contains(target.plan.purgedNames, file.Owner)
	switch {
	case file.isLFSObject(): // Its pointer may be lost too.
		hash, err := object.SHA256.ParseID(file.Key[max(len(file.Key)-2*sha256.Size, 0):])
		return isOfPurgedName || err == nil && ids.Contains(hash), nil
	case isOfPurgedName && !p.request.hasOnlyStatedObjects(): // No state has had its objects, so the plan lacks them.
		return true, nil
	case len(ids) == 0:
		return false, nil
	}
	pack, err := repository.DescribePack(ctx, p.Store, file.ObjectInfo, strings.HasPrefix(file.OriginalKey, keys.UploadsRoot))
	if errors.Is(err, repository.ErrNoStoredPack) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	stored, err := inventory.FindStoredObjectIDs(ctx, target.initial, pack, ids)
	return len(stored) > 0 || err != nil, context.Cause(ctx) // A damaged pack may hold anything.
}
