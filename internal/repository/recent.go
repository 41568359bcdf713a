package repository

import (
	"io"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// maxBaseAge is well below the default grace period, so a replaced base is still stored.
	maxBaseAge = 10 * time.Minute
	// minBusyPushCount is the number of recent pushes from which uploads do not stay cached after a push.
	minBusyPushCount = 4096
)

// basePack is the optimized pack whose index the pushes of this process have loaded.
type basePack struct {
	pack *repostate.Pack
	// slot is a slot after which pack was live and not condemned, and liveAt is when that was seen.
	slot   uint64
	liveAt time.Time
}

// recentPacks holds the packs in which a push most cheaply finds what it refers
// to. They may have been replaced, so a read may fail with odb.ErrPackMissing.
type recentPacks struct {
	*odb.Snapshot
	// hasBase reports that they include an optimized pack.
	hasBase bool
	uploads []*repostate.Pack
}

// openRecentPacks returns the small packs of the last pushes to refName and the
// base, or nil if that leaves only a live base. All their objects are in
// uncondemned live packs of state. See journal/sustained.md.
func (r *Repository) openRecentPacks(state *repostate.State, refName string) *recentPacks {
	uploads := slices.DeleteFunc(r.Log.ListRecentPacks(state, refName), func(pack *repostate.Pack) bool { return !odb.IsSmall(pack) })
	base, isReplaced := r.findBase(state)
	if len(uploads) == 0 && !isReplaced {
		return nil
	}
	packs := uploads
	if base != nil {
		packs = append(packs, base)
	}
	recentState := &repostate.State{Metadata: repostate.Metadata{Settings: state.Settings, Packs: packs}}
	return &recentPacks{Snapshot: r.objects.OpenSnapshot(recentState, nil), hasBase: base != nil, uploads: uploads}
}

// SeedCache caches a pack that this process has just stored from source.
func (r *Repository) SeedCache(pack *repostate.Pack, source io.ReaderAt) {
	r.objects.Seed(pack, source)
}

// DiscardCachedPacks frees the memory that reads of packs have used.
func (r *Repository) DiscardCachedPacks(packs []*repostate.Pack) { r.objects.Discard(packs) }

// findBase returns the known base even if state no longer has it. Otherwise
// every instance would load the index of each repack's output at the same moment.
func (r *Repository) findBase(state *repostate.State) (base *repostate.Pack, isReplaced bool) {
	known := r.knownBase.Load()
	if known != nil && known.slot > state.Slot {
		return nil, false
	}
	if known != nil && known.slot >= state.ValidationFloor && time.Since(known.liveAt) < maxBaseAge &&
		!slices.ContainsFunc(state.Packs, func(pack *repostate.Pack) bool { return pack.Slot == known.pack.Slot && pack.Key == known.pack.Key }) {
		return known.pack, true
	}
	if index := slices.IndexFunc(state.Packs, odb.IsOptimized); index >= 0 && !state.Packs[index].Condemned {
		base = state.Packs[index]
		r.knownBase.Store(&basePack{pack: base, slot: state.Slot, liveAt: time.Now()})
	}
	return base, false
}
