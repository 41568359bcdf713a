package merge_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// generateSimilarText returns 20 lines, of which all but the first sharedCount depend on name.
func generateSimilarText(name string, sharedCount int) string {
	var text strings.Builder
	for index := range 20 {
		if index < sharedCount {
			fmt.Fprintln(&text, "shared", index)
		} else {
			fmt.Fprintln(&text, name, index)
		}
	}
	return text.String()
}

func TestStackedReplacementIsMergedBesideAnotherDeletion(t *testing.T) {
	var history historyWriter
	sharedCounts := map[string][2]int{"unrelated": {0, 0}, "renamed": {14, 0}, "both-similar": {14, 19}}
	for name, counts := range sharedCounts {
		added, old, other := generateSimilarText("new", 20), generateSimilarText("old", counts[0]), generateSimilarText("other", counts[1])
		history.addMerge(name, files{"old": old, "other": other}, files{"new": added, "other": other}, files{"new": added})
	}
	comparison := newMergeComparison(t, history.createRepository(t))
	for name := range sharedCounts {
		assert.Zero(t, comparison.compareBranches(t, name), name)
	}
}

func TestMergesOfSimilarFilesAgreeWithGit(t *testing.T) {
	t.Parallel()
	paths := []string{"a", "b", "d/a", "d/b", "d/e/c", "f/a", "f/c", "g/b"}
	togglePaths := func(random *rand.Rand, base files, count int) files {
		changed := maps.Clone(base)
		for _, index := range random.Perm(len(paths))[:count] {
			if path := paths[index]; base[path] == "" {
				changed[path] = generateSimilarText(path, 8+random.IntN(13))
			} else {
				delete(changed, path)
			}
		}
		return changed
	}
	compareDrawnMerges(t, func(random *rand.Rand) files {
		return togglePaths(random, files{}, 6)
	}, func(random *rand.Rand, base files) files {
		return togglePaths(random, base, random.IntN(4))
	})
}
