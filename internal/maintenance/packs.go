package maintenance

import (
	"cmp"
	"strings"

	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// splitPacks returns the packs that match and those that do not, each in their order.
func splitPacks(packs []*repostate.Pack, matches func(*repostate.Pack) bool) (matching, others []*repostate.Pack) {
	for _, pack := range packs {
		if matches(pack) {
			matching = append(matching, pack)
		} else {
			others = append(others, pack)
		}
	}
	return matching, others
}

func sumSizes(packs []*repostate.Pack) int64 {
	var size int64
	for _, pack := range packs {
		size += pack.Size
	}
	return size
}

func sumObjectCounts(packs []*repostate.Pack) int {
	count := 0
	for _, pack := range packs {
		count += int(pack.ObjectCount)
	}
	return count
}

func listKeys(packs []*repostate.Pack) []string {
	storeKeys := make([]string, len(packs))
	for index, pack := range packs {
		storeKeys[index] = pack.Key
	}
	return storeKeys
}

// newPackMatcher returns a predicate that is true of a pack whose key is that of one of packs.
func newPackMatcher(packs []*repostate.Pack) func(*repostate.Pack) bool {
	storeKeys := repostate.NewKeySet(packs)
	return func(pack *repostate.Pack) bool { return storeKeys[pack.Key] }
}

func compareAges(left, right *repostate.Pack) int { return cmp.Compare(left.AddedAt, right.AddedAt) }

func isUpload(pack *repostate.Pack) bool { return strings.HasPrefix(pack.Key, keys.UploadsRoot) }

func isCondemned(pack *repostate.Pack) bool { return pack.Condemned }
