package simulation

import (
	"encoding/binary"

	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// chainModel follows the writes to damagedName, whose slots form a tree once a number is used again.
type chainModel struct {
	*recorder
	predecessors map[repostate.Position]repostate.Position
	uploads      map[repostate.UploadID]storedUpload
	// lastWritten holds the position that each slot had when it was last written.
	lastWritten map[uint64]repostate.Position
	// acceptedSlots holds the slots, of any history, that accepted an operation of each actor.
	acceptedSlots map[string][]uint64
	// hasReusedSlot means that some slot has had two contents other than a placeholder.
	hasReusedSlot bool
	hasReset      bool
}

type storedUpload struct {
	key string
	// position is that of the last slot that its author had applied.
	position repostate.Position
}

func isDamagedKey(key string) bool {
	name, _ := keys.ParseRepository(key)
	return name == damagedName
}

func (m *chainModel) observeNewObject(key string, data []byte) {
	if upload, isUpload := keys.ParseUploadKey(key); isUpload {
		end := len(data) - 4
		if manifest, err := repostate.DecodeManifest(data[end-int(binary.BigEndian.Uint32(data[end:])) : end]); err != nil {
			m.reportViolation(checkHistory, "%s: %v", key, err)
		} else {
			m.uploads[repostate.UploadID(upload.Hash[:])] = storedUpload{key, *manifest.Operation.Position}
		}
	} else if slot, _ := keys.ParseSlotKey(key); isSlotKey(key) {
		if record, err := repostate.DecodeRecord(data, slot); err != nil {
			m.reportViolation(checkHistory, "%s: %v", key, err)
		} else {
			m.observeRecord(record)
		}
	}
}

// observeRecord requires that record accepts no upload that relies on a lost slot.
func (m *chainModel) observeRecord(record *repostate.SlotRecord) {
	for _, decision := range record.Decisions {
		m.addEvent("%s slot %d (%.4s after %.4s): %s of %s: %s %s", damagedName, record.Slot, record.GetPosition().Hash, record.PredecessorHash,
			decision.Operation.GetKind(), decision.Operation.Actor, decision.Verdict.Code, decision.Verdict.Message)
	}
	if previous, wasWritten := m.lastWritten[record.Slot]; wasWritten && previous != record.GetPosition() && !record.IsPlaceholder {
		m.hasReusedSlot = true
	}
	m.lastWritten[record.Slot] = record.GetPosition()
	m.hasReset = m.hasReset || record.GetReset() != nil
	if record.PredecessorHash.IsZero() { // It is the first slot, a placeholder or a reset.
		return
	}
	m.predecessors[record.GetPosition()] = repostate.Position{Slot: record.Slot - 1, Hash: record.PredecessorHash}
	for _, decision := range record.Decisions {
		if !decision.Verdict.IsAccepted() {
			continue
		}
		m.acceptedSlots[decision.Operation.Actor] = append(m.acceptedSlots[decision.Operation.Actor], record.Slot)
		expected, ancestor := m.uploads[decision.ID].position, record.GetPosition()
		for ancestor.Slot > expected.Slot {
			ancestor = m.predecessors[ancestor]
		}
		if ancestor.Slot == expected.Slot && ancestor != expected && m.lastWritten[expected.Slot] != expected {
			m.reportViolation(checkHistory, "slot %d accepts an upload of %s that relies on a lost slot %d", record.Slot, decision.Operation.Actor, expected.Slot)
		}
	}
}
