package collection

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/lineage"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/protection"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// consistencyChecker detects a copy of a bucket whose logs are from different moments.
type consistencyChecker struct{ *collection }

// The rules of deletion assume a bucket that crashes alone can produce. These checks
// find the signs of any other, and then fail the collection before it deletes anything.

// ErrNeedsRecovery reports a bucket whose keys contradict each other, as those of a copy may.
var ErrNeedsRecovery = errors.New("collection deletes nothing there; stop the instances, and run: packlog recover")

var errNeedsRepair = errors.New("collection deletes nothing there; unless it is still running, run")

// maxPinUploadSize exceeds the size of the upload of every AddPin.
const maxPinUploadSize = 16 << 10

func newRecoveryError(format string, arguments ...any) error {
	return fmt.Errorf("%s, as in a copy of a bucket, so %w", fmt.Sprintf(format, arguments...), ErrNeedsRecovery)
}

// checkConsistency takes a state that is newer than the listing of objects.
func (c *consistencyChecker) checkConsistency(ctx context.Context, state *repostate.State, objects []storedObject) (err error) {
	if err := c.checkBases(state, objects); err != nil {
		return err
	}
	if state.LastReset.Slot > state.LastReset.LastErasureSlot { // The repair may have followed the listing of the links.
		if c.links, err = repository.ListLinks(ctx, c.Store); err != nil {
			return err
		}
	}
	isOfCreation := func(stored storedObject) bool { return stored.isManifest && stored.base < state.CreatedSlot }
	if c.Policy.Exhaustive || slices.ContainsFunc(objects, isOfCreation) {
		if err := c.checkSources(ctx, lineage.SyncedRepository{Repository: c.Repository, State: state}); err != nil {
			return err
		}
	}
	holders, err := c.listUncheckedHolders()
	// Otherwise this run deletes no pack, and releases no source.
	if err == nil && (slices.ContainsFunc(objects, func(stored storedObject) bool { return stored.isExpired }) || len(state.Sources) > 0) {
		var uploaded []reponame.Name
		uploaded, err = c.listUploadedHolders(ctx, objects)
		holders = append(holders, uploaded...)
	}
	if err != nil {
		return err
	}
	return c.checkDescendants(ctx, holders...)
}

func (c *consistencyChecker) checkBases(state *repostate.State, objects []storedObject) error {
	for _, stored := range objects {
		if stored.base > state.Slot {
			return newRecoveryError("the log of %s ends at slot %d, and an upload follows slot %d", c.Repository.Name, state.Slot, stored.base)
		}
	}
	return nil
}

// checkSources requires a pin or links for everything that holder has inherited.
func (c *consistencyChecker) checkSources(ctx context.Context, holder lineage.SyncedRepository) (missingPinErr error) {
	cache := lineage.StateCache{}
	for _, source := range holder.State.Sources {
		if !holder.State.NeedsSource(source) {
			continue
		}
		origin, err := lineage.SyncRepositoryOnce(ctx, c.Environment, cache, source.Name)
		if errors.Is(err, repostate.ErrDamaged) { // No collection deletes a key of that name either.
			continue
		} else if err != nil {
			return err
		}
		isUnprotected := func(state *repostate.State) bool {
			return state.NeedsSource(source) && len(c.links.ListMissing(origin.State, holder.Name, state, source)) > 0
		}
		if !isUnprotected(holder.State) {
			continue
		}
		// Another collection of holder may just have released the pin.
		if current, err := holder.Log.ReadState(ctx, repolog.Fresh); err != nil {
			return err
		} else if isUnprotected(current) {
			missingPinErr = errors.Join(missingPinErr, c.reportMissingPin(ctx, holder.Name, source, c.links.ListMissing(origin.State, holder.Name, current, source)))
		}
	}
	return missingPinErr
}

// reportMissingPin also stops the collection of each owner of missing, whose own keys may not show that holder exists.
func (c *consistencyChecker) reportMissingPin(ctx context.Context, holder reponame.Name, source repostate.Source, missing []keys.Link) (err error) {
	if !c.Policy.DryRun {
		err = repository.StoreLinks(ctx, c.Store, c.links.ListUnchecked(missing)...)
	}
	return errors.Join(fmt.Errorf("%w; if the store has lost only that pin, run: packlog repair %s",
		newRecoveryError("the log of %s lacks the pin of %s", source.Name, holder), holder), err)
}

// checkDescendants calls checkSources for names, and for each name that may descend from them. A copy that
// has a fork's log without its pin has the upload of that pin, if it copied the slots first.
func (c *consistencyChecker) checkDescendants(ctx context.Context, names ...reponame.Name) error {
	for isVisited := map[reponame.Name]bool{c.Repository.Name: true}; len(names) > 0; names = names[1:] {
		if isVisited[names[0]] {
			continue
		}
		isVisited[names[0]] = true
		descendant := c.collector.newCollection(c.OpenRepository(names[0]), c.links, c.Policy, job.Observer{}).consistency
		holders, err := descendant.checkAsDescendant(ctx)
		if err != nil {
			return fmt.Errorf("check %s, which may use the packs of %s: %w", names[0], c.Repository.Name, err)
		}
		names = append(names, holders...)
	}
	return nil
}

// checkAsDescendant returns the holders of the name's pins, placed or only uploaded.
func (c *consistencyChecker) checkAsDescendant(ctx context.Context) ([]reponame.Name, error) {
	listing, err := c.garbage.listStoredObjects(ctx)
	if err != nil {
		return nil, err
	}
	objects := listing.objects
	repo, err := lineage.SyncRepository(ctx, c.Environment, c.Repository.Name)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(c.checkBases(repo.State, objects), c.checkSources(ctx, repo)); err != nil {
		return nil, err
	}
	unchecked, uncheckedErr := c.listUncheckedHolders()
	holders, err := c.listUploadedHolders(ctx, objects)
	for _, pin := range repo.State.Pins {
		if pin.Holder != "" {
			holders = append(holders, pin.Holder)
		}
	}
	return append(holders, unchecked...), cmp.Or(uncheckedErr, err)
}

// listUploadedHolders returns the holder of each pin that has an upload among objects, and that the state lacks.
func (c *consistencyChecker) listUploadedHolders(ctx context.Context, objects []storedObject) (holders []reponame.Name, _ error) {
	var uploadKeys []string
	state := c.GetCollapsedState()
	for _, stored := range objects {
		upload, _ := keys.ParseUploadKey(stored.key)
		isDecided := upload.Expiry > state.Slot && !needsDecision(state, upload)
		if stored.isManifest && !isDecided && stored.size > 0 && stored.size <= maxPinUploadSize {
			uploadKeys = append(uploadKeys, stored.key)
		}
	}
	operations, err := job.MapConcurrently(ctx, c.CollectionConcurrency, uploadKeys, c.Repository.Log.Writer.ReadUploadedOperation)
	isPlaced := make(map[repostate.AddPin]bool)
	for _, pin := range state.Pins {
		isPlaced[repostate.AddPin{Holder: pin.Holder, HolderSlot: pin.HolderSlot, Kind: pin.Kind, SourceAddedAt: pin.SourceAddedAt}] = true
	}
	for _, operation := range operations {
		if operation != nil && operation.AddPin != nil && !isPlaced[*operation.AddPin] {
			holders = append(holders, operation.AddPin.Holder)
		}
	}
	return holders, err
}

// checkUnheldPin requires that pin, which its holder does not use, is not the last copy of a renamed repository.
func (c *consistencyChecker) checkUnheldPin(ctx context.Context, state *repostate.State, pin repostate.Pin) error {
	if pin.Slot > state.DeletedSlot || pin.IsLFSOnly {
		return nil
	}
	incarnations, err := c.Repository.NameHistory.LoadIncarnations(ctx, state)
	pinned, _ := incarnations.FindBySequence(pin.ID)
	if err != nil || pinned.Rename.Target != pin.Holder {
		return err
	}
	isLost, err := pinned.Rename.IsTargetLost(ctx, state, c.OpenRepository(pin.Holder).Log)
	if !isLost {
		return err
	}
	// The pin may have been released, and the holder's log erased, since state.
	current, err := c.ReadState(ctx)
	if err != nil {
		return err
	} else if _, isPinned := current.GetPin(pin.ID); !isPinned {
		return nil
	}
	return newRecoveryError("%s was renamed to %s, whose log lacks it", c.Repository.Name, pin.Holder)
}

// checkLivePacks requires that the live packs and their attachments are stored, since the retired ones may otherwise be the only copy of their
// objects. It looks for those of the name that listing lacks, and in an exhaustive run also for the inherited ones.
func (c *consistencyChecker) checkLivePacks(ctx context.Context, listing *packListing) error {
	isSkipped := func(pack *repostate.Pack) bool {
		name, _ := keys.ParseRepository(pack.Key)
		return name != c.Repository.Name && !c.Policy.Exhaustive
	}
	files, _, err := protection.ListAttachments(ctx, c.Store, slices.DeleteFunc(listing.listIncompleteOwners(), isSkipped))
	if err != nil {
		return err
	}
	for _, pack := range slices.DeleteFunc(slices.Clone(listing.state.Packs), isSkipped) {
		files = append(files, protection.File{Key: pack.Key, Pack: pack})
	}
	isUnlisted := protection.NewKeySet(files)
	for _, stored := range listing.objects {
		delete(isUnlisted, stored.key)
	}
	files = slices.DeleteFunc(files, func(file protection.File) bool { return !isUnlisted[file.Key] })
	_, err = job.MapConcurrently(ctx, c.CollectionConcurrency, files, func(ctx context.Context, file protection.File) (any, error) {
		return nil, c.checkLiveFile(ctx, file)
	})
	return err
}

func (c *consistencyChecker) checkLiveFile(ctx context.Context, file protection.File) error {
	if _, err := c.Store.Get(ctx, file.Key, objstore.Range{Length: 1}); !errors.Is(err, objstore.ErrNotFound) {
		return err
	}
	state, err := c.ReadState(ctx)
	if err != nil || !repostate.NewKeySet(state.Packs)[file.Pack.Key] {
		return err
	}
	missing := blockcache.MissingError{Key: file.Pack.Key}
	if file.Key != file.Pack.Key {
		missing.AttachmentKey = file.Key
	}
	return fmt.Errorf("%w; if the store has lost only that key, run: packlog verify %s", newRecoveryError("the live pack %s is missing", missing.DescribeKey()), c.Repository.Name)
}
