package maintenance

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// maxPinAnnouncementSize exceeds the size of the upload of every AddPin.
const maxPinAnnouncementSize = 16 << 10

// recoverUnpinnedForks lets each descendant whose pin this log lacks copy what it has inherited. It returns objects
// without those that such a descendant still needs, as a deleted one does, and without the announcements that lead to it.
// A backup that has a fork's log without the pin has the pin's announcement, which it copied later.
func (c *collection) recoverUnpinnedForks(ctx context.Context, objects []storedObject) ([]storedObject, error) {
	if !slices.ContainsFunc(objects, func(stored storedObject) bool { return stored.isExpired }) {
		return objects, nil
	}
	holders, err := c.listUnpinnedHolders(ctx, objects)
	if err != nil || len(holders) == 0 {
		return objects, err
	}
	isNeeded, err := c.recoverDescendants(ctx, slices.Sorted(maps.Values(holders))...)
	if err != nil || !needsUnprotectedOrInheritedKey(isNeeded, objects, c.getState()) {
		return objects, err
	}
	return slices.DeleteFunc(objects, func(stored storedObject) bool { return isNeeded[stored.key] || holders[stored.key] != "" }), nil
}

// needsUnprotectedOrInheritedKey reports whether isNeeded has a key of objects that state does not protect, or has inherited.
// A name inherits its own key if a descendant of its lost repository is renamed to it. It may retire that key before any pin covers it.
func needsUnprotectedOrInheritedKey(isNeeded map[string]bool, objects []storedObject, state *repostate.State) bool {
	inherited, _ := splitPacks(state.GetProtectedPacks(), state.IsInherited)
	isInherited := repostate.NewKeySet(inherited)
	return slices.ContainsFunc(listUnprotected(objects, state), func(stored storedObject) bool { return isNeeded[stored.key] }) ||
		slices.ContainsFunc(objects, func(stored storedObject) bool { return isNeeded[stored.key] && isInherited[stored.key] })
}

// confirmOrphanPin reports whether no descendant of the holder of pin needs a key of this repository, as one may if a
// backup lacks the holder's log. Otherwise it omits those keys from objects, and the announcements that cause the next check.
func (c *collection) confirmOrphanPin(ctx context.Context, pin repostate.Pin, objects []storedObject) (_ []storedObject, isOrphan bool, _ error) {
	isNeeded, err := c.recoverDescendants(ctx, pin.Holder)
	if err != nil || !slices.ContainsFunc(c.getState().GetProtectedPacks(), func(pack *repostate.Pack) bool { return isNeeded[pack.Key] }) &&
		!slices.ContainsFunc(objects, func(stored storedObject) bool { return isNeeded[stored.key] }) {
		return objects, err == nil, err
	}
	return slices.DeleteFunc(objects, func(stored storedObject) bool {
		return isNeeded[stored.key] || stored.isManifest && stored.base < pin.Slot
	}), false, nil
}

// recoverDescendants calls recoverDescendant for names, and for every name
// that may descend from them. It returns the keys that those with a lost pin protect afterwards.
func (c *collection) recoverDescendants(ctx context.Context, names ...reponame.Name) (map[string]bool, error) {
	links, err := c.listLinks(ctx) // They outlast the announcements of the names in between.
	if err != nil {
		return nil, err
	}
	isProtected := make(map[string]bool)
	for isVisited := map[reponame.Name]bool{c.repository.Name: true}; len(names) > 0; names = names[1:] {
		if name := names[0]; !isVisited[name] {
			run := &collection{Maintainer: c.Maintainer, repository: c.options.OpenRepository(name), policy: c.policy, observer: c.observer, report: &Report{}}
			holders, err := run.recoverDescendant(ctx)
			if err != nil {
				return nil, fmt.Errorf("protect the objects that %s has inherited: %w", name, err)
			}
			if run.hasLostPin {
				maps.Copy(isProtected, run.getState().GetProtectedKeys())
			}
			for _, link := range links[name] {
				holders = append(holders, link.Holder)
			}
			isVisited[name], names = true, append(names, holders...)
		}
	}
	return isProtected, nil
}

// listUnpinnedHolders returns the holder of each pin that the state lacks, by the key of its announcement among objects.
func (c *collection) listUnpinnedHolders(ctx context.Context, objects []storedObject) (map[string]reponame.Name, error) {
	var announcementKeys []string
	state := c.getState()
	for _, stored := range objects {
		upload, _ := keys.ParseUploadKey(stored.key)
		isDecided := upload.Expiry > state.Slot && !state.NeedsDecision(repostate.UploadWindow{ID: repostate.UploadID(upload.Hash[:]), Expiry: upload.Expiry})
		if stored.isManifest && !isDecided && stored.size > 0 && stored.size <= maxPinAnnouncementSize {
			announcementKeys = append(announcementKeys, stored.key)
		}
	}
	operations, err := mapConcurrently(ctx, c.options.CollectionConcurrency, announcementKeys, c.repository.Log.ReadAnnouncement)
	isPlaced := make(map[repostate.AddPin]bool)
	for _, pin := range state.Pins {
		isPlaced[repostate.AddPin{Holder: pin.Holder, HolderSlot: pin.HolderSlot, Kind: pin.Kind, SourceAddedAt: pin.SourceAddedAt}] = true
	}
	holders := make(map[string]reponame.Name)
	for index, operation := range operations {
		if operation != nil && operation.AddPin != nil && !isPlaced[*operation.AddPin] {
			holders[announcementKeys[index]] = operation.AddPin.Holder
		}
	}
	return holders, err
}

// recoverDescendant recovers the lost pins and rename targets of the collected name, and returns the names that may descend from it.
func (c *collection) recoverDescendant(ctx context.Context) (_ []reponame.Name, err error) {
	if c.initialState, err = c.repository.Log.ReadState(ctx, repolog.Fresh); err != nil {
		return nil, err
	}
	// Nothing can be saved of a fork whose objects are lost already, which `packlog verify` reports.
	if err := c.recoverSources(ctx, c.initialState); err != nil && !errors.Is(err, blockcache.ErrMissing) && !errors.Is(err, objstore.ErrNotFound) {
		return nil, err
	}
	objects, _, err := c.listStoredObjects(ctx)
	if err != nil {
		return nil, err
	}
	unpinned, err := c.listUnpinnedHolders(ctx, objects)
	if err != nil {
		return nil, err
	}
	holders := slices.Sorted(maps.Values(unpinned))
	for _, pin := range c.initialState.Pins {
		if pin.Holder == "" {
			continue
		}
		if err := c.recoverRenameTarget(ctx, c.initialState, pin); err != nil && !errors.Is(err, repository.ErrRenameTargetTaken) {
			return nil, err
		}
		holders = append(holders, pin.Holder)
	}
	return holders, nil
}
