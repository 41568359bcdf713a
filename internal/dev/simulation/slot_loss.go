package simulation

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// damagedName is the repository whose slots the store loses. The model, which assumes one history, does not follow it.
const damagedName reponame.Name = "team/damaged"

// slotLosses lists the damage to the log of damagedName. Each returns the actors whose acknowledged pushes nothing can restore.
var slotLosses = []struct {
	name   string
	inject func(b *bucket, random *rand.Rand, head uint64) (lostActors []string)
}{
	{"gap", (*bucket).loseInnerSlots},
	{"gap and upload", (*bucket).loseSlotAndUpload},
	{"newest slots", (*bucket).loseNewestSlots},
}

// loseInnerSlots deletes or damages up to 3 slots before head.
func (b *bucket) loseInnerSlots(random *rand.Rand, head uint64) []string {
	firstSlot, isDamaged := 2+random.Uint64N(head-2), random.IntN(3) == 0
	for slot, endSlot := firstSlot, min(head, firstSlot+1+random.Uint64N(3)); slot < endSlot; slot++ {
		if b.loseKeys(keys.GetSlotKey(damagedName, slot)); isDamaged {
			b.damageSlot(slot)
		}
	}
	if random.IntN(2) == 0 {
		b.loseCopies()
	}
	return nil
}

func (b *bucket) damageSlot(slot uint64) {
	_ = b.Put(context.Background(), keys.GetSlotKey(damagedName, slot), objstore.NewBody([]byte("damaged"))) // It cannot fail.
}

// loseMerges deletes each slot from firstSlot on that merged packs, and the upload of the merge.
func (b *bucket) loseMerges(firstSlot uint64) (isLost bool) {
	for slot, head := firstSlot, b.findHead(); slot < head; slot++ {
		for _, decision := range b.readDecisions(slot) {
			if decision.Operation.Replace != nil {
				b.loseKeys(keys.GetSlotKey(damagedName, slot), b.chain.uploads[decision.ID].key)
				b.loseCopies()
				isLost = true
			}
		}
	}
	return isLost
}

func (b *bucket) findHead() uint64 {
	slot, _ := keys.ParseSlotKey(b.listKeys(keys.GetSlotsPrefix(damagedName))[0])
	return slot
}

// loseSlotAndUpload deletes a push without a pack, on which no later operation depends, and its slot.
func (b *bucket) loseSlotAndUpload(_ *rand.Rand, head uint64) []string {
	for slot := uint64(2); slot < head; slot++ {
		for _, decision := range b.readDecisions(slot) {
			if decision.Verdict.IsAccepted() && decision.Operation.Push != nil && decision.Operation.Pack == nil {
				b.loseKeys(keys.GetSlotKey(damagedName, slot), b.chain.uploads[decision.ID].key)
				b.loseCopies()
				return []string{decision.Operation.Actor}
			}
		}
	}
	return nil
}

// loseNewestSlots deletes up to 3 slots through head, as a crash of a store that does not sync its disks does.
func (b *bucket) loseNewestSlots(random *rand.Rand, head uint64) []string {
	return b.loseSlotsFrom(max(2, head-random.Uint64N(3)), head)
}

func (b *bucket) loseSlotsFrom(firstSlot, head uint64) (lostActors []string) {
	for slot := firstSlot; slot <= head; slot++ {
		for _, decision := range b.readDecisions(slot) {
			lostActors = append(lostActors, decision.Operation.Actor)
		}
		b.loseKeys(keys.GetSlotKey(damagedName, slot))
	}
	b.loseCopies()
	b.lostHead, b.detachedSlotCount = head, 0
	return lostActors
}

// isDetached reports whether only slots after lostHead have accepted the push of actor, and no cold reader can reach them.
func (b *bucket) isDetached(actor string) bool {
	return b.lostHead > 0 && !slices.ContainsFunc(b.chain.acceptedSlots[actor], func(slot uint64) bool { return slot <= b.lostHead }) &&
		b.isLostHeadUncovered()
}

// isLostHeadUncovered reports whether the bucket has neither lostHead nor a checkpoint.
func (b *bucket) isLostHeadUncovered() bool {
	return !slices.ContainsFunc(b.listKeys(keys.GetPrefix(keys.LogRoot, damagedName)), func(key string) bool {
		return !isSlotKey(key) || key == keys.GetSlotKey(damagedName, b.lostHead)
	})
}

// loseCopies deletes the checkpoints, and all else that is derived from the slots.
func (b *bucket) loseCopies() {
	for _, root := range []string{keys.LogRoot, keys.DerivedRoot, keys.HintsRoot} {
		b.loseKeys(slices.DeleteFunc(b.listKeys(keys.GetPrefix(root, damagedName)), isSlotKey)...)
	}
}

// The requests of a memory store do not fail, so these methods ignore their errors.

func (b *bucket) loseKeys(storeKeys ...string) {
	b.model.addEvent("the store loses %v", storeKeys)
	_ = b.Delete(context.Background(), storeKeys...)
}

func (b *bucket) listKeys(prefix string) (storeKeys []string) {
	page, _ := b.List(context.Background(), objstore.ListQuery{Prefix: prefix})
	for _, info := range page.Objects {
		storeKeys = append(storeKeys, info.Key)
	}
	return storeKeys
}

func (b *bucket) readDecisions(slot uint64) repostate.DecisionList {
	frame, _ := b.Get(context.Background(), keys.GetSlotKey(damagedName, slot), objstore.Range{})
	record, _ := repostate.DecodeRecord(frame, slot)
	return record.Decisions
}
