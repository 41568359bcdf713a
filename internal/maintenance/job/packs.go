package job

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb/attachment"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// SplitPacks returns the packs that match and those that do not, each in their order.
func SplitPacks(packs []*repostate.Pack, matches func(*repostate.Pack) bool) (matching, others []*repostate.Pack) {
	for _, pack := range packs {
		if matches(pack) {
			matching = append(matching, pack)
		} else {
			others = append(others, pack)
		}
	}
	return matching, others
}

// SumSizes returns the bytes of packs, with the entries that their pointers locate.
func SumSizes(packs []*repostate.Pack) int64 {
	var size int64
	for _, pack := range packs {
		size += attachment.GetContentSize(pack)
	}
	return size
}

// SumObjectCounts counts an object once for each pack that has it.
func SumObjectCounts(packs []*repostate.Pack) int {
	count := 0
	for _, pack := range packs {
		count += int(pack.ObjectCount)
	}
	return count
}

// ListKeys returns the keys of packs, in their order.
func ListKeys(packs []*repostate.Pack) []string {
	storeKeys := make([]string, len(packs))
	for index, pack := range packs {
		storeKeys[index] = pack.Key
	}
	return storeKeys
}

// NewPackMatcher returns a predicate that is true of a pack whose key is that of one of packs.
func NewPackMatcher(packs []*repostate.Pack) func(*repostate.Pack) bool {
	storeKeys := repostate.NewKeySet(packs)
	return func(pack *repostate.Pack) bool { return storeKeys[pack.Key] }
}

// CompareAges orders packs from the oldest to the newest.
func CompareAges(left, right *repostate.Pack) int { return cmp.Compare(left.AddedAt, right.AddedAt) }

// IsUpload reports whether pack is stored under uploads/.
func IsUpload(pack *repostate.Pack) bool { return strings.HasPrefix(pack.Key, keys.UploadsRoot) }

// IsCondemned is a predicate for SplitPacks.
func IsCondemned(pack *repostate.Pack) bool { return pack.Condemned }

// ListTips returns the values of the refs, the default branch first.
func ListTips(ctx context.Context, repo *repository.Repository, state *repostate.State) ([]object.ID, error) {
	refs, err := repo.Log.Refs.LoadAllRefs(ctx, state)
	if err != nil {
		return nil, err
	}
	tips := make([]object.ID, 0, state.Refs.Len())
	if head := state.GetHeadID(); !head.IsZero() {
		tips = append(tips, head)
	}
	for ref := range refs.All() {
		if ref.Name != state.Head {
			tips = append(tips, ref.ID)
		}
	}
	return tips, nil
}

// AreLive reports whether livePacks has each of packs.
func AreLive(packs, livePacks []*repostate.Pack) bool {
	_, missing := SplitPacks(packs, NewPackMatcher(livePacks))
	return len(missing) == 0
}

// ListMergeablePacks omits condemned packs, placeholders of cohorts, and inherited ones: a fork must not store its source again.
func ListMergeablePacks(state *repostate.State) []*repostate.Pack {
	return slices.DeleteFunc(slices.Clone(state.Packs), func(pack *repostate.Pack) bool {
		return pack.Condemned || pack.IsCohort() || state.IsInherited(pack)
	})
}
