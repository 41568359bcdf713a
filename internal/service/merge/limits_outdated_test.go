package merge_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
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

// The protected branch release may take the second workflow only while main is the default branch, and has it.
func TestWriteObeysDeniedPathsOfTrustedBranchesThatChangeDuringItsUpload(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(other *limitsFixture, root *modelCommit)
		isDenied bool
	}{
		"new default branch": {func(other *limitsFixture, _ *modelCommit) {
			other.configureRepository(&repostate.Configure{Head: "refs/heads/release"})
		}, true},
		"rewind": {func(other *limitsFixture, root *modelCommit) {
			require.Empty(other.t, other.pushRef(unlimitedPolicy, "main", root))
		}, true},
		"other setting": {func(other *limitsFixture, _ *modelCommit) {
			other.configureRepository(&repostate.Configure{Protect: []string{"refs/heads/other"}})
		}, false},
		"fast-forward": {func(other *limitsFixture, _ *modelCommit) {
			other.pushCommit(unlimitedPolicy, "main", files{"later": "later"}, other.refs["main"])
		}, false},
	} {
		for _, isMerge := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				other, root := newLimitsFixtureOn(t, storetest.NewRecorder(objstore.NewMemory(), 50*time.Millisecond), "main", describeWorkflow("1"))
				require.Empty(t, other.pushRef(unlimitedPolicy, "release", root))
				changed := other.pushCommit(unlimitedPolicy, "main", describeWorkflow("2"), root)
				var isChanged atomic.Bool
				isUpload := func(request objstore.Request) bool {
					return request.Kind == objstore.KindPut && strings.HasPrefix(request.Key, "uploads/")
				}
				f := *other
				f.instance = startInstanceWithHook(t, other.store, isUpload, func() {
					if !isChanged.Swap(true) {
						test.change(other, root)
					}
				}).Node
				f.repo = f.instance.Repositories.Open(testRepository)
				var rejection string
				if isMerge {
					rejection = f.mergeCommits(denyingPolicy, repostate.ByFastForward, "release", changed)
				} else {
					rejection = f.pushRef(denyingPolicy, "release", changed)
				}
				require.True(t, isChanged.Load())
				assert.Equal(t, test.isDenied, strings.Contains(rejection, denyLimitName), "%s, merge: %t: %s", name, isMerge, rejection)
				assert.Equal(t, test.isDenied, rejection != "", "%s, merge: %t: %s", name, isMerge, rejection)
				maintenancetest.RequireIntact(t, other.store, testRepository)
			})
		}
	}
}

func TestPushWithDeniedPathsIsAcceptedAfterSettingsChangeDuringSeveralValidations(t *testing.T) {
	const changeCount = 10
	runWithTwoInstances(t, func(t *testing.T, f, _ *limitsFixture, root *modelCommit) {
		require.Empty(t, f.pushRef(unlimitedPolicy, "topic", root))
		tip, callCount := f.pushCommit(unlimitedPolicy, "main", describeWorkflow("2"), root), 0
		result, err := f.instance.Ingester.Push(t.Context(), f.repo, ingest.Request{
			Updates: []repostate.RefUpdate{{Name: "refs/heads/topic", Old: root.id, New: tip.id}}, Policy: denyingPolicy,
			RequiresFastForward: func(string) bool {
				if callCount++; callCount <= changeCount {
					f.configureRepository(&repostate.Configure{Protect: []string{fmt.Sprint("refs/heads/other-", callCount)}})
				}
				return false
			},
		})
		require.NoError(t, err)
		assert.Zero(t, result.Verdict)
		assert.Greater(t, callCount, changeCount)
	})
}
