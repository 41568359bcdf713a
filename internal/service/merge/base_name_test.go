package merge_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// compareStackedRenames merges two sides that rename and edit the files of baseNames alike. One also deletes an unrelated index.js.
func compareStackedRenames(t *testing.T, baseNames ...string) error {
	t.Helper()
	base := files{"button/unedited": "unedited", "legacy/index.js": "obsolete"}
	ours, theirs := files{"ui/unedited": "unedited"}, files{"ui/unedited": "unedited", "legacy/index.js": "obsolete"}
	for _, name := range baseNames {
		text := generateSimilarText(name, 0)
		base["button/"+name], ours["ui/"+name], theirs["ui/"+name] = text, "import\n"+text, "import\n"+text
	}
	var history historyWriter
	history.addMerge("stacked", base, ours, theirs)
	comparison := newMergeComparison(t, history.createRepository(t))
	conflict := comparison.compareBranches(t, "stacked")
	if comparison.extraConflictCount.Load() > 0 {
		return fmt.Errorf("conflict that git does not report: %v", conflict)
	}
	assert.Zero(t, conflict)
	return nil
}

func TestEditedRenameIsMergedBesideDeletionOfItsBaseName(t *testing.T) {
	assert.NoError(t, compareStackedRenames(t, "index.js"))
}

func TestTwoEditedRenamesAreMergedBesideDeletionOfOneBaseName(t *testing.T) {
	assert.NoError(t, compareStackedRenames(t, "index.js", "style.css"))
}

func TestManyEditedRenamesAreMergedBesideDeletionOfOneBaseName(t *testing.T) {
	baseNames := []string{"index.js"}
	for index := range 32 {
		baseNames = append(baseNames, fmt.Sprintf("module%d.js", index))
	}
	assert.NoError(t, compareStackedRenames(t, baseNames[:32]...))
	assert.NoError(t, compareStackedRenames(t, baseNames...))
}

func TestSingleEditedRenameBesideOneSidedDeletionsAgreesWithGit(t *testing.T) {
	t.Parallel()
	comparison := compareCommonRenames(t, func(random *rand.Rand, index int, destination string) (string, string) {
		content := generateRevision(random.IntN(4))
		if index == 0 {
			return content, generateSimilarText(destination, 8+random.IntN(12))
		}
		return content, content
	})
	assert.Zero(t, comparison.extraConflictCount.Load())
}

func TestSeveralEditedRenamesBesideOneSidedDeletionsAgreeWithGit(t *testing.T) {
	t.Parallel()
	generateContent := func(random *rand.Rand) string {
		text := generateSimilarText(strconv.Itoa(random.IntN(4)), 14+random.IntN(6))
		return strings.NewReplacer("shared", []string{"a common prefix", "other beginning"}[random.IntN(2)], "\n", []string{"\n", "\r\n"}[random.IntN(2)]).Replace(text)
	}
	comparison := compareCommonRenames(t, func(random *rand.Rand, _ int, _ string) (string, string) {
		return generateContent(random), generateContent(random)
	})
	assert.Zero(t, comparison.extraConflictCount.Load())
}

// compareCommonRenames compares random merges with up to 3 common renames, whose old and new contents generateContents returns.
func compareCommonRenames(t *testing.T, generateContents func(random *rand.Rand, index int, destination string) (string, string)) *mergeComparison {
	t.Helper()
	mergeCount := 200
	if os.Getenv("TEST_LONG") != "" {
		mergeCount = 5000
	}
	paths := strings.Fields("a b d/a d/b d/e/a d/e/b f/a f/b g/a g/h/a i/a")
	var history historyWriter
	for seed := range mergeCount {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		trees := [3]files{{}, {}, {}}
		order, renameCount := random.Perm(len(paths)), 1+random.IntN(3)
		for index := range renameCount {
			source, destination := paths[order[2*index]], paths[order[2*index+1]]
			oldContent, content := generateContents(random, index, destination)
			trees[0][source] = oldContent
			trees[1][destination], trees[2][destination] = content, content
		}
		for _, pathIndex := range order[2*renameCount:] {
			content := generateSimilarText(paths[pathIndex], 8+random.IntN(12))
			// The indexes select among base, ours and theirs.
			for _, index := range [][]int{{}, {0, 1}, {0, 2}, {0, 1, 2}}[random.IntN(4)] {
				trees[index][paths[pathIndex]] = content
			}
		}
		history.addMerge(strconv.Itoa(seed), trees[0], trees[1], trees[2])
	}
	comparison := newMergeComparison(t, history.createRepository(t))
	for seed := range mergeCount {
		comparison.compareBranches(t, strconv.Itoa(seed))
	}
	return comparison
}
