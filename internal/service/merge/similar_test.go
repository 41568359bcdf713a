package merge_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"strconv"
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

// generateRevision returns 20 lines, of which the last 2*revision depend on revision.
func generateRevision(revision int) string {
	return generateSimilarText(fmt.Sprint("revision", revision), 20-2*revision)
}

func TestDeletionThatChangesGitsPairingByBaseNameConflicts(t *testing.T) {
	nearest, added, farther := generateSimilarText("c", 19), generateSimilarText("new", 20), generateSimilarText("old", 17)
	var history historyWriter
	history.addMerge("ambiguous", files{"a": "x", "c": nearest, "e/a": farther}, files{"a": "x", "d/a": added}, files{"d/a": added})
	history.addMerge("unique", files{"x": "x", "c": nearest, "e/a": farther}, files{"x": "x", "d/a": added}, files{"d/a": added})
	// Only a side that removes directory e infers its rename from e/m, and so pairs e/a with d/a.
	history.addMerge("removed-directory", files{"e/x": "x", "e/m": "m", "f/a": nearest, "e/a": farther},
		files{"e/x": "x", "d/m": "m", "d/a": added}, files{"d/m": "m", "d/a": added})
	comparison := newMergeComparison(t, history.createRepository(t))
	assert.NotZero(t, comparison.compareBranches(t, "ambiguous"))
	assert.NotZero(t, comparison.compareBranches(t, "removed-directory"))
	assert.Zero(t, comparison.compareBranches(t, "unique"))
	assert.Zero(t, comparison.extraConflictCount.Load())
}

func TestCommonRenamesBesideOneSidedDeletionsAgreeWithGit(t *testing.T) {
	t.Parallel()
	mergeCount := 200
	if os.Getenv("TEST_LONG") != "" {
		mergeCount = 5000
	}
	paths := strings.Fields("a b c d/a d/b d/x d/e/a d/e/y f/a f/c f/z g/b g/x h/a h/w")
	var history historyWriter
	for seed := range mergeCount {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		trees := [3]files{{}, {}, {}}
		for _, path := range paths {
			content := []string{generateRevision(random.IntN(3)), generateSimilarText(path, 14+random.IntN(7)), ""}[random.IntN(21)/10]
			// The indexes select among base, ours and theirs.
			for _, index := range [][]int{{}, {}, {}, {0}, {0}, {0}, {1, 2}, {1, 2}, {0, 1 + random.IntN(2)}, {0, 1, 2}}[random.IntN(10)] {
				trees[index][path] = content
			}
		}
		history.addMerge(strconv.Itoa(seed), trees[0], trees[1], trees[2])
	}
	comparison := newMergeComparison(t, history.createRepository(t))
	for seed := range mergeCount {
		comparison.compareBranches(t, strconv.Itoa(seed))
	}
	assert.Zero(t, comparison.extraConflictCount.Load())
}
