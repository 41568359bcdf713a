package recovery

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/veltrane/packlog/internal/repository/odb/attachment"
	"github.com/veltrane/packlog/internal/repository/protection"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// attachmentLists caches the attachments of each owner that a run has read, by its key. It is safe for concurrent use.
type attachmentLists struct {
	byOwnerKey sync.Map
	// missingKeys caches the results of inventory.listMissingAttachments, which a replay needs after every slot. New damage clears it.
	missingKeys sync.Map
}

// getList returns nothing for an owner that is missing, or that inventory.loadAttachments has not read.
func (a *attachmentLists) getList(ownerKey string) []attachment.Attachment {
	cached, _ := a.byOwnerKey.Load(ownerKey)
	list, _ := cached.([]attachment.Attachment)
	return list
}

// appendAttachmentKeys returns storeKeys, followed by the loaded attachments of the owners among them.
func (a *attachmentLists) appendAttachmentKeys(storeKeys []string) []string {
	for _, key := range storeKeys {
		for _, attached := range a.getList(key) {
			storeKeys = append(storeKeys, attached.Key)
		}
	}
	return storeKeys
}

// getProtectedKeys returns the set of the keys that state protects, with the loaded attachments.
func (a *attachmentLists) getProtectedKeys(state *repostate.State) map[string]bool {
	isProtected := protection.NewKeySet(protection.ListNamedFiles(state))
	for _, key := range a.appendAttachmentKeys(slices.Collect(maps.Keys(isProtected))) {
		isProtected[key] = true
	}
	return isProtected
}

// appendOwnerKeys returns missingKeys, followed by the live packs of state that have one of them as a loaded attachment.
func (a *attachmentLists) appendOwnerKeys(missingKeys []string, state *repostate.State) []string {
	storeKeys := slices.Clone(missingKeys)
	for _, pack := range state.Packs {
		if slices.ContainsFunc(a.getList(pack.Key), func(attached attachment.Attachment) bool { return slices.Contains(missingKeys, attached.Key) }) {
			storeKeys = append(storeKeys, pack.Key)
		}
	}
	return storeKeys
}

// loadAttachments reads the lists of those of packs that the copy has. An owner whose list is damaged counts as missing.
func (i *inventory) loadAttachments(ctx context.Context, own *listing, packs ...*repostate.Pack) error {
	for _, pack := range packs {
		if !attachment.IsOwner(pack) || i.attachments.getList(pack.Key) != nil {
			continue
		}
		isStored, err := i.hasContent(ctx, own, pack.Key, pack.Size)
		if isStored && err == nil {
			var list []attachment.Attachment
			list, err = attachment.ReadList(ctx, i.store, pack)
			i.attachments.byOwnerKey.Store(pack.Key, list)
		}
		if attachment.IsListLost(err) && !isUnreadable(err) {
			i.damagedKeys.Store(pack.Key, true)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// listMissingFiles returns those of pack and of its attachments that the copy lacks.
func (i *inventory) listMissingFiles(ctx context.Context, own *listing, pack *repostate.Pack) ([]string, error) {
	missingKeys, err := i.listMissingAttachments(ctx, own, pack)
	if err != nil {
		return nil, err
	}
	isStored, err := i.hasContent(ctx, own, pack.Key, pack.Size)
	if !isStored {
		missingKeys = append(slices.Clip(missingKeys), pack.Key)
	}
	return missingKeys, err
}

func (i *inventory) listMissingAttachments(ctx context.Context, own *listing, owner *repostate.Pack) (missingKeys []string, _ error) {
	if !attachment.IsOwner(owner) {
		return nil, nil
	} else if cached, isCached := i.attachments.missingKeys.Load(owner.Key); isCached {
		return cached.([]string), nil
	}
	if err := i.loadAttachments(ctx, own, owner); err != nil {
		return nil, err
	}
	for _, attached := range i.attachments.getList(owner.Key) {
		if isStored, err := i.hasContent(ctx, own, attached.Key, attached.Size); err != nil {
			return nil, err
		} else if !isStored {
			missingKeys = append(missingKeys, attached.Key)
		}
	}
	i.attachments.missingKeys.Store(owner.Key, missingKeys)
	return missingKeys, nil
}
