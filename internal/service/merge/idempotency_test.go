package merge_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/merge"
)

const (
	testFork     = "acme/fork"
	keyedMessage = "confidential message"
)

func sendKeyedRequest(t *testing.T, instance *maintenancetest.Instance) ([]merge.Result, error) {
	sources := []merge.Source{{Repository: instance.Open(testFork), Revision: "0"}}
	request := merge.Request{Actor: "agent", Ref: mainRef, Method: repostate.BySquash, Message: keyedMessage, Sources: sources, ID: 1}
	return instance.Node.Merger.MergeSources(t.Context(), instance.Open(testRepository), request)
}

// runAfterKeyedMerge calls test after sendKeyedRequest has moved main from base.
func runAfterKeyedMerge(t *testing.T, test func(t *testing.T, instance *maintenancetest.Instance, base maintenancetest.Commit)) {
	newStore := exportBranches(t, newAgentHistory(1).createRepository(t))
	synctest.Test(t, func(t *testing.T) {
		instance := maintenancetest.StartInstance(t, newStore(t))
		instance.Fork(testRepository, testFork)
		base := readMain(instance)
		_, err := sendKeyedRequest(t, instance)
		require.NoError(t, err)
		test(t, instance, base)
	})
}

func TestCopyIsNotMergedAfterRollbackAndPurge(t *testing.T) {
	runAfterKeyedMerge(t, func(t *testing.T, instance *maintenancetest.Instance, base maintenancetest.Commit) {
		instance.Push(testRepository, "main", readMain(instance), base)
		instance.RequireCollect(testRepository, maintenance.Policy{Exhaustive: true})
		for _, key := range maintenancetest.ListKeys(t, instance.Recorder, keys.DerivedRoot) {
			data, err := instance.Recorder.Get(t.Context(), key, objstore.Range{})
			require.NoError(t, err)
			assert.NotContains(t, string(data), keyedMessage)
		}

		_, err := sendKeyedRequest(t, instance)
		require.ErrorIs(t, err, repolog.ErrOutcomeUnknown)
		assert.ErrorIs(t, err, commit.ErrChangedAgain)
		assert.Equal(t, base, readMain(instance))

		time.Sleep(maintenance.DefaultGrace)
		instance.RequireCollect(testRepository, maintenance.Policy{})
		assert.Empty(t, maintenancetest.ListKeys(t, instance.Recorder, keys.DerivedRoot))
	})
}

func TestCopyDoesNotReportAMergeIntoTheFormerRepository(t *testing.T) {
	runAfterKeyedMerge(t, func(t *testing.T, instance *maintenancetest.Instance, base maintenancetest.Commit) {
		instance.Submit(testRepository, repostate.Operation{Delete: &repostate.Delete{}})
		instance.Fork(testFork, testRepository)
		_, err := sendKeyedRequest(t, instance)
		require.ErrorIs(t, err, repolog.ErrOutcomeUnknown)
		assert.Equal(t, base, readMain(instance))
	})
}

func TestCopyGetsTheFirstAnswerAfterItsSourceIsDeleted(t *testing.T) {
	runAfterKeyedMerge(t, func(t *testing.T, instance *maintenancetest.Instance, _ maintenancetest.Commit) {
		instance.Submit(testFork, repostate.Operation{Delete: &repostate.Delete{}})
		results, err := sendKeyedRequest(t, instance)
		require.NoError(t, err)
		assert.Equal(t, repostate.MergeResult{Status: repostate.Merged, Tip: readMain(instance).ID}, results[0].MergeResult)
	})
}

func TestSquashedCommitsOfAForkArePruned(t *testing.T) {
	runAfterKeyedMerge(t, func(t *testing.T, instance *maintenancetest.Instance, _ maintenancetest.Commit) {
		source, _ := instance.Sync(testFork).MustViewRefs().Get("refs/heads/0")
		parent := maintenancetest.Commit{ID: source.ID}
		commit := maintenancetest.NewCommit("only in the fork", parent)
		instance.Push(testFork, "0", parent, commit)
		request := merge.Request{Actor: "agent", Ref: mainRef, Method: repostate.BySquash, Sources: []merge.Source{{Repository: instance.Open(testFork), Revision: "0"}}}
		_, err := instance.Node.Merger.MergeSources(t.Context(), instance.Open(testRepository), request)
		require.NoError(t, err)
		require.True(t, instance.HasObject(testRepository, commit.ID))

		time.Sleep(2 * maintenance.DefaultRetention)
		instance.RequireCollect(testRepository, maintenance.Policy{Grace: maintenance.DefaultGrace, Retention: maintenance.DefaultRetention})
		assert.False(t, instance.HasObject(testRepository, commit.ID))
	})
}

func TestCopyOfAnAppliedMergeIsNotRejectedAfterTheRepositoryIsGone(t *testing.T) {
	runAfterKeyedMerge(t, func(t *testing.T, instance *maintenancetest.Instance, _ maintenancetest.Commit) {
		_, err := instance.Node.Admin.Rename(t.Context(), "admin", testRepository, "acme/renamed")
		require.NoError(t, err)
		_, err = sendKeyedRequest(t, instance)
		require.ErrorIs(t, err, repolog.ErrOutcomeUnknown)

		instance.Submit(testRepository, repostate.Operation{Delete: &repostate.Delete{}})
		_, err = sendKeyedRequest(t, instance)
		require.ErrorIs(t, err, repolog.ErrOutcomeUnknown)
	})
}

func TestCopyOfAMergeIntoADeletedRepositoryIsNotAppliedToTheNext(t *testing.T) {
	newStore := exportBranches(t, newAgentHistory(1).createRepository(t))
	synctest.Test(t, func(t *testing.T) {
		instance := maintenancetest.StartInstance(t, newStore(t))
		instance.Fork(testRepository, testFork)
		instance.Submit(testRepository, repostate.Operation{Delete: &repostate.Delete{}})
		_, firstErr := sendKeyedRequest(t, instance)
		require.ErrorContains(t, firstErr, "repository does not exist")

		instance.Fork(testFork, testRepository)
		_, err := sendKeyedRequest(t, instance)
		assert.Equal(t, firstErr, err)
	})
}
