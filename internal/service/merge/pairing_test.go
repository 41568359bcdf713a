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

// generateTiedContent draws from so few contents that equal files and equal scores are common.
func generateTiedContent(random *rand.Rand, duplicateShare float64) string {
	text := generateSimilarText(strconv.Itoa(100000+random.IntN(1000)), []int{6, 10, 12, 15, 18}[random.IntN(5)])
	if random.Float64() < duplicateShare {
		text = generateRevision(random.IntN(2))
	}
	variants := []string{"100755:" + text, "120000:" + text, "", strings.ReplaceAll(text, "\n", "\r\n"), "\x00\r\n" + text, text + text}
	if index := random.IntN(6 * len(variants)); index < len(variants) {
		return variants[index]
	}
	return text
}

// generateTiedMerge returns a base and two sides without an addition of their own.
func generateTiedMerge(seed int) [3]files {
	random := rand.New(rand.NewPCG(uint64(seed), 0))
	// The indexes select among base, ours and theirs.
	changes := [][]int{{0}, {0}, {0}, {1, 2}, {1, 2}, {1, 2}, {0, 1}, {0, 1}, {0, 2}, {0, 1, 2}}
	trees, fileShare, duplicateShare := [3]files{{}, {}, {}}, 0.15+random.Float64()/2, random.Float64()*0.7
	for _, directory := range []string{"", "d/", "d.x/", "d-y/", "d/e/", "f/", "g/", "g/h/", "i/"} {
		change := changes[random.IntN(len(changes))]
		for _, name := range []string{"a", "b", "c", "d.c"} {
			if random.IntN(4) == 0 {
				change = changes[random.IntN(len(changes))]
			}
			if content := generateTiedContent(random, duplicateShare); random.Float64() < fileShare {
				for _, index := range change {
					trees[index][directory+name] = content
				}
			}
		}
	}
	return trees
}

func TestTiesBetweenCommonRenamesAreResolvedAsInGit(t *testing.T) {
	t.Parallel()
	mergeCount := 200
	if os.Getenv("TEST_LONG") != "" {
		mergeCount = 3000
	}
	var history historyWriter
	for seed := range mergeCount {
		trees := generateTiedMerge(seed)
		history.addMerge(strconv.Itoa(seed), trees[0], trees[1], trees[2])
	}
	comparison := newMergeComparison(t, history.createRepository(t))
	for seed := range mergeCount {
		comparison.compareBranches(t, strconv.Itoa(seed))
	}
	assert.Zero(t, comparison.extraConflictCount.Load())
	assert.InDelta(t, 0.5, float64(comparison.gitCleanCount.Load())/float64(mergeCount), 0.4, "share of clean merges")
}

// In each merge, the order of two directories in one of git's hash tables decides whether theirs pairs e/a by its base name.
func TestTiesBetweenDirectoriesAreResolvedAsInGit(t *testing.T) {
	t.Parallel()
	const mergeCount = 60
	var history historyWriter
	for seed := range mergeCount {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		generateDirectory := func() string { return fmt.Sprintf("p/%d/", random.Uint32()) }
		first, second := generateDirectory(), generateDirectory()
		base := files{"e/a": generateSimilarText("old", 17)}
		var common, deletedByTheirs files
		if seed%3 == 0 { // Two directories receive equally many files of e.
			maps.Copy(base, files{"f/a": generateSimilarText("c", 19), "e/m": "m\n", "e/n": "n\n"})
			common, deletedByTheirs = files{first + "a": generateSimilarText("new", 20), first + "m": "m\n", second + "n": "n\n"}, files{"e/x": "x\n"}
		} else { // Two directories have a source of p/m. The table grows above 51 entries.
			base["c"] = generateSimilarText("c", 19)
			common, deletedByTheirs = files{"p/a": generateSimilarText("new", 20), "p/m": "m\n"}, files{first + "a": "m\n", second + "b": "m\n"}
			for range 48 + random.IntN(4) {
				deletedByTheirs[generateDirectory()+"x"] = "x\n"
			}
		}
		ours := maps.Clone(common)
		maps.Copy(ours, deletedByTheirs)
		maps.Copy(base, deletedByTheirs)
		history.addMerge(strconv.Itoa(seed), base, ours, common)
	}
	comparison := newMergeComparison(t, history.createRepository(t))
	for seed := range mergeCount {
		comparison.compareBranches(t, strconv.Itoa(seed))
	}
	assert.Zero(t, comparison.extraConflictCount.Load())
	assert.InDelta(t, mergeCount/2, comparison.gitCleanCount.Load(), mergeCount/4)
}

func TestLargeEditedRenamesAgreeWithGit(t *testing.T) {
	t.Parallel()
	// These files exceed 1 MiB, and fill several indexes of spans. Only similarity pairs them.
	base, common := files{}, files{}
	for fileIndex := range 5 {
		var text strings.Builder
		for lineIndex := range 50_000 {
			fmt.Fprintln(&text, fileIndex, lineIndex)
		}
		base[fmt.Sprintf("b/%d.js", fileIndex)], common[fmt.Sprintf("b/%d.ts", fileIndex)] = text.String(), "import\n"+text.String()
	}
	base["a"], base["e/a"], common["d/a"] = "x\n", generateSimilarText("old", 17), generateSimilarText("new", 20)
	ours := maps.Clone(common)
	ours["a"] = base["a"]
	var history historyWriter
	history.addMerge("clean", base, ours, common)
	base["c"] = generateSimilarText("c", 19)
	history.addMerge("conflict", base, ours, common)
	comparison := newMergeComparison(t, history.createRepository(t))
	assert.Zero(t, comparison.compareBranches(t, "clean"))
	assert.Contains(t, comparison.compareBranches(t, "conflict").Paths, "e/a")
	assert.Zero(t, comparison.extraConflictCount.Load())
}

// Git 2.56 counts a last line without a newline, and git 2.39 does not. That line decides which source is the most similar.
func TestRenameThatDependsOnGitsVersionFollowsTheReference(t *testing.T) {
	requireReferenceGit(t)
	lastLine := strings.Repeat("x", 20)
	added := generateSimilarText("new", 20) + lastLine
	contents := []string{generateSimilarText("other", 18) + lastLine, generateSimilarText("other", 19)}
	var history historyWriter
	for index := range contents {
		history.addMerge(strconv.Itoa(index), files{"a": "x", "c": contents[index], "e/a": contents[1-index]}, files{"a": "x", "d/a": added}, files{"d/a": added})
	}
	comparison := newMergeComparison(t, history.createRepository(t))
	for index := range contents {
		comparison.compareBranches(t, strconv.Itoa(index))
	}
	assert.EqualValues(t, 1, comparison.gitCleanCount.Load())
}
