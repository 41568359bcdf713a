package webhook

import (
	"cmp"
	"context"
	"iter"
	"math/rand/v2"
	"slices"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/parallel"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// slotRange is the slots first through last.
type slotRange struct{ first, last uint64 }

// receipts is the set of the slots of one repository that need no further delivery. Each range is one empty
// object, so any number of instances add to the set without a conflict. The range from slot 1 is the delivery cursor.
type receipts struct {
	name   reponame.Name
	stream keys.ReceiptStream
	ranges []slotRange
	// storedKeys holds, sorted, the keys that are known to exist.
	storedKeys []string
}

// loadReceipts omits the slots of a receipt that the store has lost. Later slots may have their numbers.
func loadReceipts(ctx context.Context, store objstore.Store, repo *repository.Repository, stream keys.ReceiptStream) (*receipts, error) {
	loaded := &receipts{name: repo.Name, stream: stream}
	var stored []storedReceipt
	for info, err := range objstore.ListAll(ctx, store, objstore.ListQuery{Prefix: stream.GetPrefix(repo.Name)}) {
		if err != nil {
			return nil, err
		}
		if first, last, ok := keys.ParseReceiptKey(info.Key); ok && info.Key == stream.GetKey(repo.Name, first, last) {
			stored, loaded.storedKeys = append(stored, storedReceipt{slotRange{first, last}, info.ModifiedAt}), append(loaded.storedKeys, info.Key)
		}
	}
	var err error
	if loaded.ranges, err = omitLostSlots(ctx, store, repo, stored); err != nil {
		return nil, err
	}
	if !slices.EqualFunc(loaded.ranges, stored, func(valid slotRange, receipt storedReceipt) bool { return valid == receipt.slotRange }) {
		err = loaded.storeRanges(ctx, store) // The key of an outdated receipt may be needed again, with a later time.
	}
	return loaded, err
}

func (r *receipts) addRange(first, last uint64) { r.ranges = append(r.ranges, slotRange{first, last}) }

// joinRanges sorts the ranges, and joins those that overlap or are adjacent.
func (r *receipts) joinRanges() {
	slices.SortFunc(r.ranges, func(left, right slotRange) int { return cmp.Compare(left.first, right.first) })
	var joined []slotRange
	for _, next := range r.ranges {
		if last := len(joined) - 1; last >= 0 && next.first <= joined[last].last+1 {
			joined[last].last = max(joined[last].last, next.last)
		} else {
			joined = append(joined, next)
		}
	}
	r.ranges = joined
}

// listMissingBatches yields the slots through head that the set lacks now, newest first, in batches that grow to maxSize.
func (r *receipts) listMissingBatches(head uint64, maxSize int) iter.Seq[[]uint64] {
	r.joinRanges()
	ranges := slices.Concat([]slotRange{{}}, r.ranges)
	return func(yield func([]uint64) bool) {
		batch, slot := make([]uint64, 0, 8), head
		for _, present := range slices.Backward(ranges) {
			for ; slot > present.last; slot-- {
				if batch = append(batch, slot); len(batch) < cap(batch) {
					continue
				}
				if !yield(batch) {
					return
				}
				batch = make([]uint64, 0, min(4*len(batch), maxSize))
			}
			slot = min(slot, max(present.first, 1)-1)
		}
		if len(batch) > 0 {
			yield(batch)
		}
	}
}

// sampleMissingSlots returns up to count random slots before endSlot that the set lacks, newest first.
func (r *receipts) sampleMissingSlots(endSlot uint64, count int) (sample []uint64) {
	seenCount := 0
	for batch := range r.listMissingBatches(endSlot-1, maxBatchSize) {
		for _, slot := range batch {
			if seenCount++; len(sample) < count {
				sample = append(sample, slot)
			} else if index := rand.N(seenCount); index < count {
				sample[index] = slot
			}
		}
	}
	slices.Sort(sample)
	slices.Reverse(sample)
	return sample
}

// storeRanges deletes a receipt only after it has stored the current ones, so the stored set loses no delivered slot.
func (r *receipts) storeRanges(ctx context.Context, store objstore.Store) error {
	r.joinRanges()
	var currentKeys []string
	for _, present := range r.ranges {
		currentKeys = append(currentKeys, r.stream.GetKey(r.name, present.first, present.last))
	}
	putReceipt := func(ctx context.Context, key string) error { return store.Put(ctx, key, objstore.NewBody(nil)) }
	if err := parallel.ForEach(ctx, parallel.NewPool(16), subtractSorted(currentKeys, r.storedKeys), putReceipt); err != nil {
		return err
	}
	for batch := range slices.Chunk(subtractSorted(r.storedKeys, currentKeys), objstore.MaxPageKeys) {
		if err := store.Delete(ctx, batch...); err != nil {
			return err
		}
	}
	r.storedKeys = currentKeys
	return nil
}

func subtractSorted(elements, removed []string) []string {
	return slices.DeleteFunc(slices.Clone(elements), func(element string) bool {
		_, isRemoved := slices.BinarySearch(removed, element)
		return isRemoved
	})
}
