package repostate

import (
	"bytes"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
)

const (
	// MaxFormerHeadCount bounds HeadHistory.FormerIDs. See journal/former-heads.md.
	MaxFormerHeadCount = 1024
	// maxHeadUploadCount bounds HeadHistory.Uploads. It covers three failed refreshes of the snapshot.
	maxHeadUploadCount = 40
)

// HeadHistory describes the last updates of the default branch. No verdict of a push depends on it.
type HeadHistory struct {
	// UpdateCount counts the changes of the default branch's value, except its creation.
	UpdateCount uint64 `cbor:"1,keyasint,omitempty"`
	// RewindSlot is the slot of the last such change that was no fast-forward.
	RewindSlot uint64 `cbor:"2,keyasint,omitempty"`
	// FormerIDs concatenates the last values that fast-forwards have replaced since then, oldest first.
	FormerIDs []byte `cbor:"3,keyasint,omitempty"`
	// Uploads holds the packs of the last updates after the newest of Layers, oldest first. They need not be live.
	Uploads []*Pack `cbor:"4,keyasint,omitempty"`
	// Layers is the snapshot of the default branch, oldest first.
	Layers []Layer `cbor:"5,keyasint,omitempty"`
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
		if upload.Slot > s.ValidationFloor && (upload.Base >= s.Floor || slices.ContainsFunc(s.Packs, isSame)) {
			uploads = append(uploads, upload)
		}
	}
	return uploads
}

// recordHeadChange follows the effect of operation, before which the default branch had the value oldID.
func (s draftState) recordHeadChange(operation *Operation, oldID object.ID) {
	history := &s.HeadHistory
	switch {
	case s.isLegacy():
	case operation.Delete != nil, operation.Reset != nil:
		*history = HeadHistory{}
	case operation.Retire != nil:
		history.dropUnprovenLayers()
	case !oldID.IsZero() && s.GetHeadID() != oldID:
		history.UpdateCount++
		if operation.isFastForward(s.Head, oldID) {
			history.FormerIDs = appendBounded(history.FormerIDs, MaxFormerHeadCount*s.Format.Size(), oldID.Bytes()...)
		} else {
			history.recordRewind(s.Slot)
		}
		if operation.Push != nil && operation.Pack != nil {
			history.Uploads = appendBounded(history.Uploads, maxHeadUploadCount, s.Packs[len(s.Packs)-1])
		}
	}
}

func (o *Operation) isFastForward(refName string, oldID object.ID) bool {
	return o.Push != nil && slices.ContainsFunc(o.Push.Updates, func(update RefUpdate) bool {
		return update.Name == refName && update.Old == oldID && update.Ancestry == FastForward && !update.New.IsZero()
	})
}

func (h *HeadHistory) recordRewind(slot uint64) {
	h.RewindSlot, h.FormerIDs, h.Layers = slot, nil, slices.Clone(h.Layers)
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
	return (len(h.FormerIDs) == 0 || len(h.FormerIDs)%format.Size() == 0) && !slices.Contains(h.Uploads, nil) && !slices.Contains(h.ListLayerPacks(), nil)
}
