package pruning

import (
	"context"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/veltrane/packlog/internal/maintenance/buildqueue"
	"github.com/veltrane/packlog/internal/maintenance/inventory"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// CheckUnmergedPacks reads the content of the inherited packs and of redundant segments, which no merge does.
// That is costly, so it needs
// an exhaustive run without retention, and a second pack that may replace a damaged one.
func (p *Pruner) CheckUnmergedPacks(ctx context.Context, state *repostate.State) error {
	state, _ = p.omitUnreadablePacks(state)
	checked, own := job.SplitPacks(state.Packs, state.IsInherited)
	if !p.Policy.Exhaustive || p.Policy.Retention > 0 || len(state.Packs) < 2 {
		return nil
	}
	if !buildqueue.MeasurePacks(own).IsWithin(p.queues.MaxSize) {
		redundant, err := job.MapConcurrently(ctx, inventory.IndexReadConcurrency, own, func(ctx context.Context, pack *repostate.Pack) ([]*repostate.Pack, error) {
			if isRedundant, err := p.mayBeRedundant(ctx, state, pack); !isRedundant {
				return nil, err
			}
			return []*repostate.Pack{pack}, nil
		})
		if checked = append(checked, slices.Concat(redundant...)...); err != nil {
			return job.IgnoreSuperseded(job.ClassifyReadError(ctx, p.Repository, state, state.Packs, err))
		}
	}
	for _, pack := range checked {
		if err := job.CheckPackContent(ctx, p.Repository.OpenObjects(state), pack); err != nil {
			return job.IgnoreSuperseded(job.ClassifyReadError(ctx, p.Repository, state, checked, err))
		}
	}
	return nil
}

// mayBeRedundant reports whether the other packs of state hold a sample of the objects of pack. Otherwise they could not replace it.
func (p *Pruner) mayBeRedundant(ctx context.Context, state *repostate.State, pack *repostate.Pack) (bool, error) {
	const sampleCount = 4
	alone, others := *state, *state
	alone.Packs, others.Packs = job.SplitPacks(state.Packs, job.NewPackMatcher([]*repostate.Pack{pack}))
	positions := roaring.New()
	for position := uint32(0); position < pack.ObjectCount; position += pack.ObjectCount/sampleCount + 1 {
		positions.Add(position)
	}
	ids, err := p.Repository.OpenObjects(&alone).GetReader().ListIDs(ctx, positions)
	if err != nil {
		return false, err
	}
	infos, err := p.Repository.OpenObjects(&others).Lookup(ctx, ids)
	return err == nil && !slices.ContainsFunc(infos, odb.Info.IsAbsent), err
}

// checkStoredPack reads pack from the store, because the shared cache may hold an intact copy of a damaged pack.
func (p *Pruner) checkStoredPack(ctx context.Context, state *repostate.State, pack *repostate.Pack) error {
	if slices.Contains(p.intactKeys, pack.Key) {
		return nil
	}
	cache, err := odb.NewCache(p.Store, odb.CacheOptions{MemoryBytes: 1}) // A reader pins the blocks that it needs.
	if err != nil {
		return err
	}
	defer cache.Close()
	if err = job.CheckPackContent(ctx, cache.OpenView(state, nil), pack); err == nil && odb.IsBlobSegment(pack) {
		p.intactKeys = append(p.intactKeys, pack.Key)
	}
	return err
}

// omitUnreadablePacks returns a copy of state without the uncondemned packs that the run could not read, and those packs.
func (p *Pruner) omitUnreadablePacks(state *repostate.State) (_ *repostate.State, unreadable []*repostate.Pack) {
	readable := *state
	unreadable, readable.Packs = job.SplitPacks(state.Packs, func(pack *repostate.Pack) bool {
		return !pack.Condemned && slices.Contains(p.unreadableKeys, pack.Key)
	})
	return &readable, unreadable
}
