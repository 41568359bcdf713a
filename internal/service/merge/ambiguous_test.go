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
func TestMergeThatDependsOnGitsVersionFollowsTheReference(t *testing.T) {
	requireReferenceGit(t)
	tests := [][3]string{{"aaaaa", "aaabaaaa", "aaa"}, {"abaabaab", "abaaaabaab", "abaaaabaaabba"}}
	var history historyWriter
	for _, sides := range tests {
		history.addMerge(sides[0], newLetterFile(sides[0]), newLetterFile(sides[1]), newLetterFile(sides[2]))
	}
	comparison := newMergeComparison(t, history.createRepository(t))
	for _, sides := range tests {
		comparison.compareBranches(t, sides[0])
	}
	assert.EqualValues(t, 1, comparison.gitCleanCount.Load())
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
	requireReferenceGit(t)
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

// No line of these texts is rare, so git compares them by Myers' algorithm. A union merge shows each hunk in its result.
func TestUnionMergesOfLongRepetitiveTextAgreeWithGit(t *testing.T) {
	requireReferenceGit(t)
	t.Parallel()
	compareDrawnMerges(t, func(random *rand.Rand) files {
		return files{".gitattributes": "* merge=union", "a": strings.Join(drawLines(random, 200<<random.IntN(9)), "")}
	}, func(random *rand.Rand, base files) files {
		changed, lines := maps.Clone(base), slices.Collect(strings.Lines(base["a"]))
		for range 1 << random.IntN(9) {
			start, added := random.IntN(len(lines)+1), drawLines(random, random.IntN(6))
			for range max(random.IntN(60)-45, 0) {
				added = slices.Insert(added, random.IntN(len(added)+1), fmt.Sprintln(random.Uint32()))
			}
			lines = slices.Replace(lines, start, min(start+random.IntN(6), len(lines)), added...)
		}
		changed["a"] = strings.Join(lines, "")
		return changed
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
