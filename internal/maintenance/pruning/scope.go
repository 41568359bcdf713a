package pruning

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/buildqueue"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// maxPendingRootCount bounds the IDs that wait for their lookup. The lists of consecutive packs have most IDs in common.
const maxPendingRootCount = 1 << 20

// scope divides the live packs of state, each group oldest first.
type scope struct {
	state *repostate.State
	// isPartial means that the pruning may leave unreachable objects. Otherwise it surveys every pack.
	isPartial bool
	// surveyed holds the packs whose objects the pruning compares with the reachable ones.
	surveyed []*repostate.Pack
	// recent holds the packs whose objects were all pushed within the retention period, or that became live after the first batch was planned.
	// They stay whole, and so does all that they refer to, so the pruning reads only their reference lists.
	recent []*repostate.Pack
}

func newWholeScope(state *repostate.State) scope { return scope{state: state, surveyed: state.Packs} }

// chooseScope surveys every pack in an exhaustive run, or if the packs that became live within the retention period fit one segment.
// The recent ones alone would not show a busy repository, whose repacks may mix each of them with an old segment.
func (p *Pruner) chooseScope(ctx context.Context, state *repostate.State) (scope, error) {
	whole, own := newWholeScope(state), job.ListMergeablePacks(state)
	if p.Policy.Exhaustive || p.Policy.Retention == 0 || buildqueue.MeasurePacks(own).IsWithin(p.queues.MaxSize) {
		return whole, nil
	}
	if p.basis.surveyed != nil {
		return p.basis.narrowScope(state), nil
	}
	recentSlot, err := p.findFirstSlotAfter(ctx, p.Clock.ReadTime().Add(-p.Policy.Retention), own)
	added, _ := job.SplitPacks(own, func(pack *repostate.Pack) bool { return pack.Slot >= recentSlot })
	if err != nil || buildqueue.MeasurePacks(added).IsWithin(p.queues.MaxSize) {
		return whole, err
	}
	recent, _ := job.SplitPacks(added, func(pack *repostate.Pack) bool { return pack.GetFirstSlot() >= recentSlot })
	_, surveyed := job.SplitPacks(state.Packs, job.NewPackMatcher(recent))
	return scope{state: state, isPartial: true, surveyed: surveyed, recent: recent}, nil
}

// findFirstSlotAfter bisects the slots and first slots of packs for the first one that was written after cutoff. It returns math.MaxUint64 if none was.
// A wrong clock changes only which packs a pruning takes, and never which objects it retains.
func (p *Pruner) findFirstSlotAfter(ctx context.Context, cutoff time.Time, packs []*repostate.Pack) (uint64, error) {
	var slots []uint64
	for _, pack := range packs {
		slots = append(slots, pack.Slot, cmp.Or(pack.GetFirstSlot(), pack.Slot))
	}
	slices.Sort(slots)
	firstSlot := uint64(math.MaxUint64)
	for slots = slices.Compact(slots); len(slots) > 0; {
		middle := len(slots) / 2
		times, err := p.ReadRetentionStarts(ctx, slots[middle:middle+1])
		if err != nil {
			return 0, err
		}
		if times[0].After(cutoff) {
			firstSlot, slots = slots[middle], slots[:middle]
		} else {
			slots = slots[middle+1:]
		}
	}
	return firstSlot, nil
}

// selectRoots returns those of values, and of the references of referrers, that the surveyed packs of s hold.
func (p *Pruner) selectRoots(ctx context.Context, s scope, values []object.ID, referrers []*repostate.Pack) (roots []object.ID, _ error) {
	objects, pending := p.openPacks(s.state, s.surveyed...), slices.Clip(values)
	lookUpPending := func() error {
		_, unknown := object.SplitSortedIDs(object.SortIDs(pending), roots)
		present, err := selectPresent(ctx, objects, unknown)
		roots, pending = object.SortIDs(append(roots, present...)), nil
		return err
	}
	permit := make(chan struct{}, 1) // It is held during reads, so a wait for a mutex would stop virtual time.
	err := p.visitReferences(ctx, s.state, referrers, func(_ *repostate.Pack, ids []object.ID) error {
		permit <- struct{}{}
		defer func() { <-permit }()
		if pending = append(pending, ids...); len(pending) > maxPendingRootCount {
			return lookUpPending()
		}
		return nil
	})
	if err == nil {
		err = lookUpPending()
	}
	return roots, err
}

// selectPresent returns those of ids that objects has, in their order.
func selectPresent(ctx context.Context, objects *odb.View, ids []object.ID) (present []object.ID, _ error) {
	for batch := range slices.Chunk(ids, maxPendingRootCount) {
		infos, err := objects.Lookup(ctx, batch)
		if err != nil {
			return nil, err
		}
		for index, info := range infos {
			if !info.IsAbsent() {
				present = append(present, batch[index])
			}
		}
	}
	return present, nil
}

// walkScope calls walk, possibly again, with a state whose packs hold all that the surveyed objects refer to. A lookup may read the index
// of every pack, so that state first omits the merged packs and uploads that are newer than the content of every surveyed one.
func (p *Pruner) walkScope(ctx context.Context, s scope, walk func(*repostate.State, *odb.View) error) error {
	var lastSequence uint64
	for _, pack := range s.surveyed {
		if !odb.IsOptimized(pack) {
			lastSequence = max(lastSequence, cmp.Or(pack.Contents.Last, pack.AddedAt))
		}
	}
	isRecent := job.NewPackMatcher(s.recent)
	omitted, searched := job.SplitPacks(s.state.Packs, func(pack *repostate.Pack) bool {
		return isRecent(pack) && !odb.IsOptimized(pack) && cmp.Or(pack.Contents.First, pack.AddedAt) > lastSequence
	})
	walkPacks := func(packs []*repostate.Pack) error {
		state := withPacks(s.state, packs)
		lease, err := reserveSurveyMemory(ctx, state)
		if err != nil {
			return err
		}
		defer lease.Release()
		objects := p.Repository.OpenObjects(state)
		return objects.Retry(ctx, func() error { return walk(state, objects) })
	}
	if err := walkPacks(searched); len(omitted) == 0 || !errors.Is(err, odb.ErrNotFound) {
		return err
	}
	return walkPacks(s.state.Packs)
}
