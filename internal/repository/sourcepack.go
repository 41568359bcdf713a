package repository

import (
	"cmp"
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// minUnoptimizedObjects is the number of inherited objects without a commit graph
// from which walking them costs more than reading the source's log.
const minUnoptimizedObjects = 4096

// OpenObjectsWithSourcePack is OpenObjects for a fork that was made before its source's repack. It
// adds the output of that repack, for its graph, bitmaps and layout, and returns nil if there is none.
//
// That pack may hold objects that the fork must not serve, so the result is only for what is
// reachable from objects that OpenObjects has. If the pack is deleted, the result continues
// with the fork's own packs. See journal/rename-and-fork.md.
func (r *Repository) OpenObjectsWithSourcePack(ctx context.Context, state *repostate.State) *odb.View {
	// After a rename, OriginSlot is a slot of the former name's log, and no longer identifies the source.
	if state.RenamedFrom != "" || !inheritsUnoptimizedPack(state) {
		return nil
	}
	source, err := r.openOther(state.ForkedFrom).Log.ReadState(ctx, repolog.Bounded)
	if err != nil || !source.Exists() || source.CreatedSlot > state.OriginSlot { // The name may have been reused.
		return nil
	}
	optimized := slices.DeleteFunc(slices.Clone(source.Packs), func(pack *repostate.Pack) bool {
		return !odb.IsOptimized(pack) || pack.Condemned || slices.ContainsFunc(state.Packs, func(own *repostate.Pack) bool { return own.Key == pack.Key })
	})
	if len(optimized) == 0 {
		return nil
	}
	combined := &repostate.State{Metadata: repostate.Metadata{Settings: state.Settings, Packs: append(optimized, state.Packs...)}}
	return r.objects.OpenView(combined, r.newRefreshFunc(state))
}

// inheritsUnoptimizedPack reports whether the largest pack of a fork is inherited, large and not optimized.
func inheritsUnoptimizedPack(state *repostate.State) bool {
	if state.ForkedFrom == "" || len(state.Packs) == 0 {
		return false
	}
	largest := slices.MaxFunc(state.Packs, func(a, b *repostate.Pack) int { return cmp.Compare(a.ObjectCount, b.ObjectCount) })
	return state.IsInherited(largest) && !odb.IsOptimized(largest) && largest.ObjectCount >= minUnoptimizedObjects
}
