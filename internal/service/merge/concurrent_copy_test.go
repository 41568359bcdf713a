package merge_test

import (
	"context"
	"fmt"
	"sync"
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

func newKeyedSquash(instance *maintenancetest.Instance) merge.Request {
	request := newRequest(instance, repostate.BySquash, "0")
	request.ID = 1
	return request
}

// countKeyedVerdicts returns the number of accepted operations that decide the key 1.
func countKeyedVerdicts(t *testing.T, instance *maintenancetest.Instance) (verdictCount int) {
	for record, err := range instance.Open(testRepository).Log.History.ReadRecords(t.Context(), 1, instance.Sync(testRepository).Slot) {
		require.NoError(t, err)
		if record.FindKeyedOperation(1) != nil {
			verdictCount++
		}
	}
	return verdictCount
}

// The two copies find other values of the source, so that by itself each would have another answer.
func TestPausedCallAndItsCopyHaveOneAnswer(t *testing.T) {
	t.Parallel()
	newStore := exportWithdrawalHistory(t)
	for _, sources := range [][2]string{{"0", "absent"}, {"0", "main"}, {"0", "amended"}, {"main", "0"}, {"absent", "0"}} {
		t.Run(fmt.Sprint(sources), func(t *testing.T) {
			t.Parallel()
			var commits [2]maintenancetest.Commit
			setSource := func(t *testing.T, instance *maintenancetest.Instance, index int) {
				if current := readBranch(t, instance, "0"); current.ID != commits[index].ID {
					instance.Push(testRepository, "0", current, commits[index])
				}
			}
			prepareStore := func(t *testing.T) objstore.Store {
				store := newStore(t)
				instance := maintenancetest.StartInstance(t, store)
				commits = [2]maintenancetest.Commit{readBranch(t, instance, sources[0]), readBranch(t, instance, sources[1])}
				setSource(t, instance, 0)
				time.Sleep(time.Minute)
				return store
			}
			runPausedCalls(t, prepareStore, newKeyedSquash, func(t *testing.T, call pausedCall) {
				setSource(t, call.other, 1)
				copyResults, copyErr := sendRequest(t.Context(), call.other, newKeyedSquash(call.other))
				require.NotErrorIs(t, copyErr, repolog.ErrOutcomeUnknown)
				expectedMain := readMain(call.other)
				setSource(t, call.other, 0)
				results, err := call.resume()
				assert.Equal(t, copyErr, err)
				assert.Equal(t, copyResults, results)
				assert.Equal(t, expectedMain, readMain(call.other))
				assert.Equal(t, 1, countKeyedVerdicts(t, call.other))
			})
		})
	}
}

func TestPausedCallDoesNotUndoTheRollbackOfItsCopy(t *testing.T) {
	t.Parallel()
	runPausedCalls(t, exportWithdrawalHistory(t), newKeyedSquash, func(t *testing.T, call pausedCall) {
		merged := requireResults(t, call.other, newKeyedSquash(call.other))
		base := readBranch(t, call.other, "1")
		call.other.Push(testRepository, "main", readMain(call.other), base)
		if results, err := call.resume(); err == nil {
			assert.Equal(t, merged, results)
		} else {
			assert.ErrorIs(t, err, commit.ErrChangedAgain)
		}
		assert.Equal(t, base, readMain(call.other))
	})
}

func TestNoCallMergesTheStoredRequestOfARefusedKey(t *testing.T) {
	newStore := exportWithdrawalHistory(t)
	synctest.Test(t, func(t *testing.T) {
		store := newStore(t)
		other := maintenancetest.StartInstance(t, store)
		ctx, kill := context.WithCancel(t.Context())
		killed := maintenancetest.StartInstance(t, objstore.Intercept(store, func(requestContext context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if ctx.Err() != nil {
				return objstore.Response{}, ctx.Err()
			} else if isRequestUpload(request) {
				defer kill()
			}
			return send(requestContext)
		}))
		_, err := sendRequest(ctx, killed, newKeyedSquash(killed))
		require.ErrorIs(t, err, repolog.ErrOutcomeUnknown)
		require.True(t, hasStoredRequest(t, other))

		source := readBranch(t, other, "0")
		other.Push(testRepository, "0", source, maintenancetest.Commit{})
		_, err = sendRequest(t.Context(), other, newKeyedSquash(other))
		require.Equal(t, repostate.NotFound, getVerdictCode(err), err)
		other.Push(testRepository, "0", maintenancetest.Commit{}, source)
		startedAt := time.Now()
		requireSquash(t, other, "1")
		assert.Less(t, time.Since(startedAt), time.Second, "the call has waited for the decided request")
		logged, _ := readOutcomes(t, store)
		assert.NotContains(t, logged, "agent")
	})
}

// A store may accept a second write of a slot during a fault. The log's read-back detects that, and no other key holds a verdict.
func TestConcurrentCopiesHaveOneAnswerOnEveryProfile(t *testing.T) {
	newStore := exportWithdrawalHistory(t)
	for _, profile := range []objstore.Profile{objstore.VersityProfile, objstore.MinIOProfile, objstore.UnknownProfile, objstore.GenericProfile} {
		synctest.Test(t, func(t *testing.T) {
			store := objstore.WithProfile(newStore(t), profile)
			var answers [4][]merge.Result
			var copies sync.WaitGroup
			for index := range answers {
				instance := maintenancetest.StartInstance(t, objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
					_, isSlot := keys.ParseSlotKey(request.Key)
					assert.True(t, isSlot || request.Kind != objstore.KindCreate, request.Key)
					return send(ctx)
				}))
				copies.Go(func() {
					var err error
					answers[index], err = sendRequest(t.Context(), instance, newKeyedDeletingRequest(instance))
					assert.NoError(t, err, profile.Name)
				})
			}
			copies.Wait()
			for _, answer := range answers {
				assert.Equal(t, answers[0], answer, profile.Name)
			}
			assert.True(t, answers[0][0].Status == repostate.Merged && answers[0][0].IsSourceDeleted, profile.Name)
			assert.Equal(t, 1, countKeyedVerdicts(t, maintenancetest.StartInstance(t, store)), profile.Name)
		})
	}
}

func TestExpiredKeyDoesNotAffectItsNextUse(t *testing.T) {
	newStore := exportBranches(t, newAgentHistory(1).createRepository(t))
	for _, isCollected := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			store := objstore.WithProfile(newStore(t), objstore.VersityProfile)
			instance := maintenancetest.StartInstance(t, store)
			source := readBranch(t, instance, "0")
			for _, expected := range []repostate.MergeStatus{repostate.Merged, repostate.Merged, repostate.UpToDate, repostate.UpToDate} {
				cold := maintenancetest.StartInstance(t, store)
				result := requireResults(t, cold, newKeyedDeletingRequest(cold))[0]
				assert.Equal(t, expected, result.Status)
				assert.True(t, result.IsSourceDeleted)
				if readBranch(t, instance, "0").ID.IsZero() {
					instance.Push(testRepository, "0", maintenancetest.Commit{}, source)
				}
				if time.Sleep(maintenance.DefaultGrace * 3 / 4); isCollected {
					instance.RequireCollect(testRepository, maintenance.Policy{Retention: maintenance.DefaultRetention})
				}
			}
			assert.Equal(t, 2, countKeyedVerdicts(t, instance))
			assert.Equal(t, source, readBranch(t, instance, "0"))
			maintenancetest.RequireIntact(t, store, testRepository)
		})
	}
}

func TestKeyOfFormatVersion3RefusesItsCopiesUntilItIsCollected(t *testing.T) {
	newStore := exportBranches(t, newAgentHistory(1).createRepository(t))
	synctest.Test(t, func(t *testing.T) {
		store := newStore(t)
		instance := maintenancetest.StartInstance(t, store)
		const key, id = "0000000000000001", "0000000000000001a1b2c3d4e5f60718"
		for _, name := range []string{
			key, "claims/" + key + "/00dc6acfac00-" + id, "claims/" + key + "/00dc6acfac00-" + id + ".confirmed", "deletions/" + id, "0-aged-386d4381", "0-clock-386d43bc-" + key,
		} {
			require.NoError(t, store.Put(t.Context(), keys.GetDerivedKey(testRepository, keys.Version3MergeKey, name), objstore.NewBody(nil)))
		}
		time.Sleep(maintenance.DefaultGrace - time.Minute)
		instance.RequireCollect(testRepository, maintenance.Policy{})
		slot := instance.Sync(testRepository).Slot
		_, err := sendRequest(t.Context(), instance, newKeyedSquash(instance))
		require.ErrorIs(t, err, repolog.ErrOutcomeUnknown)
		assert.ErrorContains(t, err, "before the upgrade")
		assert.Equal(t, slot, instance.Sync(testRepository).Slot)

		time.Sleep(2 * time.Minute)
		instance.RequireCollect(testRepository, maintenance.Policy{})
		assert.Empty(t, maintenancetest.ListKeys(t, store, keys.GetDerivedKey(testRepository, keys.Version3MergeKey, "")))
		assert.Equal(t, repostate.Merged, requireResults(t, instance, newKeyedSquash(instance))[0].Status)
	})
}
