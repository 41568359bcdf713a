package webhook

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/parallel"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// slotRange is the slots first through last.
type slotRange struct{ first, last uint64 }

// receipts is the set of the slots of one repository that need no further delivery. Each range is one empty
// object, so any number of instances add to the set without a conflict. The range from slot 1 is the delivery cursor.
type receipts struct {
	name   reponame.Name
	ranges []slotRange
	// storedKeys holds, sorted, the keys that are known to exist.
	storedKeys []string
}

func loadReceipts(ctx context.Context, store objstore.Store, name reponame.Name) (*receipts, error) {
	loaded := &receipts{name: name}
	for info, err := range objstore.ListAll(ctx, store, objstore.ListQuery{Prefix: keys.GetPrefix(keys.WebhooksRoot, name)}) {
		if err != nil {
			return nil, err
		}
		if first, last, ok := keys.ParseReceiptKey(info.Key); ok {
			loaded.addRange(first, last)
			loaded.storedKeys = append(loaded.storedKeys, info.Key)
		}
	}
	return loaded, nil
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

// storeRanges deletes a receipt only after it has stored a larger one, so the stored set never shrinks.
func (r *receipts) storeRanges(ctx context.Context, store objstore.Store) error {
	r.joinRanges()
	var currentKeys []string
	for _, present := range r.ranges {
		currentKeys = append(currentKeys, keys.GetReceiptKey(r.name, present.first, present.last))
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
