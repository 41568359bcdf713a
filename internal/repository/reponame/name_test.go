package reponame

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestParseNormalizesEquivalentForms(t *testing.T) {
	for _, text := range []string{"acme/app", "Acme/App", "acme/app.git", "/acme/app.GIT/", "acme/app/"} {
		name, err := Parse(text)
		require.NoError(t, err, text)
		assert.Equal(t, Name("acme/app"), name)
	}
}

func TestParseRejectsNamesThatEscapeOrAliasAPrefix(t *testing.T) {
	for _, text := range []string{
		"", "acme", "acme/", "acme/.git", "acme/..", "acme/...git", "../app", "acme/a/b", "acme//app", "acme/a%2fb",
		"acme/app.git.git", "acme/\u212aey", "acme/app\n", "acme/" + strings.Repeat("a", 101),
	} {
		_, err := Parse(text)
		assert.ErrorContains(t, err, "invalid repository name", "%q", text)
	}
}
