package advertise

import (
	"strings"

	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// The limits bound the work and the memory of PrefetchRefs, which no request is charged for.
const (
	maxPrefetchedPrefixCount = 32
	maxPrefetchedBlockCount  = 8
)

// PrefetchRefs starts to load the stored refs with prefixes from the cached state's table, which a sync rarely replaces.
// A listing of few of many refs then needs no round trip after its sync.
func PrefetchRefs(repo *repository.Repository, prefixes []string) {
	state, remainingCount := repo.Log.NewCursor().State, maxPrefetchedBlockCount
	for _, prefix := range prefixes[:min(len(prefixes), maxPrefetchedPrefixCount)] {
		if blocks := state.ListUnloadedBlocks(repostate.NewPrefixRange(prefix)); len(blocks) <= remainingCount {
			repo.Log.History.Checkpoints.PrefetchRefs(blocks)
			remainingCount -= len(blocks)
		}
	}
}

// PrefetchWritableRefs is PrefetchRefs for PlanPush.
func PrefetchWritableRefs(repo *repository.Repository, writablePatterns []string) {
	if len(writablePatterns) == 0 {
		return
	}
	prefixes := append([]string{tagsPattern}, writablePatterns...)
	for index, pattern := range prefixes {
		prefixes[index], _, _ = strings.Cut(pattern, "*")
	}
	PrefetchRefs(repo, prefixes)
}
