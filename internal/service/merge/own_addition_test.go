package merge_test

import (
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestDeletionConflictsOnlyWithASimilarAddition(t *testing.T) {
	t.Parallel()
	deleted, similar, unrelated := generateSimilarText("old", 20), generateSimilarText("new", 14), generateSimilarText("new", 0)
	tests := map[string]struct {
		base, ours, theirs files
		expectedConflicts  string
	}{
		"unrelated":          {files{"a": deleted}, files{}, files{"b": unrelated}, ""},
		"unrelated-on-both":  {files{"a": deleted}, files{"c": "c"}, files{"b": unrelated}, ""},
		"larger":             {files{"a": deleted}, files{}, files{"b": deleted + deleted + "\n"}, ""},
		"twice-the-size":     {files{"a": deleted}, files{}, files{"b": deleted + deleted}, "a"},
		"half-the-size":      {files{"a": deleted + deleted}, files{}, files{"b": deleted}, "a"},
		"similar":            {files{"a": deleted}, files{}, files{"b": similar}, "a"},
		"common-rename":      {files{"a": deleted}, files{"c": deleted}, files{"b": similar, "c": deleted}, ""},
		"deleted-directory":  {files{"d/a": deleted}, files{"c": unrelated}, files{"c": unrelated, "d/b": "b"}, ""},
		"replaced-directory": {files{"d/a": deleted}, files{"e/a": unrelated}, files{"d/a": deleted, "d/b": "b"}, ""},
		"renamed-directory":  {files{"d/a": deleted}, files{"e/a": similar}, files{"d/a": deleted, "d/b": "b"}, "d/b"},
	}
	var history historyWriter
	for name, test := range tests {
		history.addMerge(name, test.base, test.ours, test.theirs)
		history.addMerge(name+"-reversed", test.base, test.theirs, test.ours)
	}
	comparison := newMergeComparison(t, history.createRepository(t))
	for name, test := range tests {
		for _, prefix := range []string{name, name + "-reversed"} {
			assert.Equal(t, test.expectedConflicts, strings.Join(comparison.compareBranches(t, prefix).Paths, " "), prefix)
		}
	}
	assert.Zero(t, comparison.extraConflictCount.Load())
}

// Theirs removes e and moves e/m to the root. Git infers no pair by base name from that, so both sides rename f/a.
func TestRenameOfADirectoryToTheRootPairsNoBaseName(t *testing.T) {
	nearest, added, farther := generateSimilarText("c", 19), generateSimilarText("new", 20), generateSimilarText("old", 17)
	var history historyWriter
	history.addMerge("clean", files{"e/x": "x", "e/m": "m", "f/a": nearest, "e/a": farther}, files{"e/x": "x", "m": "m", "a": added}, files{"m": "m", "a": added})
	// The name a is unique only among the deletions of ours.
	history.addMerge("conflict", files{"f/a": "x", "e/m": "m", "c": nearest, "e/a": farther}, files{"f/a": "x", "m": "m", "a": added}, files{"m": "m", "a": added})
	comparison := newMergeComparison(t, history.createRepository(t))
	assert.Zero(t, comparison.compareBranches(t, "clean"))
	assert.NotZero(t, comparison.compareBranches(t, "conflict"))
	assert.Zero(t, comparison.extraConflictCount.Load())
}

// generateMergeWithOwnAdditions returns a base and two sides. A path may be a file in one tree and a directory in another.
func generateMergeWithOwnAdditions(seed int) [3]files {
	random := rand.New(rand.NewPCG(uint64(seed), 1))
	// The indexes select among base, ours and theirs.
	changes := [][]int{{0}, {0}, {1, 2}, {1, 2}, {1, 2}, {1, 2}, {0, 1}, {0, 2}, {0, 1, 2}, {1}, {2}}
	trees, fileShare, duplicateShare, unrelatedShare := [3]files{{}, {}, {}}, 0.1+random.Float64()/2, random.Float64()*0.7, max(0, 1.5*random.Float64()-0.5)
	for _, directory := range []string{"", "d/", "d.x/", "d-y/", "d/e/", "e/", "e/f/", "g/", "g/h/", "i/"} {
		change := changes[random.IntN(len(changes))]
		for _, name := range []string{"a", "b", "d.c", "e"} {
			if random.IntN(3) == 0 {
				change = changes[random.IntN(len(changes))]
			}
			content := generateTiedContent(random, duplicateShare)
			if random.Float64() < unrelatedShare {
				content = generateSimilarText(directory+name, 0)
			}
			if random.Float64() < fileShare {
				for _, index := range change {
					trees[index][directory+name] = content
					maps.DeleteFunc(trees[index], func(filePath, _ string) bool { return strings.HasPrefix(directory, filePath+"/") })
				}
			}
		}
	}
	return trees
}

// hasAdditionToRemovedDirectory reports whether one side has a file in a directory that the other removed.
func hasAdditionToRemovedDirectory(trees [3]files) bool {
	directories := [3]map[string]bool{{}, {}, {}}
	for index, tree := range trees {
		for filePath := range tree {
			for directory := path.Dir(filePath); directory != "."; directory = path.Dir(directory) {
				directories[index][directory] = true
			}
		}
	}
	for side := 1; side <= 2; side++ {
		for filePath := range trees[side] {
			_, isInBase := trees[0][filePath]
			for directory := path.Dir(filePath); !isInBase && directory != "."; directory = path.Dir(directory) {
				if directories[0][directory] && !directories[3-side][directory] {
					return true
				}
			}
		}
	}
	return false
}

func TestMergesWithOwnAdditionsAgreeWithGit(t *testing.T) {
	t.Parallel()
	mergeCount := 200
	if os.Getenv("TEST_LONG") != "" {
		mergeCount = 2000
	}
	compareMergesWithOwnAdditions(t, 0, mergeCount)
}

func compareMergesWithOwnAdditions(t *testing.T, firstSeed, mergeCount int) {
	var history historyWriter
	for seed := firstSeed; seed < firstSeed+mergeCount; seed++ {
		trees := generateMergeWithOwnAdditions(seed)
		history.addMerge(strconv.Itoa(seed), trees[0], trees[1], trees[2])
	}
	comparison := newMergeComparison(t, history.createRepository(t))
	for seed := firstSeed; seed < firstSeed+mergeCount; seed++ {
		previousCount := comparison.extraConflictCount.Load()
		conflict := comparison.compareBranches(t, strconv.Itoa(seed))
		if !hasAdditionToRemovedDirectory(generateMergeWithOwnAdditions(seed)) {
			assert.Equal(t, previousCount, comparison.extraConflictCount.Load(), "seed %d: git has no conflict in %v", seed, conflict.Paths)
		}
	}
	comparison.checkExtraConflicts(t, 0.15)
	assert.InDelta(t, 0.5, float64(comparison.gitCleanCount.Load())/float64(mergeCount), 0.4, "share of clean merges")
}
