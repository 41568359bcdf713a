package repostate

import (
	"bytes"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
)

const (
	// MaxFormerHeadCount bounds HeadHistory.FormerIDs. See journal/former-heads.md.
	MaxFormerHeadCount = 1024
	// maxHeadUploadCount bounds HeadHistory.Uploads. It covers three failed refreshes of the tree cache.
	maxHeadUploadCount = 40
)

// HeadHistory describes the last updates of the default branch. Only a push with TrustedBranches has a verdict that depends on it.
type HeadHistory struct {
	// UpdateCount counts the changes of the default branch's value, except its creation.
	UpdateCount uint64 `cbor:"1,keyasint,omitempty"`
	// RewindSlot is the slot of the last such change that was no fast-forward.
	RewindSlot uint64 `cbor:"2,keyasint,omitempty"`
	// FormerIDs concatenates the last values that fast-forwards have replaced, oldest first. A rewind keeps only those through its Push.KeptHead.
	FormerIDs []byte `cbor:"3,keyasint,omitempty"`
	// Uploads holds the packs of the last updates after the newest of Layers, oldest first. They need not be live.
	Uploads []*Pack `cbor:"4,keyasint,omitempty"`
	// Layers is the tree cache of the default branch, oldest first.
	Layers []Layer `cbor:"5,keyasint,omitempty"`
	// OlderHeads samples the values that FormerIDs has had no room for. A rewind keeps them only with one of FormerIDs.
	OlderHeads OlderHeads `cbor:"6,keyasint,omitzero"`
	// InheritedCache holds what remains of Create.InheritedCache. It is empty once there are Layers.
	InheritedCache []*Pack `cbor:"215,keyasint,omitempty"`
}

// ListFormerHeads returns former values of the default branch, oldest first. All are ancestors of the current one.
func (s *State) ListFormerHeads() (ids []object.ID) {
	for encoded := range slices.Chunk(s.HeadHistory.FormerIDs, s.Format.Size()) {
		ids = append(ids, object.NewID(encoded))
	}
	return ids
}

// WasHead reports whether id is the value of the default branch or, very probably, one of ListFormerHeads.
func (s *State) WasHead(id object.ID) bool {
	return id == s.GetHeadID() || bytes.Contains(s.HeadHistory.FormerIDs, id.Bytes())
}

// ListHeadUploads returns, newest first, those of HeadHistory.Uploads that collection cannot
// have deleted, and whose objects are all in uncondemned live packs.
func (s *State) ListHeadUploads() (uploads []*Pack) {
	for _, upload := range slices.Backward(s.HeadHistory.Uploads) {
		isSame := func(live *Pack) bool { return live.AddedAt == upload.AddedAt }
		if upload.Slot > s.GetUploadFloor() && (upload.Base >= s.Floor || slices.ContainsFunc(s.Packs, isSame)) {
			uploads = append(uploads, upload)
		}
	}
	return uploads
}

// recordHeadChange follows the effect of operation, before which the default branch had the value oldID.
func (s draftState) recordHeadChange(operation *Operation, oldID object.ID) {
	history := &s.HeadHistory
	if operation.endsInheritedCache() {
		history.InheritedCache = nil
	}
	switch {
	case s.isLegacy():
	case operation.Delete != nil, operation.Reset != nil:
		*history = HeadHistory{}
	case operation.Retire != nil:
		history.dropUnprovenLayers()
	case !oldID.IsZero() && s.GetHeadID() != oldID:
		history.UpdateCount++
		if operation.isFastForward(s.Head, oldID) {
			s.recordFastForward(oldID)
		} else {
			history.recordRewind(s.Slot, operation.getKeptHead(s.Head, oldID))
		}
		if operation.Push != nil && operation.Pack != nil {
			history.Uploads = appendBounded(history.Uploads, maxHeadUploadCount, s.Packs[len(s.Packs)-1])
		}
	}
}

func (s draftState) recordFastForward(oldID object.ID) {
	history, idSize := &s.HeadHistory, s.Format.Size()
	if len(history.FormerIDs) == MaxFormerHeadCount*idSize && !s.hasEarlierVersion {
		history.OlderHeads = history.OlderHeads.appendValues(history.FormerIDs[:idSize], idSize)
	}
	history.FormerIDs = appendBounded(history.FormerIDs, MaxFormerHeadCount*idSize, oldID.Bytes()...)
}

func (o *Operation) isFastForward(refName string, oldID object.ID) bool {
	return o.Push != nil && slices.ContainsFunc(o.Push.Updates, func(update RefUpdate) bool {
		return update.Name == refName && update.Old == oldID && update.Ancestry == FastForward && !update.New.IsZero()
	})
}

// getKeptHead returns the Push.KeptHead of an operation that moves only the default branch refName, and that from oldID.
func (o *Operation) getKeptHead(refName string, oldID object.ID) object.ID {
	if push := o.Push; push != nil && len(push.Updates) == 1 && push.Updates[0].Name == refName && push.Updates[0].Old == oldID {
		return push.KeptHead
	}
	return object.ID{}
}

// recordRewind keeps the former values through keptID, which may be zero.
func (h *HeadHistory) recordRewind(slot uint64, keptID object.ID) {
	var keptIDs []byte
	if offset, size := bytes.LastIndex(h.FormerIDs, keptID.Bytes()), len(keptID.Bytes()); size > 0 && offset%size == 0 {
		keptIDs = slices.Clone(h.FormerIDs[:offset+size])
	} else {
		h.OlderHeads = OlderHeads{}
	}
	h.RewindSlot, h.FormerIDs, h.Layers = slot, keptIDs, slices.Clone(h.Layers)
	for index := range h.Layers {
		h.Layers[index].IsUnproven = true
	}
}

// appendBounded returns a new slice of the last maxLength members of elements and added.
func appendBounded[T any](elements []T, maxLength int, added ...T) []T {
	return slices.Concat(elements[max(len(elements)+len(added)-maxLength, 0):], added)
}

// isWellFormed reports whether a decoded history can be used in a repository of format.
func (h *HeadHistory) isWellFormed(format object.Format) bool {
	return (len(h.FormerIDs) == 0 || len(h.FormerIDs)%format.Size() == 0) && h.OlderHeads.isWellFormed(format) &&
		!slices.Contains(h.Uploads, nil) && !slices.Contains(h.InheritedCache, nil) && !slices.Contains(h.ListLayerPacks(), nil)
}
