package recovery

import (
	"context"
	"path"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/singleflight"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// repositoryRoots holds the top-level prefixes whose keys belong to one history of a log.
var repositoryRoots = []string{
	keys.LogRoot, keys.UploadsRoot, keys.PacksRoot, keys.LFSRoot, keys.DerivedRoot, keys.HintsRoot, keys.WebhooksRoot, keys.CohortsRoot,
}

// inventory lists the keys of the copy, one name at a time.
type inventory struct {
	store objstore.Store
	// prefixes holds the prefixes under which each name has keys, that of its log first.
	prefixes map[reponame.Name][]string
	// ownerListings caches the *listing of each name whose packs others have inherited.
	ownerListings sync.Map
	ownerReads    singleflight.Group
	// damagedKeys holds the listed files that are truncated or corrupt, which count as missing.
	damagedKeys sync.Map
	attachments attachmentLists
}

// listing holds the keys of one name.
type listing struct {
	name reponame.Name
	// slots is ascending, and may have gaps.
	slots []uint64
	// content holds the uploads, packs and Git LFS objects.
	content map[string]objstore.ObjectInfo
	// derivedKeys holds what was computed from some state: checkpoints, hints, member lists, webhook receipts and the keys under derived/.
	derivedKeys []string
	// reset is the last one that the copy has, or nil. Only logReader.listLog sets it.
	reset        *repostate.Reset
	resetSummary repostate.ResetSummary
	// attachments is that of the inventory.
	attachments *attachmentLists
}

func listInventory(ctx context.Context, store objstore.Store) (*inventory, error) {
	result := &inventory{store: store, prefixes: make(map[reponame.Name][]string)}
	for _, root := range repositoryRoots {
		for prefix, err := range repository.ListPrefixes(ctx, store, root, "") {
			if err != nil {
				return nil, err
			}
			name, _ := keys.ParseRepository(prefix)
			result.prefixes[name] = append(result.prefixes[name], prefix)
		}
	}
	return result, nil
}

func (i *inventory) listName(ctx context.Context, name reponame.Name) (*listing, error) {
	result := &listing{name: name, content: make(map[string]objstore.ObjectInfo), attachments: &i.attachments}
	for _, prefix := range i.prefixes[name] {
		for info, err := range objstore.ListAll(ctx, i.store, objstore.ListQuery{Prefix: prefix}) {
			if err != nil {
				return nil, err
			}
			result.addKey(info)
		}
	}
	slices.Sort(result.slots)
	return result, nil
}

// addKey ignores a key that packlog does not write.
func (l *listing) addKey(info objstore.ObjectInfo) {
	_, _, isDerived := keys.ParseDerivedKey(info.Key)
	isFixedKey := info.Key == keys.GetLatestKey(l.name) || slices.Contains(keys.ListHintKeys(l.name), info.Key)
	switch slot, isSlot := keys.ParseSlotKey(info.Key); {
	case isSlot:
		l.slots = append(l.slots, slot)
	case isDerived || isFixedKey || parseDerivedSlot(info.Key) > 0:
		l.derivedKeys = append(l.derivedKeys, info.Key)
	case keys.IsContentKey(info.Key):
		l.content[info.Key] = info
	}
}

func (l *listing) getLastSlot() uint64 {
	if len(l.slots) == 0 {
		return 0
	}
	return l.slots[len(l.slots)-1]
}

// findLastNamedSlot returns the highest slot that a key names.
func (l *listing) findLastNamedSlot() uint64 {
	slot := l.getLastSlot()
	for _, key := range l.derivedKeys {
		slot = max(slot, parseDerivedSlot(key))
	}
	for key := range l.content {
		slot = max(slot, parseBaseSlot(key))
	}
	return slot
}

// parseDerivedSlot returns the last slot that a checkpoint, ref table, member list or webhook receipt covers, and 0 for any other key.
func parseDerivedSlot(key string) uint64 {
	if _, lastSlot, isReceipt := keys.ParseReceiptKey(key); isReceipt {
		return lastSlot
	}
	if checkpoint, ok := keys.ParseCheckpointKey(key); ok {
		return checkpoint.Slot
	} else if slot, ok := keys.ParseRefTableKey(key); ok {
		return slot
	} else if slot, ok := keys.ParseCohortKey(key); ok {
		return slot
	}
	return 0
}

// parseBaseSlot returns the slot that the writer of an upload, pack or Git LFS object has put in its key.
func parseBaseSlot(key string) uint64 {
	if upload, ok := keys.ParseUploadKey(key); ok {
		return upload.Base
	} else if base, ok := keys.ParsePackKey(key); ok {
		return base
	}
	lfsKey, _ := keys.ParseLFSObjectKey(key)
	return lfsKey.Base
}

// getProtectionKey returns the key of the protection.File that would protect key.
func getProtectionKey(key string) string {
	if strings.HasPrefix(key, keys.LFSRoot) {
		return path.Dir(key) + "/"
	}
	return key
}

// mayHoldObjects reports whether a content key is a pack or a Git LFS object, and not only a manifest.
func mayHoldObjects(key string) bool {
	upload, isUpload := keys.ParseUploadKey(key)
	return !isUpload || upload.HasPack
}

// listMissingKeys returns the live packs, their attachments and the Git LFS objects of state, a state of own.name, that the copy lacks.
func (i *inventory) listMissingKeys(ctx context.Context, own *listing, state *repostate.State) (missingKeys []string, _ error) {
	addIfMissing := func(key string, size int64) error {
		isStored, err := i.hasContent(ctx, own, key, size)
		if !isStored {
			missingKeys = append(missingKeys, key)
		}
		return err
	}
	for _, pack := range state.Packs {
		missingFiles, err := i.listMissingFiles(ctx, own, pack)
		if missingKeys = append(missingKeys, missingFiles...); err != nil {
			return nil, err
		}
	}
	for _, file := range state.RefFiles {
		if file.IsLive() && state.Refs.IsLost() {
			missingKeys = append(missingKeys, file.Key)
		} else if file.IsLive() {
			if err := addIfMissing(file.Key, file.Size); err != nil {
				return nil, err
			}
		}
	}
	for lfsObject := range state.LFSObjects.All() {
		if err := addIfMissing(lfsObject.LFSPrefix+lfsObject.OID, lfsObject.Size); err != nil {
			return nil, err
		}
	}
	slices.Sort(missingKeys)
	return slices.Compact(missingKeys), nil
}

func (i *inventory) findContent(ctx context.Context, own *listing, key string) (info objstore.ObjectInfo, isListed bool, err error) {
	if owner, _ := keys.ParseRepository(key); owner != own.name {
		if own, err = i.loadOwnerListing(ctx, owner); err != nil {
			return info, false, err
		}
	}
	info, isListed = own.content[key]
	return info, isListed, nil
}

// listFiles returns the stored files that the protection.File with protectionKey covers.
func (l *listing) listFiles(protectionKey string) (files []objstore.ObjectInfo) {
	if info, isListed := l.content[protectionKey]; isListed {
		return append(files, info)
	} else if !strings.HasPrefix(protectionKey, keys.LFSRoot) {
		return nil
	}
	for key, info := range l.content {
		if strings.HasPrefix(key, protectionKey) {
			files = append(files, info)
		}
	}
	return files
}

// hasContent reports whether key is listed with at least minSize bytes, and is not known to be corrupt.
func (i *inventory) hasContent(ctx context.Context, own *listing, key string, minSize int64) (bool, error) {
	info, isListed, err := i.findContent(ctx, own, key)
	if isListed && info.Size < minSize {
		i.damagedKeys.Store(key, true)
	}
	return isListed && !i.isDamaged(key), err
}

func (i *inventory) isDamaged(key string) bool {
	_, isDamaged := i.damagedKeys.Load(key)
	return isDamaged
}

func (i *inventory) loadOwnerListing(ctx context.Context, owner reponame.Name) (*listing, error) {
	result, err, _ := i.ownerReads.Do(string(owner), func() (any, error) {
		if cached, isCached := i.ownerListings.Load(owner); isCached {
			return cached, nil
		}
		listed, err := i.listName(ctx, owner)
		if err == nil {
			i.ownerListings.Store(owner, listed)
		}
		return listed, err
	})
	return result.(*listing), err
}
