package repository

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/odb/uploadindex"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// maxRangePushCount is the number of uploads above which the merged packs, in which a branch is one range, cost fewer reads.
	maxRangePushCount = 64
	// maxRangeHaveCount covers the first rounds of a negotiation, in which git sends its newest commits.
	maxRangeHaveCount = 256
	// minRangeMemory covers rangeContentCacheBytes, and the blocks of other packs that hold the client's trees.
	minRangeMemory         = 4 << 20
	rangeContentCacheBytes = 2 << 20
)

// PushRange is the recent pushes that probably lead from a client's commits to those that it wants. The index
// knows only the keys of commits and the old values of refs, so a walk of the commits must confirm it.
type PushRange struct {
	// Haves holds those of the client's commits that may reach a commit of the range, or be its base. The others are older.
	Haves []object.ID
	// pushes holds the uploads of the range, those of each ref oldest first: an object is a delta
	// in the push that added it, and whole in a later one that it completed.
	pushes []*repostate.Pack
	// bases holds the uploads of the commits on which those build, and ancestors as many earlier ones as a walk will read.
	bases, ancestors []*repostate.Pack
}

// MayHold reports whether the key of id is in an upload of the range.
func (p *PushRange) MayHold(id object.ID) bool {
	return slices.ContainsFunc(p.pushes, func(upload *repostate.Pack) bool { return odb.MatchesFilter(upload, id) })
}

// EstimateReadMemory returns what a request should reserve to read the range through OpenPushObjects.
func (p *PushRange) EstimateReadMemory() int64 {
	estimate := int64(minRangeMemory)
	for _, upload := range slices.Concat(p.pushes, p.bases, p.ancestors) {
		estimate += readMemoryPerByte * upload.Size
	}
	return estimate
}

// MayBeRecentPushes reports whether FindPushRange may find wants on a later state than state. The default
// branch is no such range: each of its merges adds the pushes of another branch.
func (r *Repository) MayBeRecentPushes(state *repostate.State, wants []object.ID) bool {
	return len(wants) > 0 && len(wants) < MinAwaitedPackCount && !slices.ContainsFunc(wants, state.WasHead) && r.getBusyUploads(state) != nil
}

// MayBeOldBranches reports whether wants are a few objects, none a value of the default branch or in an indexed upload.
func (r *Repository) MayBeOldBranches(state *repostate.State, wants []object.ID) bool {
	uploads := r.Log.RecentPushes.GetUploads(state)
	return len(wants) < MinAwaitedPackCount &&
		!slices.ContainsFunc(wants, func(id object.ID) bool {
			return state.WasHead(id) || uploads.FindMatches(storedpack.GetKey(&id)).Count > 0
		})
}

// FindPushRange returns nil unless the repository is busy, and its index has the pushes from haves to each of wants. It does no I/O.
func (r *Repository) FindPushRange(state *repostate.State, wants, haves []object.ID) *PushRange {
	if len(haves) == 0 || len(haves) > maxRangeHaveCount || !r.MayBeRecentPushes(state, wants) {
		return nil
	}
	search := rangeSearch{uploads: r.Log.RecentPushes.GetUploads(state), isHave: map[uint32]bool{}, isBase: map[uint32]bool{}}
	for index := range haves {
		search.isHave[storedpack.GetKey(&haves[index])] = true
	}
	for index := range wants {
		if !search.addPushes(storedpack.GetKey(&wants[index])) {
			return nil
		}
	}
	for _, have := range haves {
		key := storedpack.GetKey(&have)
		if search.isBase[key] || search.uploads.FindMatches(key).Count > 0 || state.WasHead(have) {
			search.Haves = append(search.Haves, have)
		}
	}
	if len(search.Haves) == 0 {
		return nil
	}
	return &search.PushRange
}

type rangeSearch struct {
	PushRange
	uploads *uploadindex.View
	// isHave and isBase are sets of keys. isBase holds the haves at which the pushes of a ref start.
	isHave, isBase map[uint32]bool
}

// addPushes follows the old values of one ref from the commit with key to a have, or to the creation of that ref.
func (s *rangeSearch) addPushes(key uint32) (isComplete bool) {
	firstIndex := len(s.pushes)
	for key != 0 && !s.isHave[key] {
		upload, oldKey := s.uploads.FindPush(key)
		if upload == nil || len(s.pushes) == maxRangePushCount {
			return false
		}
		s.pushes, key = append(s.pushes, upload), oldKey
	}
	slices.Reverse(s.pushes[firstIndex:])
	s.isBase[key] = true
	// Without generation numbers, a walk reads one of the client's commits for each that it selects.
	if earlier := s.uploads.ListRefUploads(key, len(s.pushes)-firstIndex); len(earlier) > 0 {
		s.bases, s.ancestors = append(s.bases, earlier[0]), append(s.ancestors, earlier[1:]...)
	}
	return true
}

// OpenPushObjects returns the objects of state for a fetch of pushes, a result of FindPushRange for that state. It starts to
// load the uploads of the range in one round, which hold the client's versions too. Unless needsBlobs, it omits their middles.
func (r *Repository) OpenPushObjects(ctx context.Context, state *repostate.State, pushes *PushRange, needsBlobs bool) *odb.View {
	objects := r.openPreferring(state, slices.Concat(pushes.pushes, pushes.bases, pushes.ancestors, r.listHeadPacks(state)))
	objects.LimitUnchargedCache(rangeContentCacheBytes)
	objects.ReadAheadUploads(ctx, pushes.pushes, slices.Concat(pushes.bases, pushes.ancestors), needsBlobs)
	return objects
}
