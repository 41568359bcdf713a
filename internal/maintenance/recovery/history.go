package recovery

import (
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// history is the result of replaying a log from its first slot.
type history struct {
	state *repostate.State
	// decidedUploads and decidedPacks hold the uploads and the keys of the packs that have a verdict.
	decidedUploads map[repostate.UploadID]bool
	decidedPacks   map[string]bool
	// departures holds the renames that redirected the name, and arrivals the creations by a rename to it.
	departures []departure
	arrivals   []arrival
	// deletedStates holds, by the ID of a deletion's pin, the state just before that deletion.
	deletedStates map[uint64]*repostate.State
	// restoredPinIDs holds, by its slot, the pin of the deletion that each restore has undone.
	restoredPinIDs map[uint64]uint64
	// additions holds the slot in which each pack and Git LFS object first became live in this log.
	additions  map[string]addition
	lastFreeze repository.Rename
	removals   removalTracker
	// erasedGaps holds the missing and damaged slots before the last erasure.
	erasedGaps []uint64
	// lastServedAt and lastServedSlot are those of the last operation that recovery did not append.
	lastServedAt   time.Time
	lastServedSlot uint64
}

type departure struct {
	repository.Rename
	redirectSlot uint64
	// pinID is the pin that the rename has placed, whether or not the state still has it.
	pinID uint64
	// isResolved means that a run has released that pin, after it had recovered or reported a rename that the target lacks.
	isResolved bool
}

type addition struct {
	slot uint64
	time repostate.Timestamp
}

type arrival struct {
	*repostate.Create
	slot uint64
}

func newHistory(state *repostate.State) *history {
	return &history{
		state: state, deletedStates: make(map[uint64]*repostate.State),
		restoredPinIDs: make(map[uint64]uint64), additions: make(map[string]addition),
		decidedUploads: make(map[repostate.UploadID]bool), decidedPacks: make(map[string]bool),
	}
}

func (h *history) addRestores(record *repostate.SlotRecord) {
	for _, decision := range record.Decisions {
		if create := decision.Operation.Create; create != nil && create.RestoredPinID != 0 && decision.Verdict.IsAccepted() {
			h.restoredPinIDs[record.Slot] = create.RestoredPinID
		}
	}
}

func (h *history) addDecisions(record *repostate.SlotRecord) {
	for _, decision := range record.Decisions {
		if h.decidedUploads[decision.ID] = true; decision.Operation.Pack != nil {
			h.decidedPacks[decision.Operation.Pack.Key] = true
		}
	}
}

// addLiveKeys follows the slot that has led to h.state, and whose operation is accepted.
func (h *history) addLiveKeys(operation *repostate.Operation) {
	addKey := func(key string) {
		if _, isKnown := h.additions[key]; !isKnown {
			h.additions[key] = addition{h.state.Slot, h.state.Time}
		}
	}
	switch {
	case operation.Pack != nil:
		addKey(operation.Pack.Key)
	case operation.AddLFSObjects != nil:
		for _, lfsObject := range operation.AddLFSObjects.Objects {
			addKey(lfsObject.LFSPrefix + lfsObject.OID)
		}
	case operation.Create != nil, operation.Reset != nil:
		for _, pack := range h.state.Packs {
			addKey(pack.Key)
		}
		for lfsObject := range h.state.LFSObjects.All() {
			addKey(lfsObject.LFSPrefix + lfsObject.OID)
		}
	}
}

func (h *history) applyRecord(name reponame.Name, record *repostate.SlotRecord) {
	previous := h.state
	h.state = previous.Apply(record)
	h.addRestores(record)
	h.arrivals = append(h.arrivals, listArrivals(record)...)
	h.addDecisions(record)
	h.removals.trackRemovals(record)
	sequence := previous.Sequence
	for _, decision := range record.Decisions {
		operation := decision.Operation
		if operation.Actor != actor {
			h.lastServedAt, h.lastServedSlot = record.Time.ToTime(), record.Slot
		}
		if !decision.Verdict.IsAccepted() {
			continue
		}
		h.addLiveKeys(operation)
		switch sequence++; {
		case operation.Freeze != nil:
			h.lastFreeze = repository.Rename{Source: name, Target: operation.Freeze.Target, FrozenSlot: record.Slot, TargetSlot: operation.Freeze.TargetSlot}
		case operation.Delete != nil && operation.Delete.RedirectTo != "":
			pin, _ := h.lastFreeze.FindPin(previous.ApplyThrough(record, sequence-1))
			h.departures = append(h.departures, departure{Rename: h.lastFreeze, redirectSlot: record.Slot, pinID: pin.ID})
		case operation.Delete != nil:
			h.deletedStates[sequence] = previous.ApplyThrough(record, sequence-1)
		case operation.Unpin != nil && operation.Actor == actor && !operation.Unpin.KeepsLFSPrefixes:
			h.resolveDepartures(operation.Unpin.PinIDs)
		}
	}
}

func (h *history) resolveDepartures(pinIDs []uint64) {
	h.departures = slices.Clone(h.departures) // draft.head may share them.
	for index, rename := range h.departures {
		h.departures[index].isResolved = rename.isResolved || slices.Contains(pinIDs, rename.pinID)
	}
}

func (h *history) listUnresolvedDepartures() []departure {
	return slices.DeleteFunc(slices.Clone(h.departures), func(rename departure) bool { return rename.isResolved })
}

// findCompletePin returns the pin of rename if that still protects the packs. The target releases them after its first repack.
func (h *history) findCompletePin(rename departure) (repostate.Pin, bool) {
	pin, isPinned := rename.FindPin(h.state)
	return pin, isPinned && !pin.IsLFSOnly && pin.Slot <= rename.redirectSlot
}

// hasReceived reports whether h, the history of the target of rename, has or has erased the creation by it. source is the state of the old name.
func (h *history) hasReceived(rename departure, source *repostate.State) bool {
	pin, isPinned := rename.FindPin(source)
	return hasArrival(h.arrivals, rename.Rename) || h.state.LastReset.LastErasureSlot > rename.TargetSlot ||
		isPinned && pin.Slot <= rename.redirectSlot && repository.IsPinHeld(rename.Source, pin, h.state)
}

func listArrivals(record *repostate.SlotRecord) (arrivals []arrival) {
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
