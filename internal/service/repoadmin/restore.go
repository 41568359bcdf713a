package repoadmin

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// RestoreOptions selects the state to restore.
type RestoreOptions struct {
	// Slot is the slot after which the repository had that state, or 0 for just before its latest deletion.
	Slot uint64
	// IncludesFormerRepositories also reaches what held the name before it was reused. That may belong
	// to somebody else, so only callers with access to the bucket may set it.
	IncludesFormerRepositories bool
}

// Restore brings a deleted repository back.
func (s *Service) Restore(ctx context.Context, actor string, name reponame.Name, options RestoreOptions) (*Description, error) {
	state, err := s.commitRestoration(ctx, actor, name, options)
	return s.describeWrite(ctx, actor, name, state, err)
}

func (s *Service) commitRestoration(ctx context.Context, actor string, name reponame.Name, options RestoreOptions) (*repostate.State, error) {
	observed, err := s.observeName(ctx, name)
	if err != nil {
		return nil, err
	}
	repo, state, slot := observed.Repository, observed.state, options.Slot
	if state.Exists() {
		return nil, newRejection(name, repostate.AlreadyExists, "repository exists; restore one of its refs, or delete it first")
	}
	pin, err := findDeletion(ctx, repo, state, options)
	if err != nil {
		return nil, err
	}
	var memory admission.Reservation
	defer memory.Release()
	deleted, past, err := loadRestoredStates(ctx, repo, pin, slot, &memory)
	if err != nil {
		return nil, err
	}
	if !past.Exists() {
		return nil, newRejection(name, repostate.NotFound, "repository did not exist after slot %d", slot)
	}
	if err := checkRestorable(ctx, repo, past, state.GetDeletedPacks(pin.ID)); err != nil {
		return nil, err
	}
	create := &repostate.Create{
		Settings:          past.Settings,
		Refs:              past.MustViewRefs().ListRefsWithoutQueues(),
		LFSObjects:        listLFSObjects(deleted, past),
		RestoredPinID:     pin.ID,
		RemovedLFSObjects: deleted.RemovedLFSObjects,
	}
	if slot != 0 && past.Refs.Len() == 0 {
		// The restored packs have the format at the deletion, which a push after slot may have chosen.
		create.Settings.Format, create.Settings.FormatIsUndecided = deleted.Format, deleted.FormatIsUndecided
	}
	// The log checks again that the pin exists, and the pinned packs never change.
	return s.commitRequest(ctx, observed, repostate.Operation{Actor: actor, Create: create})
}

// findDeletion returns the pin that keeps the repository of options.Slot restorable, or the latest such pin if that is 0.
func findDeletion(ctx context.Context, repo *repository.Repository, state *repostate.State, options RestoreOptions) (_ repostate.Pin, err error) {
	firstSlot := state.FirstSlot
	if options.Slot != 0 {
		if firstSlot, err = repo.Log.History.FindFirstSlot(ctx, state); err != nil {
			return repostate.Pin{}, err
		}
	}
	isSelected := func(pin repostate.Pin) bool { return pin.Slot == state.DeletedSlot || pin.Slot > state.CreatedSlot }
	switch isFormer := options.Slot != 0 && options.Slot < firstSlot; {
	case isFormer && options.IncludesFormerRepositories:
		incarnations, err := repo.NameHistory.LoadIncarnations(ctx, state)
		if err != nil {
			return repostate.Pin{}, err
		}
		selected, found := incarnations.FindBySlot(options.Slot)
		if !found {
			return repostate.Pin{}, newRejection(repo.Name, repostate.NotFound, "repository did not exist after slot %d", options.Slot)
		}
		latest, _ := incarnations.FindLatest(selected.RepositoryID)
		isSelected = func(pin repostate.Pin) bool { return pin.ID == latest.DeletedSequence }
	case isFormer:
		isSelected = func(repostate.Pin) bool { return false }
	case options.Slot == 0 && options.IncludesFormerRepositories:
		isSelected = func(repostate.Pin) bool { return true }
	}
	for _, pin := range slices.Backward(state.Pins) {
		if pin.Holder == "" && pin.Slot > options.Slot && isSelected(pin) {
			return pin, nil
		}
	}
	return repostate.Pin{}, newRejection(repo.Name, repostate.NotFound, "no deleted repository to restore: none existed, or its retention period has ended")
}

// listLFSObjects returns the Git LFS objects of both states. Those that were uploaded after past
// stay registered, because git-lfs does not upload them again when a clone pushes their commits back.
func listLFSObjects(deleted, past *repostate.State) []repostate.LFSObject {
	lfsObjects := slices.Collect(deleted.LFSObjects.All())
	if deleted.LFSFloor > past.Slot { // A purge has removed those that only past has.
		return lfsObjects
	}
	for lfsObject := range past.LFSObjects.All() {
		if _, found := deleted.LFSObjects.Get(lfsObject.OID); !found {
			lfsObjects = append(lfsObjects, lfsObject)
		}
	}
	return lfsObjects
}

// checkRestorable requires packs to hold the ref values and the Git LFS prefixes
// of past. They were live together, so they also hold whatever those refer to.
func checkRestorable(ctx context.Context, repo *repository.Repository, past *repostate.State, packs []*repostate.Pack) error {
	for _, lfsPrefix := range past.LFSPrefixes {
		if !slices.ContainsFunc(packs, func(pack *repostate.Pack) bool { return pack.Key == lfsPrefix.Key }) {
			return newRejection(repo.Name, repostate.NotFound, "the Git LFS objects of slot %d are past their retention period", past.Slot)
		}
	}
	var tips []object.ID
	for ref := range past.MustViewRefs().All() {
		tips = append(tips, ref.ID)
	}
	restored := *past
	restored.Packs = slices.DeleteFunc(packs, (*repostate.Pack).IsLFSPrefix)
	infos, err := repo.OpenObjects(&restored).Lookup(ctx, tips)
	if err != nil {
		return err
	}
	if index := slices.IndexFunc(infos, odb.Info.IsAbsent); index >= 0 {
		return newRejection(repo.Name, repostate.NotFound, "object %s of slot %d is past its retention period", tips[index], past.Slot)
	}
	return nil
}
