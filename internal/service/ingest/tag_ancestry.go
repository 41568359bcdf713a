package ingest

import (
	"context"
	"errors"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/repository/revwalk"
)

// markForcedTags sets the Ancestry of the movedTags that are no fast-forwards.
// It never sets FastForward, which the log would accept for a tag that has become protected.
func (p *ancestryProver) markForcedTags(ctx context.Context) error {
	if len(p.movedTags) == 0 {
		return nil
	}
	_, err := revwalk.RunWithinBudget(ctx, func(byteCount int64) error { return p.reserveMemory(ctx, byteCount) }, func(ctx context.Context) (_ struct{}, err error) {
		walker := revwalk.NewWalker(p.getObjects())
		for group := range slices.Chunk(p.movedTags, revwalk.MaxAncestorQueryCount) {
			if err = p.markForcedTagGroup(ctx, walker, group); err != nil {
				break
			}
		}
		return struct{}{}, err
	})
	if errors.Is(err, admission.ErrTooLarge) { // The push is valid without the marks.
		return nil
	}
	return err
}

func (p *ancestryProver) markForcedTagGroup(ctx context.Context, walker *revwalk.Walker, updates []*repostate.RefUpdate) error {
	oldIDs := make([]object.ID, len(updates))
	for index, update := range updates {
		oldIDs[index] = update.Old
	}
	infos, err := p.getObjects().Lookup(ctx, oldIDs)
	if err != nil {
		return err
	}
	var candidates []*repostate.RefUpdate
	var oldCommits []object.ID
	for index, update := range updates {
		if infos[index].Type == object.TypeCommit {
			candidates, oldCommits = append(candidates, update), append(oldCommits, update.Old)
		} else {
			update.Ancestry = repostate.Forced
		}
	}
	masks, boundary := p.markPushedAncestors(candidates)
	var provenMask uint64
	for index, id := range oldCommits {
		provenMask |= masks[id] & (1 << index)
	}
	descendants := map[object.ID]uint64{}
	for _, id := range boundary {
		descendants[id] = masks[id] &^ provenMask
	}
	if err := walker.PreloadCommits(ctx, slices.Concat(boundary, oldCommits)); err != nil {
		return err
	}
	foundMask, err := walker.FindAncestors(ctx, oldCommits, descendants)
	if err != nil {
		return err
	}
	for index, update := range candidates {
		if (provenMask|foundMask)&(1<<index) == 0 {
			update.Ancestry = repostate.Forced
		}
	}
	return ctx.Err()
}

// markPushedAncestors sets bit i in the mask of each commit that updates[i].New reaches through pushed commits. boundary holds those that are not pushed.
func (p *ancestryProver) markPushedAncestors(updates []*repostate.RefUpdate) (masks map[object.ID]uint64, boundary []object.ID) {
	masks, childCounts := map[object.ID]uint64{}, map[object.ID]int32{}
	var queue []object.ID
	addMask := func(id object.ID, mask uint64) {
		if _, isQueued := masks[id]; !isQueued {
			queue = append(queue, id)
		}
		masks[id] |= mask
	}
	for index, update := range updates {
		addMask(update.New, 1<<index)
	}
	for index := 0; index < len(queue); { // The queue grows.
		for _, parent := range p.parents[queue[index]] {
			childCounts[parent]++
			addMask(parent, 0)
		}
		index++
	}
	// A commit is queued again once all of its children have passed their masks to it.
	for queue = slices.DeleteFunc(queue, func(id object.ID) bool { return childCounts[id] > 0 }); len(queue) > 0; queue = queue[1:] {
		parents, isPushed := p.parents[queue[0]]
		if !isPushed {
			boundary = append(boundary, queue[0])
		}
		for _, parent := range parents {
			masks[parent] |= masks[queue[0]]
			if childCounts[parent]--; childCounts[parent] == 0 {
				queue = append(queue, parent)
			}
		}
	}
	return masks, boundary
}
