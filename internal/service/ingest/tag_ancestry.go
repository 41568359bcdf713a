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

// tagsPerWalk is the number of bits in a mask of markPushedAncestors.
const tagsPerWalk = 64

// markForcedTags sets the Ancestry of the movedTags that are no fast-forwards.
// It never sets FastForward, which the log would accept for a tag that has become protected.
func (p *ancestryProver) markForcedTags(ctx context.Context) error {
	if len(p.movedTags) == 0 {
		return nil
	}
	_, err := revwalk.RunWithinBudget(ctx, func(byteCount int64) error { return p.reserveMemory(ctx, byteCount) }, func(ctx context.Context) (_ struct{}, err error) {
		walker := revwalk.NewWalker(p.getObjects())
		for group := range slices.Chunk(p.movedTags, tagsPerWalk) {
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
	masks, boundary := p.markPushedAncestors(updates)
	oldIDs, commits := make([]object.ID, len(updates)), slices.Clone(boundary)
	for index, update := range updates {
		oldIDs[index] = update.Old
	}
	infos, err := p.getObjects().Lookup(ctx, oldIDs)
	if err != nil {
		return err
	}
	for index, info := range infos {
		if info.Type == object.TypeCommit {
			commits = append(commits, oldIDs[index])
		}
	}
	if err := walker.PreloadCommits(ctx, commits); err != nil {
		return err
	}
	for index, update := range updates {
		isUnreached := func(id object.ID) bool { return masks[id]&(1<<index) == 0 }
		isAncestor := !isUnreached(update.Old)
		if !isAncestor && infos[index].Type == object.TypeCommit {
			if isAncestor, err = walker.IsAncestor(ctx, update.Old, slices.DeleteFunc(slices.Clone(boundary), isUnreached)...); err != nil {
				return err
			}
		}
		if !isAncestor {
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
