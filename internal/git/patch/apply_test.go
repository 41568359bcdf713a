package patch

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestHunkAppliesAtTheNearestExactMatch(t *testing.T) {
	for _, test := range []struct{ hunk, content, expected string }{
		{"@@ -4,3 +4,3 @@\n a\n-b\n+B\n c", "a\nb\nc\nx\na\nb\nc\n", "a\nb\nc\nx\na\nB\nc\n"},
		{"@@ -90,3 +90,3 @@\n a\n-b\n+B\n c\n", "a\nb\nc\nd\n", "a\nB\nc\nd\n"},
		{"@@ -2,3 +2,3 @@\n a\n-b\n+B\n c\n", "x\na\nb\nC\n", ""},
		{"@@ -1,2 +1,2 @@\n-b\n+B\n c\n", "a\nb\nc\n", ""},
		{"@@ -2,2 +2,2 @@\n a\n-b\n+B\n", "x\na\nb\nc\n", ""},
		{"@@ -2,2 +2,2 @@\n a\n-b\n+B\n", "a\n", ""},
	} {
		files, err := Parse("--- a/file\n+++ b/file\n"+test.hunk, 1)
		require.NoError(t, err)
		assert.Equal(t, [2]string{"file", "file"}, [2]string{files[0].OldName, files[0].NewName})
		actual, err := ApplyHunks(test.content, files[0])
		assert.Equal(t, test.expected, actual, test.hunk)
		assert.Equal(t, test.expected == "", err != nil, test.hunk)
	}
}
