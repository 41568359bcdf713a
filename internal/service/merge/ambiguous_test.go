package merge_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

const ambiguousMergeCount = 200

// newLetterFile returns one file with a line for each of letters.
func newLetterFile(letters string) files {
	return files{"a": strings.Join(strings.Split(letters, ""), "\n") + "\n"}
}

// Git 2.56 compares a group of changed lines again after it has moved the group, and git 2.39 does not.
func TestMergeThatDependsOnGitsVersionConflicts(t *testing.T) {
	tests := [][3]string{{"aaaaa", "aaabaaaa", "aaa"}, {"abaabaab", "abaaaabaab", "abaaaabaaabba"}}
	var history historyWriter
	for _, sides := range tests {
		history.addMerge(sides[0], newLetterFile(sides[0]), newLetterFile(sides[1]), newLetterFile(sides[2]))
	}
	comparison := newMergeComparison(t, history.createRepository(t))
	for _, sides := range tests {
		assert.Equal(t, []string{"a"}, comparison.compareBranches(t, sides[0]).Paths, sides)
	}
}

// compareDrawnMerges gives both sides a common change, and then each its own.
func compareDrawnMerges(t *testing.T, drawBase func(*rand.Rand) files, drawChange func(*rand.Rand, files) files) {
	var history historyWriter
	for seed := range ambiguousMergeCount {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		base := drawBase(random)
		common := drawChange(random, base)
		history.addMerge(strconv.Itoa(seed), base, drawChange(random, common), drawChange(random, common))
	}
	comparison := newMergeComparison(t, history.createRepository(t))
	for seed := range ambiguousMergeCount {
		comparison.compareBranches(t, strconv.Itoa(seed))
	}
	comparison.checkExtraConflicts(t, 0.35)
}

func TestMergesOfRepetitiveTextAgreeWithGit(t *testing.T) {
	t.Parallel()
	drawBinaryLines := func(random *rand.Rand, count int) (lines []string) {
		for range count {
			lines = append(lines, fmt.Sprintln(random.IntN(3)/2))
		}
		return lines
	}
	compareDrawnMerges(t, func(random *rand.Rand) files {
		return files{"a": strings.Join(drawBinaryLines(random, 5+random.IntN(10)), "")}
	}, func(random *rand.Rand, base files) files {
		lines := slices.Collect(strings.Lines(base["a"]))
		start := random.IntN(len(lines) + 1)
		lines = slices.Replace(lines, start, min(start+random.IntN(3), len(lines)), drawBinaryLines(random, random.IntN(4))...)
		return files{"a": strings.Join(lines, "")}
	})
}

func TestMergesOfDuplicateFilesAgreeWithGit(t *testing.T) {
	t.Parallel()
	const content = "duplicate\n"
	compareDrawnMerges(t, func(*rand.Rand) files {
		return files{"a": content, "d/b": content, "d/e/c": content}
	}, func(random *rand.Rand, base files) files {
		changed, paths := maps.Clone(base), []string{"a", "d/b", "d/e/c", "d/x", "f/b", "f/y"}
		for _, index := range random.Perm(len(paths))[:random.IntN(3)] {
			if path := paths[index]; base[path] == "" {
				changed[path] = content
			} else {
				delete(changed, path)
			}
		}
		return changed
	})
}
