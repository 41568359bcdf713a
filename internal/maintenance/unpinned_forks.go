package maintenance

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// maxPinAnnouncementSize exceeds the size of the upload of every AddPin.
const maxPinAnnouncementSize = 16 << 10

// recoverUnpinnedForks lets each descendant whose pin this log lacks copy what it has inherited, before any of
// objects is deleted. A backup that has a fork's log without the pin has the pin's announcement, which it copied later.
func (c *collection) recoverUnpinnedForks(ctx context.Context, objects []storedObject) error {
	if !slices.ContainsFunc(objects, func(stored storedObject) bool { return stored.isExpired }) {
		return nil
	}
	names, err := c.listUnpinnedHolders(ctx, objects)
	if err != nil {
		return err
	}
	return c.recoverDescendants(ctx, names...)
}

// recoverDescendants calls recoverDescendant for names, and for every name that may descend from them.
func (c *collection) recoverDescendants(ctx context.Context, names ...reponame.Name) error {
	for isVisited := map[reponame.Name]bool{c.repository.Name: true}; len(names) > 0 && !c.policy.DryRun; names = names[1:] {
		if name := names[0]; !isVisited[name] {
			holders, err := c.recoverDescendant(ctx, name)
			if err != nil {
				return fmt.Errorf("protect the objects that %s has inherited: %w", name, err)
			}
			isVisited[name], names = true, append(names, holders...)
		}
	}
	return nil
}

// listUnpinnedHolders returns the holders of the pins that objects announce and the state lacks.
func (c *collection) listUnpinnedHolders(ctx context.Context, objects []storedObject) (holders []reponame.Name, _ error) {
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
		isPlaced[repostate.AddPin{Holder: pin.Holder, HolderSlot: pin.HolderSlot}] = true
	}
	for _, operation := range operations {
		if operation != nil && operation.AddPin != nil && !isPlaced[*operation.AddPin] {
			holders = append(holders, operation.AddPin.Holder)
		}
	}
	return holders, err
}

// recoverDescendant recovers the lost pins and rename targets of name, and returns the names that may descend from it.
func (c *collection) recoverDescendant(ctx context.Context, name reponame.Name) ([]reponame.Name, error) {
	repo, err := c.syncRepository(ctx, name)
	if err != nil {
		return nil, err
	}
	run := &collection{Maintainer: c.Maintainer, repository: repo.Repository, policy: c.policy, observer: c.observer, report: &Report{}, initialState: repo.state}
	// Nothing can be saved of a fork whose objects are lost already, which `packlog verify` reports.
	if err := run.recoverSources(ctx, repo.state); err != nil && !errors.Is(err, blockcache.ErrMissing) && !errors.Is(err, objstore.ErrNotFound) {
		return nil, err
	}
	objects, _, err := run.listStoredObjects(ctx)
	if err != nil {
		return nil, err
	}
	holders, err := run.listUnpinnedHolders(ctx, objects)
	if err != nil {
		return nil, err
	}
	for _, pin := range repo.state.Pins {
		if pin.Holder == "" {
			continue
		}
		if err := run.recoverRenameTarget(ctx, repo.state, pin); err != nil && !errors.Is(err, repository.ErrRenameTargetTaken) {
			return nil, err
		}
		holders = append(holders, pin.Holder)
	}
	return holders, nil
}
