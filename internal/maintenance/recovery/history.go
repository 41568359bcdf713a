package recovery

import (
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// history is the result of replaying a log from its first slot.
type history struct {
	state *repostate.State
	// decidedUploads and decidedPacks hold the announcements and the keys of the packs that have a verdict.
	decidedUploads map[repostate.UploadID]bool
	decidedPacks   map[string]bool
	// departures holds the renames that redirected the name, and arrivals the creations by a rename to it.
	departures []departure
	arrivals   []arrival
	// deletedStates holds, by the ID of a deletion's pin, the state just before that deletion.
	deletedStates map[uint64]*repostate.State
	lastFreeze    repository.Rename
	// lastServedAt is the time of the last operation that recovery did not append.
	lastServedAt time.Time
}

type departure struct {
	repository.Rename
	redirectSlot uint64
}

type arrival struct {
	*repostate.Create
	slot uint64
}

func newHistory(state *repostate.State) *history {
	return &history{
		state: state, deletedStates: make(map[uint64]*repostate.State),
		decidedUploads: make(map[repostate.UploadID]bool), decidedPacks: make(map[string]bool),
	}
}

// replayLog applies slots 1 through lastSlot, and stops early at one that is missing, damaged or of another history.
// visit, unless nil, receives each state.
func (p *planner) replayLog(ctx context.Context, name reponame.Name, lastSlot uint64, visit func(*repostate.State) error) (*history, error) {
	h := newHistory(&repostate.State{})
	for record, err := range p.readChain(ctx, name, lastSlot, func() *repostate.State { return h.state }) {
		if err != nil {
			return nil, err
		}
		if h.applyRecord(name, record); visit != nil {
			if err := visit(h.state); err != nil {
				return nil, err
			}
		}
	}
	return h, nil
}

// readChain yields each record that follows the result of getState. After a break it continues at the next Reset.
func (p *planner) readChain(
	ctx context.Context, name reponame.Name, lastSlot uint64, getState func() *repostate.State,
) iter.Seq2[*repostate.Record, error] {
	return func(yield func(*repostate.Record, error) bool) {
		for slot := uint64(1); slot <= lastSlot; {
			for record, err := range p.logs.Open(name).History.ReadRecords(ctx, slot, lastSlot) {
				if slot++; isMissingOrDamaged(err) {
					break
				} else if err != nil {
					yield(nil, err)
					return
				}
				follows := record.GetReset() != nil || record.Slot == getState().Slot+1 && record.FollowsState(getState())
				if follows && !yield(record, nil) {
					return
				}
			}
		}
	}
}

func (h *history) applyRecord(name reponame.Name, record *repostate.Record) {
	previous := h.state
	h.state = previous.Apply(record)
	sequence := previous.Sequence
	for _, decision := range record.Decisions {
		operation := decision.Operation
		if h.decidedUploads[decision.ID] = true; operation.Pack != nil {
			h.decidedPacks[operation.Pack.Key] = true
		}
		if operation.Actor != actor {
			h.lastServedAt = record.Time.ToTime()
		}
		if !decision.Verdict.IsAccepted() {
			continue
		}
		switch sequence++; {
		case operation.Freeze != nil:
			h.lastFreeze = repository.Rename{Source: name, Target: operation.Freeze.Target, FrozenSlot: record.Slot, TargetSlot: operation.Freeze.TargetSlot}
		case operation.Delete != nil && operation.Delete.RedirectTo != "":
			h.departures = append(h.departures, departure{h.lastFreeze, record.Slot})
		case operation.Delete != nil:
			h.deletedStates[sequence] = previous.ApplyThrough(record, sequence-1)
		case operation.Create != nil && operation.Create.Source != nil && operation.Create.Settings.RenamedFrom != "":
			h.arrivals = append(h.arrivals, arrival{operation.Create, record.Slot})
		}
	}
}

// isDecided reports whether the log has a verdict on the upload or pack with key.
func (h *history) isDecided(key string) bool {
	upload, isUpload := keys.ParseUploadKey(key)
	return h.decidedPacks[key] || isUpload && h.decidedUploads[repostate.UploadID(upload.Hash[:])]
}

func (h *history) hasArrival(rename repository.Rename) bool {
	return slices.ContainsFunc(h.arrivals, func(created arrival) bool { return rename.IsOriginOf(created.Settings) })
}

// readIntactRecord returns nil for a slot that is missing or damaged.
func (p *planner) readIntactRecord(ctx context.Context, name reponame.Name, slot uint64) (*repostate.Record, error) {
	record, err := p.logs.Open(name).History.ReadRecord(ctx, slot)
	if isMissingOrDamaged(err) {
		record, err = nil, nil
	}
	return record, err
}

func isMissingOrDamaged(err error) bool {
	return errors.Is(err, objstore.ErrNotFound) || errors.Is(err, repostate.ErrDamaged)
}
