package repoadmin

import (
	"cmp"
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repolog"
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
	repo, slot := s.openRepository(name), options.Slot
	state, err := repo.Log.ReadState(ctx, repolog.Fresh)
	if err != nil {
		return nil, err
	}
	if state.Exists() {
		return nil, newRejection(name, repostate.AlreadyExists, "repository exists; restore one of its refs, or delete it first")
	}
	pin, found := findDeletion(state, slot)
	if !found || cmp.Or(slot, pin.Slot) < state.FirstSlot && !options.IncludesFormerRepositories {
		return nil, newRejection(name, repostate.NotFound, "no deleted repository to restore: none existed, or its retention period has ended")
	}
	past, err := loadPastState(ctx, repo, pin, slot)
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
		Settings:      past.Settings,
		Refs:          slices.Collect(past.MustViewRefs().All()),
		LargeObjects:  slices.Collect(past.LargeObjects.All()),
		RestoredPinID: pin.ID,
	}
	if slot != 0 && past.Refs.Len() == 0 {
		// The restored packs have the format at the deletion, which a push after slot may have chosen.
		deleted, err := loadPastState(ctx, repo, pin, 0)
		if err != nil {
			return nil, err
		}
		create.Settings.Format, create.Settings.FormatIsUndecided = deleted.Format, deleted.FormatIsUndecided
	}
	// The log checks again that the pin exists, and the pinned packs never change.
	return observedRepository{repo, state}.commitOperation(ctx, repostate.Operation{Actor: actor, RequestID: s.requestID, Create: create})
}

// findDeletion returns the pin of the first deletion after slot, or of the latest one if slot is 0.
func findDeletion(state *repostate.State, slot uint64) (deletion repostate.Pin, found bool) {
	for _, pin := range state.Pins {
		if pin.Holder == "" && pin.Slot > slot && (!found || slot == 0) {
			deletion, found = pin, true
		}
	}
	return deletion, found
}

// loadPastState returns the state after slot or, if slot is 0, the state that the deletion emptied.
func loadPastState(ctx context.Context, repo *repository.Repository, deletion repostate.Pin, slot uint64) (*repostate.State, error) {
	if slot != 0 {
		return repo.Log.LoadStateAt(ctx, slot)
	}
	previous, err := repo.Log.LoadStateAt(ctx, deletion.Slot-1)
	if err != nil {
		return nil, err
	}
	record, err := repo.Log.ReadRecord(ctx, deletion.Slot)
	if err != nil {
		return nil, err
	}
	// The pin's ID counts the accepted operations up to and including the deletion.
	return previous.ApplyThrough(record, deletion.ID-1), nil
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
