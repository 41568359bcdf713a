package repostate

import (
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/git/object"
)

// LayerClaimLifetime is the time after which another instance may take over the build of a layer.
const LayerClaimLifetime = 5 * time.Minute

// Layer is a part of the tree cache of the default branch: copies of the objects of Commit's tree that the layers
// below lack. Its packs are not live, and nothing but speed depends on them. See journal/snapshot.md.
type Layer struct {
	// Slot identifies the layer. After it, the default branch had the value Commit and HeadHistory had UpdateCount.
	Slot        uint64    `cbor:"1,keyasint"`
	Commit      object.ID `cbor:"2,keyasint"`
	UpdateCount uint64    `cbor:"3,keyasint,omitempty"`
	// Packs is empty in a claim that replaces no usable layer.
	Packs []*Pack `cbor:"4,keyasint,omitempty"`
	// AddedAt is the time of the slot that added the layer.
	AddedAt Timestamp `cbor:"5,keyasint,omitempty"`
	// IsUnproven means that Commit may no longer be reachable from the default branch.
	IsUnproven bool `cbor:"6,keyasint,omitempty"`
	// IsMerging marks a claim whose Packs are those of the layers that it replaces, the newest first.
	IsMerging bool `cbor:"7,keyasint,omitempty"`
}

// IsClaim reports whether the layer has not been built. It tells other instances that a large build is under way.
func (l Layer) IsClaim() bool { return l.IsMerging || len(l.Packs) == 0 }

// IsClaimedAt reports whether the layer is a claim that has not expired at now.
func (l Layer) IsClaimedAt(now time.Time) bool {
	return l.IsClaim() && now.Sub(l.AddedAt.ToTime()).Abs() < LayerClaimLifetime
}

// ListLayerPacks returns the packs of all layers, those of the newest layer first.
func (h *HeadHistory) ListLayerPacks() (packs []*Pack) {
	for _, layer := range slices.Backward(h.Layers) {
		packs = append(packs, layer.Packs...)
	}
	return packs
}

// dropUnprovenLayers ends a pruning. The remaining layers hold only reachable objects, which the live packs have too.
func (h *HeadHistory) dropUnprovenLayers() {
	if index := slices.IndexFunc(h.Layers, func(layer Layer) bool { return layer.IsUnproven }); index >= 0 {
		h.Layers = slices.Concat(h.Layers[:index])
	}
}

// ReplaceLayers replaces the layers after AfterSlot and up to ThroughSlot with Layer, or removes them if that is nil. It states
// that the commits of Layer and of the layers up to AfterSlot were reachable from the default branch at Operation.ValidatedAt.
type ReplaceLayers struct {
	AfterSlot   uint64 `cbor:"1,keyasint,omitempty"`
	ThroughSlot uint64 `cbor:"2,keyasint,omitempty"`
	Layer       *Layer `cbor:"3,keyasint,omitempty"`
	// LostInheritedKeys names packs to remove from HeadHistory.InheritedCache.
	LostInheritedKeys KeyList `cbor:"215,keyasint,omitempty"`
}

// findRange returns the indexes of the replaced layers, and whether the adjacent layers fit the replacement.
func (r *ReplaceLayers) findRange(layers []Layer) (first, end int, isAligned bool) {
	countThrough := func(slot uint64) (count int, isBoundary bool) {
		for count < len(layers) && layers[count].Slot <= slot {
			count++
		}
		return count, count > 0 && layers[count-1].Slot == slot
	}
	first, hasLower := countThrough(r.AfterSlot)
	end, hasUpper := countThrough(r.ThroughSlot)
	return first, end, first <= end && (hasLower || r.AfterSlot == 0) && (hasUpper || end == len(layers))
}

func (r *ReplaceLayers) evaluateOperation(state *State, operation *Operation) Verdict {
	if r.Layer != nil && (r.Layer.Slot != r.ThroughSlot || r.ThroughSlot <= r.AfterSlot || slices.Contains(r.Layer.Packs, nil)) {
		return reject(Invalid, "layer of slot %d is malformed, or does not end the range after slot %d", r.Layer.Slot, r.AfterSlot)
	}
	first, end, isAligned := r.findRange(state.HeadHistory.Layers)
	if !isAligned || state.HasCondemnedPacks() {
		return reject(Superseded, "the layers after slot %d have changed, or pruning is in progress", r.AfterSlot)
	}
	retained := state.HeadHistory.ListLayerPacks()
	mayBeDeleted := func(pack *Pack) bool {
		return pack.Base < state.Floor && !slices.ContainsFunc(retained, func(listed *Pack) bool { return r.Layer.IsMerging && listed.Key == pack.Key })
	}
	if r.Layer != nil && slices.ContainsFunc(r.Layer.Packs, mayBeDeleted) {
		return reject(Superseded, "a pack of the layer has a base below floor %d", state.Floor)
	}
	for _, replaced := range state.HeadHistory.Layers[first:end] {
		endsClaim := replaced.Slot == r.ThroughSlot && (r.Layer == nil || !r.Layer.IsClaim())
		if replaced.IsClaimedAt(state.Time.ToTime()) && !endsClaim {
			return reject(Superseded, "the layer of slot %d is being built", replaced.Slot)
		}
	}
	return getFirstRejection(state.checkActive(), state.checkValidation(operation))
}

func (r *ReplaceLayers) apply(state draftState, operation *Operation) {
	history := &state.HeadHistory
	history.dropInheritedPacks(r.LostInheritedKeys)
	first, end, _ := r.findRange(history.Layers)
	layers := slices.Concat(history.Layers[:first])
	if r.Layer != nil {
		layers = append(layers, *r.Layer)
		layers[first].AddedAt = state.Time
	}
	for index := range layers {
		layers[index].IsUnproven = operation.ValidatedAt < history.RewindSlot
	}
	history.Layers = append(layers, history.Layers[end:]...)
	if r.Layer != nil && !r.Layer.IsClaim() {
		history.Uploads = slices.Concat(copyWithout(history.Uploads, func(upload *Pack) bool { return upload.Slot <= r.ThroughSlot }))
	}
}
