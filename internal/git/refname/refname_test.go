package refname

import (
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestValidateAgreesWithGit(t *testing.T) {
	fragments := []string{"a", "b", "é", "\xff", "/", ".", ".lock", "@", "{", "-", " ", "~", "^", ":", "?", "*", "[", `\`, "\x7f", "\t"}
	rapid.Check(t, func(t *rapid.T) {
		name := "refs/heads/" + strings.Join(rapid.SliceOfN(rapid.SampledFrom(fragments), 0, 4).Draw(t, "fragments"), "")
		gitErr := exec.CommandContext(t.Context(), "git", "check-ref-format", name).Run()
		require.Equal(t, gitErr == nil, Validate(name) == nil, "%q", name)
	})
}

func TestValidateRequiresACategoryUnderRefs(t *testing.T) {
	for _, name := range []string{"HEAD", "main", "heads/main/x", "refs/main"} {
		assert.Error(t, Validate(name), name)
	}
}

func TestMatchAgreesWithARegularExpression(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		pattern, name := rapid.StringMatching(`[ab/*]{0,5}`).Draw(t, "pattern"), rapid.StringMatching(`[ab/]{0,5}`).Draw(t, "name")
		expected := regexp.MustCompile("^" + strings.ReplaceAll(pattern, "*", ".*") + "$").MatchString(name)
		require.Equal(t, expected, Match(pattern, name))
	})
}
