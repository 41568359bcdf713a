package linediff

import (
	"fmt"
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
		before, after = fmt.Appendf(before, "%d\nold\n", index), fmt.Appendf(after, "%d\nnew\n", index)
	}
	c := compareTexts(before, after)
	assert.True(t, c.isApproximate)
	assert.Equal(t, string(after), applyHunks(c))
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
