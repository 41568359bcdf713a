package refspec

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestParseCompletesShortNames(t *testing.T) {
	for text, expected := range map[string]Refspec{
		"main":                             {Source: "refs/heads/main", Destination: "refs/heads/main"},
		"+tags/v1:release\r\n":             {Source: "refs/tags/v1", Destination: "refs/heads/release", IsForced: true},
		"+refs/heads/*:refs/upstream/*":    {Source: "refs/heads/*", Destination: "refs/upstream/*", IsForced: true},
		"refs/*":                           {Source: "refs/*", Destination: "refs/*"},
		"HEAD:refs/upstream/default":       {Source: Head, Destination: "refs/upstream/default"},
		":old":                             {Destination: "refs/heads/old"},
		"refs/pull/*/head:pull-requests/*": {Source: "refs/pull/*/head", Destination: "refs/heads/pull-requests/*"},
	} {
		spec, err := Parse(text)
		require.NoError(t, err)
		assert.Equal(t, expected, spec, text)
	}
}

func TestParseRejectsInvalidText(t *testing.T) {
	for _, text := range []string{"", ":", "+", "HEAD", "main:HEAD", "a:b:c", "*:main", "main:*", ":*", "*/*:*/*", "^main", "a b", "a..b:c", "a\nb"} {
		_, err := Parse(text)
		assert.ErrorContains(t, err, "invalid refspec", text)
	}
}

func FuzzReverseUndoesMapName(f *testing.F) {
	f.Add("+refs/pull/*/head:refs/heads/pr-*", "refs/pull/7/head")
	f.Add("refs/heads/a*a:b*", "refs/heads/a")
	f.Add("main:trunk", "refs/heads/main")
	f.Fuzz(func(t *testing.T, text, name string) {
		spec, err := Parse(text)
		if destination, isMatch := spec.MapName(name); err == nil && isMatch {
			source, isMatch := spec.Reverse().MapName(destination)
			require.True(t, isMatch)
			require.Equal(t, name, source)
		}
	})
}
