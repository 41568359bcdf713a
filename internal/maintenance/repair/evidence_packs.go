package repair

import (
	"math"
	"slices"

	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// packEvidence reasons from the packs that checkpoints, forks and maintenance have seen. Its keys are results of keys.GetIdentity.
type packEvidence struct {
	*tail
	// producers holds the operations that make a pack live, and consumers those that take it as an input.
	producers, consumers map[string][]*candidate
	// seenSlots holds, for each pack that was live, a slot by which it had become so.
	seenSlots map[string]uint64
	// hasDeletion means that packs may have been removed without being an input.
	hasDeletion bool
}

func newPackEvidence(t *tail) *packEvidence {
	e := &packEvidence{tail: t, producers: map[string][]*candidate{}, consumers: map[string][]*candidate{}, seenSlots: map[string]uint64{}}
	for _, c := range slices.Concat(t.candidates, t.recorded) {
		if identity := getPackIdentity(c.Operation); identity != "" {
			e.producers[identity] = append(e.producers[identity], c)
		}
		for _, identity := range listInputs(c.Operation) {
			e.consumers[identity] = append(e.consumers[identity], c)
		}
		e.hasDeletion = e.hasDeletion || c.Operation.Delete != nil
	}
	for _, operation := range t.listOperations() {
		for _, identity := range listInputs(operation) {
			e.addSeenPack(identity, t.head)
		}
	}
	for slot, checkpoint := range t.checkpoints {
		for _, pack := range checkpoint.state.ListPackEntries() {
			e.addSeenPack(keys.GetIdentity(pack.Key), slot)
		}
	}
	for _, holder := range t.forks {
		for _, pack := range holder.copiedPacks {
			e.addSeenPack(keys.GetIdentity(pack.Key), t.head)
		}
	}
	return e
}

func (e *packEvidence) addSeenPack(identity string, slot uint64) {
	if knownSlot, isSeen := e.seenSlots[identity]; !isSeen || slot < knownSlot {
		e.seenSlots[identity] = slot
	}
}

func listInputs(operation *repostate.Operation) (identities []string) {
	var inputKeys []string
	switch {
	case operation.Replace != nil:
		inputKeys = operation.Replace.Inputs
	case operation.Condemn != nil:
		inputKeys = operation.Condemn.Inputs
	case operation.Retire != nil:
		inputKeys = operation.Retire.Inputs
	}
	for _, key := range inputKeys {
		identities = append(identities, keys.GetIdentity(key))
	}
	return identities
}

func (e *packEvidence) drawConclusions() {
	for identity, slot := range e.seenSlots {
		confirmOneOf(slices.DeleteFunc(slices.Clone(e.producers[identity]), (*candidate).isExcluded), slot)
	}
	for _, c := range e.candidates {
		if e.hasLostInput(c) {
			c.markExcluded()
		}
	}
	for slot, checkpoint := range e.checkpoints {
		e.postponeOtherPacks(e.listOrigins(checkpoint.state.ListPackEntries()), slot+1)
	}
	for _, holder := range e.forks {
		e.applyFork(holder)
	}
}

// hasLostInput reports whether c is a Replace, one of whose inputs went into another accepted one.
func (e *packEvidence) hasLostInput(c *candidate) bool {
	return c.Operation.Replace != nil && slices.ContainsFunc(listInputs(c.Operation), func(identity string) bool {
		return slices.ContainsFunc(e.consumers[identity], func(other *candidate) bool {
			return other.Operation.Replace != nil && other.isConfirmed() && !slices.Contains(other.confirmedGroup, c)
		})
	})
}

// applyFork puts the pin of holder after the packs that it copied, and all other packs after the pin.
func (e *packEvidence) applyFork(holder fork) {
	pins := slices.DeleteFunc(slices.Concat(e.candidates, e.recorded), func(c *candidate) bool { return c.isExcluded() || !holder.isPlacedBy(c.Operation) })
	if holder.copiedPacks == nil || len(pins) == 0 {
		return
	}
	origins := e.listOrigins(holder.copiedPacks)
	for identity := range origins {
		if producers := e.producers[identity]; len(producers) > 0 && !e.isRetired(identity) {
			for _, pin := range pins {
				pin.restrictSlots(getEarliestSlot(producers), math.MaxUint64)
			}
		}
	}
	e.postponeOtherPacks(origins, getEarliestSlot(pins))
}

func getEarliestSlot(candidates []*candidate) uint64 {
	slot := uint64(math.MaxUint64)
	for _, c := range candidates {
		slot = min(slot, c.firstSlot)
	}
	return slot
}

// listOrigins returns the set of packs, and of all that maintenance built them from.
func (e *packEvidence) listOrigins(packs []*repostate.Pack) map[string]bool {
	origins, pending := map[string]bool{}, []string{}
	for _, pack := range packs {
		pending = append(pending, keys.GetIdentity(pack.Key))
	}
	for ; len(pending) > 0; pending = pending[1:] {
		if identity := pending[0]; !origins[identity] {
			origins[identity] = true
			for _, producer := range e.producers[identity] {
				pending = append(pending, listInputs(producer.Operation)...)
			}
		}
	}
	return origins
}

// isRetired reports whether a pruning or a Replace with Holders may have removed the pack, or a replacement of it, and left no pack in its place.
func (e *packEvidence) isRetired(identity string) bool {
	isVisited := map[string]bool{}
	for pending := []string{identity}; len(pending) > 0; pending = pending[1:] {
		for _, consumer := range e.consumers[pending[0]] {
			if output := getPackIdentity(consumer.Operation); consumer.Operation.Replace == nil || output == "" {
				return true
			} else if !isVisited[output] {
				isVisited[output], pending = true, append(pending, output)
			}
		}
	}
	return false
}

// postponeOtherPacks takes the origins of all packs that were live before firstSlot.
func (e *packEvidence) postponeOtherPacks(origins map[string]bool, firstSlot uint64) {
	for _, c := range e.candidates {
		if identity := getPackIdentity(c.Operation); identity != "" && !origins[identity] && !e.hasDeletion && !e.isRetired(identity) {
			c.restrictSlots(firstSlot, math.MaxUint64)
		}
	}
}
