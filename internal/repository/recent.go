package repository

import (
	"context"
	"io"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/odb/uploadindex"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// maxBaseAge is well below the default grace period, so a replaced base is still stored.
	maxBaseAge = 10 * time.Minute
	// minBusyPushCount is the number of recent pushes from which uploads do not stay cached after a push.
	minBusyPushCount = 4096
	// maxRefUploadCount is the number of the last pushes to a ref in which a push to it looks first.
	maxRefUploadCount = 32
)

// basePack is the optimized pack whose index the pushes of this process have loaded.
type basePack struct {
	pack *repostate.Pack
	// slot is a slot after which pack was live and not condemned, and liveAt is when that was seen.
	slot   uint64
	liveAt time.Time
}

// OpenHeadObjects is OpenObjects for a request that reads trees and blobs near the default branch's tip.
// The packs that it searches first have no bitmaps and no generation numbers.
func (r *Repository) OpenHeadObjects(state *repostate.State) *odb.View {
	if !HasTreeCache(state) {
		return r.OpenObjects(state)
	}
	return r.openPreferring(state, r.listHeadPacks(state))
}

func (r *Repository) openPreferring(state *repostate.State, preferred []*repostate.Pack) *odb.View {
	objects := r.objects.OpenPreferringView(state, r.newRefreshFunc(state), packlist.Preference{Packs: preferred, Uploads: r.getBusyUploads(state)})
	if inherited, name, report := state.HeadHistory.InheritedCache, r.Name, r.onUnreadableInheritedPack; len(inherited) > 0 && report != nil {
		objects.OnUnreadablePreferredPack = func(key string) {
			if repostate.NewKeySet(inherited)[key] {
				report(name, key)
			}
		}
	}
	return objects
}

// getBusyUploads returns the index of recent uploads, or nil for a quiet repository. Its few packs are
// rarely replaced, so they stay cached, and one read of a merged pack replaces many of uploads.
func (r *Repository) getBusyUploads(state *repostate.State) *uploadindex.View {
	if uploads := r.Log.RecentPushes.GetUploads(state); uploads.IsWarm() || len(state.Packs) > packlist.MaxQuietPackCount {
		return uploads
	}
	return nil
}

// HasTreeCache reports whether OpenHeadObjects differs from OpenObjects for state.
func HasTreeCache(state *repostate.State) bool {
	return len(state.HeadHistory.InheritedCache) > 0 || len(state.ListUsableLayerPacks()) > 0
}

// listHeadPacks returns the packs that hold the default branch's tree: its last uploads, and its tree cache or else the optimized pack.
func (r *Repository) listHeadPacks(state *repostate.State) []*repostate.Pack {
	if packs := state.ListTreeCachePacks(); packs != nil {
		return packs
	}
	if base := r.findBase(state); base != nil {
		return append([]*repostate.Pack{base}, slices.DeleteFunc(state.ListHeadUploads(), func(upload *repostate.Pack) bool {
			return upload.AddedAt <= base.Contents.Last
		})...)
	}
	return nil
}

// listRefPacks returns the small packs of the last pushes to the ref of update, which may have been replaced.
// If this instance has not seen the last one, merged holds the larger live packs that have its objects.
func (r *Repository) listRefPacks(state *repostate.State, update repostate.RefUpdate) (uploads, merged []*repostate.Pack) {
	if update.Old.IsZero() {
		return nil, nil
	}
	if uploads = r.Log.RecentPushes.GetUploads(state).ListRefUploads(storedpack.GetKey(&update.Old), maxRefUploadCount); len(uploads) > 0 {
		return uploads, nil
	}
	var ref repostate.Ref
	state.ReadRefs(func(refs repostate.RefView) { ref, _ = refs.Get(update.Name) })
	for _, pack := range state.ListTipPacks(ref) {
		switch {
		case pack.Condemned || odb.IsOptimized(pack):
		case !packlist.IsFiltered(pack):
			merged = append(merged, pack)
		default:
			uploads = append(uploads, pack)
		}
	}
	return uploads, merged
}

// SeedCache caches a pack that this process has just stored from source.
func (r *Repository) SeedCache(pack *repostate.Pack, source io.ReaderAt) {
	r.objects.Seed(pack, source)
}

// DiscardCachedPacks frees the memory that reads of packs have used.
func (r *Repository) DiscardCachedPacks(packs []*repostate.Pack) { r.objects.Discard(packs) }

// findBase returns the known base even if state no longer has it. Otherwise
// every instance would load the index of each repack's output at the same moment.
func (r *Repository) findBase(state *repostate.State) (base *repostate.Pack) {
	known := r.knownBase.Load()
	if known != nil && known.slot > state.Slot {
		return nil
	}
	if known != nil && known.slot >= state.ValidationFloor && time.Since(known.liveAt) < maxBaseAge &&
		!slices.ContainsFunc(state.Packs, func(pack *repostate.Pack) bool { return pack.Slot == known.pack.Slot && pack.Key == known.pack.Key }) {
		return known.pack
	}
	if index := slices.IndexFunc(state.Packs, odb.IsOptimized); index >= 0 && !state.Packs[index].Condemned {
		base = state.Packs[index]
		r.knownBase.Store(&basePack{pack: base, slot: state.Slot, liveAt: time.Now()})
	}
	return base
}

// prefetchTip starts the reads of a push on top of the default branch if a burst is under way, so that one will soon arrive.
func (r *Repository) prefetchTip(ctx context.Context, state *repostate.State) {
	if r.Tip.load.Load() != nil || !r.Log.Activity.HasBurst() {
		return
	}
	wasPrefetched := r.Tip.isPrefetched.Swap(true)
	if !wasPrefetched {
		r.Tip.readAheadForPush(ctx, r.OpenHeadObjects(state), state.GetHeadID())
	}
}
