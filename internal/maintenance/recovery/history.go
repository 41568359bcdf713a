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
	// restoredPinIDs holds, by its slot, the pin of the deletion that each restore has undone.
	restoredPinIDs map[uint64]uint64
	// keyTimes holds the time at which each pack and Git LFS object first became live in this log.
	keyTimes   map[string]repostate.Timestamp
	lastFreeze repository.Rename
	// erasedGaps holds the missing and damaged slots before the last erasure.
	erasedGaps []uint64
	// lastServedAt and lastServedSlot are those of the last operation that recovery did not append.
	lastServedAt   time.Time
	lastServedSlot uint64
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
		restoredPinIDs: make(map[uint64]uint64), keyTimes: make(map[string]repostate.Timestamp),
		decidedUploads: make(map[repostate.UploadID]bool), decidedPacks: make(map[string]bool),
	}
}

// listLog returns the listing of name with its last reset.
func (p *planner) listLog(ctx context.Context, name reponame.Name) (*listing, error) {
	listed, err := p.inventory.listName(ctx, name)
	if err != nil {
		return nil, err
	}
	for slots := listed.slots; len(slots) > 0; {
		last, err := p.findIntactRecord(ctx, listed, slices.Backward(slots))
		if err != nil || last == nil || last.LastResetSlot == 0 {
			return listed, err
		}
		record, err := p.readIntactRecord(ctx, listed, last.LastResetSlot)
		if err != nil {
			return nil, err
		} else if record != nil && record.GetReset() != nil {
			listed.reset, listed.resetSummary = record.GetReset(), record.GetReset().GetSummary()
			break
		}
		index, _ := slices.BinarySearch(slots, min(last.LastResetSlot, last.Slot))
		slots = slots[:index]
	}
	return listed, nil
}

// replayLog applies slots 1 through lastSlot of the repaired history, and stops early at one that is
// missing, damaged or of another history. visit, unless nil, receives the result after each slot.
func (p *planner) replayLog(ctx context.Context, listed *listing, lastSlot uint64, visit func(*history) error) (*history, error) {
	h, reset := newHistory(&repostate.State{}), listed.resetSummary
	for slot := uint64(1); slot <= lastSlot; {
		for record, err := range p.readRecords(ctx, listed, slot, lastSlot) {
			if err != nil && !isMissingOrDamaged(err) {
				return nil, err
			}
			follows := err == nil && (record.GetReset() != nil ||
				slot == h.state.Slot+1 && (record.FollowsState(h.state) || reset.SupersedesSlot(slot) || reset.SupersedesSlot(slot-1)))
			if !follows && !reset.ErasesSlot(slot) { // An erasure needs no earlier slot.
				return h, nil
			}
			if err != nil {
				h.erasedGaps = append(h.erasedGaps, slot)
			}
			if slot++; !follows {
				continue
			}
			if h.applyRecord(listed.name, record); visit != nil {
				if err := visit(h); err != nil {
					return nil, err
				}
			}
		}
	}
	return h, nil
}

// readRecords yields the records from firstSlot on, at least one and at most through lastSlot. It reads no superseded slot.
func (p *planner) readRecords(ctx context.Context, listed *listing, firstSlot, lastSlot uint64) iter.Seq2[*repostate.Record, error] {
	superseded := listed.resetSummary.SupersededSlots
	index, isSuperseded := slices.BinarySearch(superseded, firstSlot)
	if isSuperseded {
		return func(yield func(*repostate.Record, error) bool) {
			yield(repostate.DecodeRecord(listed.reset.Substitutes[index].Frame, firstSlot))
		}
	} else if index < len(superseded) {
		lastSlot = min(lastSlot, superseded[index]-1)
	}
	return p.logs.Open(listed.name).History.ReadRecords(ctx, firstSlot, lastSlot)
}

func (h *history) addRestores(record *repostate.Record) {
	for _, decision := range record.Decisions {
		if create := decision.Operation.Create; create != nil && create.RestoredPinID != 0 && decision.Verdict.IsAccepted() {
			h.restoredPinIDs[record.Slot] = create.RestoredPinID
		}
	}
}

func (h *history) addDecisions(record *repostate.Record) {
	for _, decision := range record.Decisions {
		if h.decidedUploads[decision.ID] = true; decision.Operation.Pack != nil {
			h.decidedPacks[decision.Operation.Pack.Key] = true
		}
	}
}

// addKeyTimes follows the slot that has led to h.state, and whose operation is accepted.
func (h *history) addKeyTimes(operation *repostate.Operation) {
	addKey := func(key string) {
		if _, isKnown := h.keyTimes[key]; !isKnown {
			h.keyTimes[key] = h.state.Time
		}
	}
	switch {
	case operation.Pack != nil:
		addKey(operation.Pack.Key)
	case operation.AddLargeObjects != nil:
		for _, largeObject := range operation.AddLargeObjects.Objects {
			addKey(largeObject.LFSPrefix + largeObject.OID)
		}
	case operation.Create != nil, operation.Reset != nil:
		for _, pack := range h.state.Packs {
			addKey(pack.Key)
		}
		for largeObject := range h.state.LargeObjects.All() {
			addKey(largeObject.LFSPrefix + largeObject.OID)
		}
	}
}

func (h *history) applyRecord(name reponame.Name, record *repostate.Record) {
	previous := h.state
	h.state = previous.Apply(record)
	h.addRestores(record)
	h.arrivals = append(h.arrivals, listArrivals(record)...)
	h.addDecisions(record)
	sequence := previous.Sequence
	for _, decision := range record.Decisions {
		operation := decision.Operation
		if operation.Actor != actor {
			h.lastServedAt, h.lastServedSlot = record.Time.ToTime(), record.Slot
		}
		if !decision.Verdict.IsAccepted() {
			continue
		}
		h.addKeyTimes(operation)
		switch sequence++; {
		case operation.Freeze != nil:
			h.lastFreeze = repository.Rename{Source: name, Target: operation.Freeze.Target, FrozenSlot: record.Slot, TargetSlot: operation.Freeze.TargetSlot}
		case operation.Delete != nil && operation.Delete.RedirectTo != "":
			h.departures = append(h.departures, departure{h.lastFreeze, record.Slot})
		case operation.Delete != nil:
			h.deletedStates[sequence] = previous.ApplyThrough(record, sequence-1)
		}
	}
}

func listArrivals(record *repostate.Record) (arrivals []arrival) {
	for _, decision := range record.Decisions {
		if create := decision.Operation.Create; create != nil && decision.Verdict.IsAccepted() && create.Source != nil && create.Settings.RenamedFrom != "" {
			arrivals = append(arrivals, arrival{create, record.Slot})
		}
	}
	return arrivals
}

// isDecided reports whether the log has a verdict on the upload or pack with key.
func (h *history) isDecided(key string) bool {
	upload, isUpload := keys.ParseUploadKey(key)
	return h.decidedPacks[key] || isUpload && h.decidedUploads[repostate.UploadID(upload.Hash[:])]
}

func hasArrival(arrivals []arrival, rename repository.Rename) bool {
	return slices.ContainsFunc(arrivals, func(created arrival) bool { return rename.IsOriginOf(created.Settings) })
}

// readIntactRecord returns nil for a slot that is missing or damaged.
func (p *planner) readIntactRecord(ctx context.Context, listed *listing, slot uint64) (*repostate.Record, error) {
	for record, err := range p.readRecords(ctx, listed, slot, slot) {
		if !isMissingOrDamaged(err) {
			return record, err
		}
	}
	return nil, nil
}

// isUnreadable reports whether the store fails the reads of one key while it serves others.
func isUnreadable(err error) bool { return errors.Is(err, objstore.ErrCorrupt) }

func isMissingOrDamaged(err error) bool {
	return errors.Is(err, objstore.ErrNotFound) || errors.Is(err, repostate.ErrDamaged)
}
