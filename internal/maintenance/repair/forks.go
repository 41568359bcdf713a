package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// fork is what another repository requires of the repaired log. A pin's ID is the number of
// operations up to it, and collection releases a pin whose ID its holder does not have.
type fork struct {
	name          reponame.Name
	pinID         uint64
	inheritedKeys map[string]bool
	// holderSlot is the slot at which the fork's Create was validated, and copiedPacks all that it copied.
	// The latter is nil if that operation was not found.
	holderSlot  uint64
	copiedPacks []*repostate.Pack
	// copiedRefs holds the value at the pin of each ref for which isSelected holds.
	copiedRefs map[string]object.ID
	isSelected func(refName string) bool
}

// readForks sets forks and damagedForks.
func (t *tail) readForks(ctx context.Context, logs *repolog.Client, source reponame.Name) error {
	isRead := map[reponame.Name]bool{}
	for _, operation := range t.listOperations() {
		// A ReplacementPin has neither the ID nor the packs that its holder has stored.
		if operation.AddPin == nil || operation.AddPin.Kind == repostate.ReplacementPin || isRead[operation.AddPin.Holder] {
			continue
		}
		name := operation.AddPin.Holder
		isRead[name] = true
		if err := t.addFork(ctx, logs, source, name); errors.Is(err, repostate.ErrDamaged) {
			t.damagedForks = append(t.damagedForks, name)
		} else if err != nil {
			return fmt.Errorf("read fork %s: %w", name, err)
		}
	}
	slices.SortFunc(t.forks, func(left, right fork) int { return cmp.Compare(left.pinID, right.pinID) })
	slices.Sort(t.damagedForks)
	return nil
}

// addFork appends to forks each pin of source that name uses, and that was placed after start.
func (t *tail) addFork(ctx context.Context, logs *repolog.Client, source, name reponame.Name) error {
	state, err := logs.Open(name).ReadState(ctx, repolog.Fresh)
	if err != nil {
		return err
	}
	for _, held := range state.Sources {
		if held.Name == source && held.PinID > t.start.Sequence {
			holder, err := readFork(ctx, logs, name, state, held)
			if err != nil {
				return err
			}
			t.forks = append(t.forks, holder)
		}
	}
	return nil
}

func readFork(ctx context.Context, logs *repolog.Client, name reponame.Name, state *repostate.State, held repostate.Source) (fork, error) {
	inherited := slices.DeleteFunc(state.ListPackEntries(), func(pack *repostate.Pack) bool { return pack.AddedAt != held.AddedAt })
	holder := fork{name: name, pinID: held.PinID, inheritedKeys: repostate.NewKeySet(inherited)}
	for record, err := range logs.Open(name).History.ReadRecords(ctx, state.FirstSlot, state.FirstSlot) {
		if err == nil {
			err = logs.Open(name).History.LoadRefFiles(ctx, record)
		}
		if err != nil {
			return holder, err
		}
		for _, decision := range record.Decisions {
			create := decision.Operation.Create
			if decision.Verdict.IsAccepted() && create != nil && create.Source != nil && create.Source.Name == held.Name && create.Source.PinID == held.PinID {
				holder.holderSlot, holder.copiedPacks, holder.isSelected = decision.Operation.ValidatedAt, create.Packs, create.SelectsRef
				if create.RefFile.IsLost() {
					continue
				}
				holder.copiedRefs = map[string]object.ID{}
				for _, ref := range create.ListRefs() {
					holder.copiedRefs[ref.Name] = ref.ID
				}
			}
		}
	}
	return holder, nil
}

// isPlacedBy reports whether operation may have placed the fork's pin.
func (f fork) isPlacedBy(operation *repostate.Operation) bool {
	return operation.AddPin != nil && operation.AddPin.Holder == f.name && (f.copiedPacks == nil || operation.AddPin.HolderSlot == f.holderSlot)
}

// hasOldValueOf reports whether operation changes a ref from the value that the fork copied.
func (f fork) hasOldValueOf(operation *repostate.Operation) bool {
	return f.copiedRefs != nil && slices.ContainsFunc(listUpdates(operation), func(update repostate.RefUpdate) bool {
		return f.isSelected(update.Name) && update.Old != update.New && update.Old == f.copiedRefs[update.Name]
	})
}

// countContradictions adds, for the best pin of the fork in state, the error of its ID and the inherited keys that it does not cover.
// A key counts twice, so that moving its push before the pin is an improvement even if the ID gets worse.
func (f fork) countContradictions(state *repostate.State) int {
	count := math.MaxInt32
	for _, pin := range state.Pins {
		if pin.Holder == f.name {
			count = min(count, getDistance(pin.ID, f.pinID)+2*f.countUncoveredKeys(state, pin))
		}
	}
	if count == math.MaxInt32 && len(f.inheritedKeys) == 0 { // The fork was releasing its pin.
		return 0
	}
	return count
}

func (f fork) countUncoveredKeys(state *repostate.State, pin repostate.Pin) int {
	uncovered, packs := maps.Clone(f.inheritedKeys), slices.Clone(state.Retained)
	for _, live := range slices.Concat(state.Packs, state.LFSPrefixes) {
		packs = append(packs, repostate.RetainedPack{Pack: live, RemovedAt: math.MaxUint64})
	}
	for _, retained := range packs {
		if pin.Covers(retained) {
			delete(uncovered, retained.Pack.Key)
		}
	}
	return len(uncovered)
}
