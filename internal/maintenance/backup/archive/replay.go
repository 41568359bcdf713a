package archive

import (
	"cmp"
	"errors"
	"fmt"
	"iter"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Replay applies stored slots in order, and checks their checksums and their hash chain.
// After a damaged slot it applies none until a repostate.Reset, with which a repair supersedes them.
type Replay struct {
	State *repostate.State
	// Slot is the last slot that was added.
	Slot uint64
	// Damage, unless nil, describes the slot after State.Slot.
	Damage error
}

// NewReplay returns a Replay of the slots after state.
func NewReplay(state *repostate.State) Replay { return Replay{State: state, Slot: state.Slot} }

// AddSlot takes the stored form of the next slot, and returns its record. That is empty if data is damaged.
func (r *Replay) AddSlot(data []byte, readRefFile repostate.RefFileReader) (*repostate.SlotRecord, error) {
	r.Slot++
	record, err := repostate.DecodeRecord(data, r.Slot)
	switch {
	case errors.Is(err, repostate.ErrDamaged):
		record = new(repostate.SlotRecord)
	case err != nil:
		return nil, fmt.Errorf("slot %d: %w", r.Slot, err)
	case record.GetReset() != nil || r.Damage == nil && record.FollowsState(r.State):
		if err := record.LoadRefFiles(readRefFile); err != nil {
			return nil, err
		}
		r.State, r.Damage = r.State.Apply(record), nil
		return record, nil
	default:
		err = fmt.Errorf("%w: it does not follow the stored slot %d", repostate.ErrDamaged, r.Slot-1)
	}
	r.Damage = cmp.Or(r.Damage, fmt.Errorf("slot %d: %w", r.Slot, err))
	return record, nil
}

// CheckState returns an error unless State is the whole state after the last slot.
func (r *Replay) CheckState() error {
	if r.Damage == nil && r.State.Refs.IsLost() {
		return fmt.Errorf("the ref file of the fork in slot %d is absent or %w", r.State.CreatedSlot, repostate.ErrDamaged)
	}
	return r.Damage
}

// ReplaySlots returns the state after slots, which follow state.
func ReplaySlots(state *repostate.State, slots iter.Seq2[[]byte, error], readRefFile repostate.RefFileReader) (*repostate.State, error) {
	replay := NewReplay(state)
	for data, err := range slots {
		if err == nil {
			_, err = replay.AddSlot(data, readRefFile)
		}
		if err != nil {
			return nil, err
		}
	}
	return replay.State, replay.CheckState()
}
