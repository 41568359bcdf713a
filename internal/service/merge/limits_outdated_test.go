package merge_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// runWithTwoInstances gives run two fixtures of one repository. The store is slow, so a push is first validated on the cached state.
func runWithTwoInstances(t *testing.T, run func(t *testing.T, outdated, other *limitsFixture, root *modelCommit)) {
	synctest.Test(t, func(t *testing.T) {
		outdated, root := newLimitsFixtureOn(t, storetest.NewRecorder(objstore.NewMemory(), 50*time.Millisecond), "main", describeWorkflow("1"))
		other := *outdated
		other.instance = startNode(t, outdated.store)
		other.repo = other.instance.Repositories.Open(testRepository)
		run(t, outdated, &other, root)
	})
}

func TestOutdatedInstanceProtectsTheNewDefaultBranch(t *testing.T) {
	runWithTwoInstances(t, func(t *testing.T, f, other *limitsFixture, root *modelCommit) {
		f.pushCommit(unlimitedPolicy, "next", describeWorkflow("2"), root)
		other.configureRepository(&repostate.Configure{Head: "refs/heads/next"})
		assert.Contains(t, f.pushRef(denyingPolicy, "next", root), denyLimitName)
	})
}

func TestOutdatedInstanceDoesNotTrustARewoundChange(t *testing.T) {
	for _, name := range []string{"release", "new", "tags/new"} {
		runWithTwoInstances(t, func(t *testing.T, f, other *limitsFixture, root *modelCommit) {
			require.Empty(t, f.pushRef(unlimitedPolicy, "release", root))
			rewound := f.pushCommit(unlimitedPolicy, "main", describeWorkflow("2"), root)
			require.Empty(t, other.pushRef(unlimitedPolicy, "main", root))
			assert.Contains(t, f.pushRef(denyingPolicy, name, rewound), denyLimitName, name)
		})
	}
}

func TestOutdatedInstanceMarksAForcedUpdateOfTheNewDefaultBranch(t *testing.T) {
	runWithTwoInstances(t, func(t *testing.T, f, other *limitsFixture, root *modelCommit) {
		f.pushCommit(unlimitedPolicy, "next", files{"base": "next"}, root)
		other.configureRepository(&repostate.Configure{Head: "refs/heads/next"})
		require.Empty(t, f.pushRef(unlimitedPolicy, "next", root))
		slot := f.repo.Log.NewCursor().State.Slot
		var ancestries []repostate.Ancestry
		for record, err := range f.repo.Log.History.ReadRecords(t.Context(), slot, slot) {
			require.NoError(t, err)
			ancestries = append(ancestries, record.Decisions[0].Operation.Push.Updates[0].Ancestry)
		}
		assert.Equal(t, []repostate.Ancestry{repostate.Forced}, ancestries)
	})
}
