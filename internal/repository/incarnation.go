package repository

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Incarnation is the part of a name's log from a creation or restore to the next deletion or rename.
type Incarnation struct {
	// RepositoryID identifies the repository within the log. It is the State.Sequence of its
	// creation, and so the AddedAt of its Source. A restore keeps it.
	RepositoryID                 uint64
	CreatedSlot, CreatedSequence uint64
	// DeletedSlot and DeletedSequence are 0 while the repository exists. DeletedSequence is the ID of a deletion's pin.
	DeletedSlot, DeletedSequence uint64
	// Source is zero unless a fork or rename created the repository. IsRenameTarget tells which.
	Source         repostate.Source
	IsRenameTarget bool
	// CreatedAt is the time of the repository's creation. A restore keeps it.
	CreatedAt repostate.Timestamp
	// IsRecreated means that `packlog recover` has repeated an earlier creation, whose time is unknown.
	IsRecreated bool
	// Rename is zero unless a rename ended the incarnation.
	Rename Rename
}

// recoveryActor is the Operation.Actor of `packlog recover`.
const recoveryActor = "recovery"

// Incarnations holds the incarnations of one name, oldest first.
type Incarnations []Incarnation

// FindBySlot returns the incarnation that existed after slot.
func (list Incarnations) FindBySlot(slot uint64) (Incarnation, bool) {
	return list.findLast(func(i Incarnation) bool { return i.CreatedSlot <= slot && (i.DeletedSlot == 0 || slot < i.DeletedSlot) })
}

// FindByCreation returns the latest incarnation that began in or before slot.
func (list Incarnations) FindByCreation(slot uint64) (Incarnation, bool) {
	return list.findLast(func(i Incarnation) bool { return i.CreatedSlot <= slot })
}

// FindBySequence returns the latest incarnation that began at or before sequence, such as the ID of a pin.
func (list Incarnations) FindBySequence(sequence uint64) (Incarnation, bool) {
	return list.findLast(func(i Incarnation) bool { return i.CreatedSequence <= sequence })
}

// FindLatest returns the latest incarnation of the repository with repositoryID.
func (list Incarnations) FindLatest(repositoryID uint64) (Incarnation, bool) {
	return list.findLast(func(i Incarnation) bool { return i.RepositoryID == repositoryID })
}

func (list Incarnations) findLast(matches func(Incarnation) bool) (Incarnation, bool) {
	for _, incarnation := range slices.Backward(list) {
		if matches(incarnation) {
			return incarnation, true
		}
	}
	return Incarnation{}, false
}

// incarnationScan is the result of reading a log through slot.
type incarnationScan struct {
	slot, sequence uint64
	time           repostate.Timestamp
	incarnations   Incarnations
	lastRename     Rename
}

// NameHistory finds the creations, deletions and renames in the log of a name, and caches them.
type NameHistory struct {
	name                reponame.Name
	log                 *repolog.Log
	scannedIncarnations atomic.Pointer[incarnationScan]
	// renameCreations maps a Rename to the slot in which it created a repository under this name.
	renameCreations sync.Map
	// renameSearches maps the slot of a creation to its last renameSearchResult.
	renameSearches sync.Map
}

// LoadIncarnations returns the incarnations up to state, and possibly later ones. It reads every slot up to the
// last creation or deletion that no earlier call has read, so callers first try to answer from state alone.
func (h *NameHistory) LoadIncarnations(ctx context.Context, state *repostate.State) (Incarnations, error) {
	if state.Exists() {
		return h.scanIncarnations(ctx, state, state.CreatedSlot)
	}
	incarnations, err := h.scanIncarnations(ctx, state, state.DeletedSlot)
	if errors.Is(err, repostate.ErrDamaged) {
		return h.scanAcrossDamage(ctx, state, err)
	}
	return incarnations, err
}

// LoadRepositoryIDs is LoadIncarnations for a caller that only attributes slots and sequence numbers to
// repositories. It stops at the first slot of the last repository, whose deletions it may therefore omit.
func (h *NameHistory) LoadRepositoryIDs(ctx context.Context, state *repostate.State) (Incarnations, error) {
	return h.scanIncarnations(ctx, state, state.FirstSlot)
}

func (h *NameHistory) scanIncarnations(ctx context.Context, state *repostate.State, lastSlot uint64) (Incarnations, error) {
	var scan incarnationScan
	cached := h.scannedIncarnations.Load()
	if cached != nil {
		scan = *cached
		scan.incarnations = slices.Clone(scan.incarnations)
	}
	defer h.scannedIncarnations.CompareAndSwap(cached, &scan)
	for record, err := range h.log.History.ReadRecords(ctx, scan.slot+1, lastSlot) {
		if errors.Is(err, repostate.ErrDamaged) && scan.slot+1 < state.CreatedSlot {
			if err = h.scanAcrossGap(ctx, state, &scan, err); err == nil {
				break
			}
		}
		if err != nil {
			return nil, err
		}
		scan.addRecord(h.name, record)
	}
	return scan.incarnations, nil
}

func (s *incarnationScan) addRecord(name reponame.Name, record *repostate.SlotRecord) {
	s.slot, s.time = record.Slot, record.Time
	for _, decision := range record.Decisions {
		if decision.Verdict.IsAccepted() {
			s.addOperation(name, decision.Operation)
		}
	}
}

func (s *incarnationScan) hasRepository() bool {
	return len(s.incarnations) > 0 && s.incarnations[len(s.incarnations)-1].DeletedSlot == 0
}

func (s *incarnationScan) addOperation(name reponame.Name, operation *repostate.Operation) {
	s.sequence++
	lastIndex := len(s.incarnations) - 1
	exists := s.hasRepository()
	switch {
	case operation.IsErasure():
		*s = incarnationScan{slot: s.slot, time: s.time, sequence: operation.Reset.State.Metadata.Sequence + 1}
	case operation.Reset != nil: // The scan cannot count the operations of a lost slot.
		s.sequence = operation.Reset.State.Metadata.Sequence + 1
	case !exists && (operation.Create != nil || operation.Push != nil):
		created := Incarnation{RepositoryID: s.sequence, CreatedSlot: s.slot, CreatedSequence: s.sequence, CreatedAt: s.time, IsRecreated: operation.Actor == recoveryActor}
		if create := operation.Create; create != nil && create.RestoredPinID != 0 {
			restored, _ := s.incarnations.FindBySequence(create.RestoredPinID)
			created.RepositoryID, created.Source, created.IsRenameTarget = restored.RepositoryID, restored.Source, restored.IsRenameTarget
			created.CreatedAt, created.IsRecreated = restored.CreatedAt, restored.IsRecreated
		} else if create != nil && create.Source != nil {
			created.Source, created.IsRenameTarget = *create.Source, create.Settings.RenamedFrom != ""
		}
		s.incarnations = append(s.incarnations, created)
	case operation.Freeze != nil:
		s.lastRename = Rename{Source: name, Target: operation.Freeze.Target, FrozenSlot: s.slot, TargetSlot: operation.Freeze.TargetSlot}
	case exists && operation.Delete != nil:
		deleted := &s.incarnations[lastIndex]
		deleted.DeletedSlot, deleted.DeletedSequence = s.slot, s.sequence
		if operation.Delete.RedirectTo != "" {
			deleted.Rename = s.lastRename
		}
	}
}
