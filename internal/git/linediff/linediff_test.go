package linediff

import (
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// toLines makes a line of each character of letters.
func toLines(letters string) []byte {
	var content []byte
	for _, letter := range []byte(letters) {
		content = append(content, letter, '\n')
	}
	return content
}

func applyHunks(c *comparison) string {
	var applied strings.Builder
	copiedEnd := 0
	for _, change := range c.hunks {
		applied.Write(c.before.getContent(span{copiedEnd, change.before.start}))
		applied.Write(c.after.getContent(change.after))
		copiedEnd = change.before.end
	}
	applied.Write(c.before.getContent(span{copiedEnd, c.before.getLineCount()}))
	return applied.String()
}

func TestHunksTransformOneTextIntoTheOther(t *testing.T) {
	texts := rapid.StringMatching(`([abc]\n){0,300}[abc]?`)
	rapid.Check(t, func(t *rapid.T) {
		before, after := texts.Draw(t, "before"), texts.Draw(t, "after")
		require.Equal(t, after, applyHunks(compareTexts([]byte(before), []byte(after))))
	})
}

func TestQuadraticInputEndsTheExactSearch(t *testing.T) {
	var before, after []byte
	for index := range 100_000 {
		before, after = fmt.Appendf(before, "%d\nold\n", index/2), fmt.Appendf(after, "%d\nnew\n", index/2) // No line is unique.
	}
	c := compareTexts(before, after)
	assert.True(t, c.isApproximate)
	assert.Equal(t, string(after), applyHunks(c))
}

func TestManyEvenlySpacedChangesAreMerged(t *testing.T) {
	for _, format := range []string{"name %d\n%s\nkey %[1]d\n%[3]s\n", "{\nname %d\n%s %[1]d\n}\n{\n\n%[3]s %[1]d\n}\n"} {
		generateText := func(first, second string) (content []byte) {
			for index := range 5000 {
				content = fmt.Appendf(content, format, index, first, second)
			}
			return content
		}
		merged, isClean := MergeTexts(generateText("a", "b"), generateText("A", "b"), generateText("a", "B"))
		require.True(t, isClean, format)
		assert.Equal(t, sha256.Sum256(generateText("A", "B")), sha256.Sum256(merged), format)
	}
}

// markByFullSearch is matcher.markChanges without a bound or a reused index. It requires a conclusive search.
func markByFullSearch(c *comparison, symbolCount int, region hunk) {
	m := newMatcher(c, symbolCount)
	m.oldLines.indexLines(region.before)
	m.maxUniqueRunLength = math.MaxInt
	best, _ := m.findAnchor(region)
	if best.before.isEmpty() {
		c.before.markChanged(region.before)
		c.after.markChanged(region.after)
		return
	}
	markByFullSearch(c, symbolCount, hunk{span{region.before.start, best.before.start}, span{region.after.start, best.after.start}})
	markByFullSearch(c, symbolCount, hunk{span{best.before.end, region.before.end}, span{best.after.end, region.after.end}})
}

func TestBoundedSearchFindsTheAnchorsOfAFullSearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 5000 {
		symbolCount := 2 + random.IntN(40)
		var before, after []byte
		for range 1 + random.IntN(maxOccurrenceCount) {
			before = append(before, byte('0'+random.IntN(symbolCount)))
		}
		for range random.IntN(20) {
			start := random.IntN(len(before))
			after = append(after, before[start:min(start+random.IntN(7), len(before))]...)
		}
		newComparison := func() *comparison {
			compared, _ := newComparison(toLines(string(before)), toLines(string(after)))
			return compared
		}
		actual, expected := newComparison(), newComparison()
		newMatcher(actual, symbolCount).markChanges()
		markByFullSearch(expected, symbolCount, hunk{span{0, len(before)}, span{0, len(after)}})
		actual.remainingSteps = expected.remainingSteps
		require.Equal(t, expected, actual, "%s to %s", before, after)
	}
}

func TestMergeTexts(t *testing.T) {
	const conflict = ""
	for name, test := range map[string]struct{ base, ours, theirs, expected string }{
		"separate changes":        {"abcde", "Abcde", "abcdE", "AbcdE"},
		"equal changes":           {"abcde", "AbCde", "abCdE", "AbCdE"},
		"insertion and deletion":  {"abcde", "aXbcde", "abce", "aXbce"},
		"same line":               {"abc", "aXc", "aYc", conflict},
		"adjacent lines":          {"abcd", "aXcd", "abYd", conflict},
		"insertions at one index": {"ab", "aXb", "aYb", conflict},
		"binary":                  {"abc\x00e", "Abc\x00e", "abc\x00E", conflict},
	} {
		merged, isClean := MergeTexts(toLines(test.base), toLines(test.ours), toLines(test.theirs))
		assert.Equal(t, test.expected != conflict, isClean, name)
		assert.Equal(t, toLines(test.expected), merged, name)
	}
}

func TestUnifiedDiffHasContextAndMarksAMissingNewline(t *testing.T) {
	const expected = "@@ -1,4 +1,3 @@\n-a\n b\n c\n d\n@@ -7,3 +6,4 @@\n g\n h\n i\n+j\n\\ No newline at end of file\n"
	assert.Equal(t, expected, string(AppendUnified(nil, toLines("abcdefghi"), append(toLines("bcdefghi"), 'j'))))
}
