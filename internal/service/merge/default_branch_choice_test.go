package merge_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestTokenWithDeniedPathsMakesNoExistingBranchTheDefault(t *testing.T) {
	for name, write := range map[string]func(f *limitsFixture, tip, source *modelCommit) (rejection string){
		"same value": func(f *limitsFixture, tip, _ *modelCommit) string { return f.pushRef(denyingPolicy, "topic", tip) },
		"new commit": func(f *limitsFixture, tip, _ *modelCommit) string {
			return f.pushRef(denyingPolicy, "topic", f.createCommit(files{"added": "added"}, tip))
		},
		"merge": func(f *limitsFixture, _, source *modelCommit) string {
			return f.mergeCommits(denyingPolicy, repostate.BySquash, "topic", source)
		},
	} {
		f, root := newLimitsFixture(t, "trunk", files{"base": "base"})
		tip := f.pushCommit(unlimitedPolicy, "topic", describeWorkflow("unmerged"), root)
		source := f.pushCommit(unlimitedPolicy, "source", files{"source": "source"}, root)
		require.Empty(t, f.pushRef(unlimitedPolicy, "trunk", nil))
		require.Empty(t, write(f, tip, source), name)
		assert.Zero(t, f.repo.Log.NewCursor().State.GetHeadID(), name)

		require.Empty(t, f.pushRef(denyingPolicy, "own", root), name)
		assert.Equal(t, "refs/heads/own", f.repo.Log.NewCursor().State.Head, name)
	}
}
