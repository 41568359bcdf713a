package refname_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/git/refname"
)

func TestShortenedBranchNamesTheSameRef(t *testing.T) {
	assert.Equal(t, "release/1", refname.ShortenBranch("refs/heads/release/1"))
	for _, name := range []string{"", "refs/heads/main", "refs/heads/tags/z", "refs/heads/heads/z", "refs/heads/refs/z"} {
		assert.Equal(t, name, refname.Qualify(refname.ShortenBranch(name)))
	}
}
