package merge_test

import (
	"context"
	"strings"
	"sync/atomic"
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
	"github.com/veltrane/packlog/internal/service/writelimit"
)

// fillRequestKeys adds 120,000 keys in two slots that are 10 minutes apart. The first has the oldest quarter.
func fillRequestKeys(instance *maintenancetest.Instance) {
	tip, key := readMain(instance).ID, repostate.RequestID(1000)
	for _, keyCount := range []int{30_001, 89_999} {
		batch := &repostate.MergeBatch{Outcomes: make([]repostate.MergeOutcome, keyCount)}
		for index := range batch.Outcomes {
			batch.Outcomes[index].RequestID, key = repostate.NewKeyedMergeRequestID(key), key+1
		}
		instance.Submit(testRepository, repostate.Operation{Push: &repostate.Push{Updates: []repostate.RefUpdate{{Name: mainRef, Old: tip, New: tip}}}, Merges: batch})
		time.Sleep(10 * time.Minute)
	}
}

func TestFullKeyTableRefusesNewKeysAndEvictsNone(t *testing.T) {
	t.Parallel()
	newStore := exportBranches(t, newAgentHistory(3).createRepository(t))
	synctest.Test(t, func(t *testing.T) {
		instance := maintenancetest.StartInstance(t, newStore(t))
		base := readMain(instance)
		requireResults(t, instance, newKeyedSquash(instance))
		instance.Push(testRepository, "main", readMain(instance), base)
		fillRequestKeys(instance)
		slot := instance.Sync(testRepository).Slot

		_, err := sendRequest(t.Context(), instance, newKeyedSquash(instance))
		require.ErrorIs(t, err, commit.ErrChangedAgain)
		newCall := newRequest(instance, repostate.BySquash, "1")
		newCall.ID = 2
		var rateErr writelimit.RateError
		_, err = sendRequest(t.Context(), instance, newCall)
		require.ErrorAs(t, err, &rateErr)
		assert.InDelta(t, 41*60, rateErr.RetryAfterSeconds, 2)
		branch, err := instance.Node.Merger.OpenBranch(t.Context(), instance.Open(testRepository), instance.Sync(testRepository), newCall)
		require.NoError(t, err)
		_, err = branch.ResolveRequest(t.Context(), instance.Open(testRepository).Committer.StartWrite(t.Context(), commit.Request{ID: newCall.ID}), newCall)
		require.ErrorAs(t, err, new(writelimit.RateError), "an addition to a merge queue")
		assert.Equal(t, slot, instance.Sync(testRepository).Slot)
		requireSquash(t, instance, "2")

		time.Sleep(time.Duration(rateErr.RetryAfterSeconds) * time.Second) // No collection runs.
		assert.Equal(t, repostate.Merged, requireResults(t, instance, newCall)[0].Status)
		assert.Equal(t, 90_000, instance.Sync(testRepository).RequestKeys.Len())
	})
}

func TestCallThatIsPausedUntilItsKeyIsDroppedDoesNotContradictItsCopy(t *testing.T) {
	t.Parallel()
	runPausedCalls(t, exportWithdrawalHistory(t), newKeyedSquash, func(t *testing.T, call pausedCall) {
		source := readBranch(t, call.other, "0")
		call.other.Push(testRepository, "0", source, maintenancetest.Commit{})
		copyResults, copyErr := sendRequest(t.Context(), call.other, newKeyedSquash(call.other))
		call.other.Push(testRepository, "0", maintenancetest.Commit{}, source)
		expectedMain := readMain(call.other)
		time.Sleep(62 * time.Minute)
		call.other.RequireCollect(testRepository, maintenance.Policy{Grace: maintenance.DefaultGrace, Retention: maintenance.DefaultRetention})
		require.Zero(t, call.other.Sync(testRepository).FindRequestKey(1))

		if results, err := call.resume(); err == nil {
			assert.NoError(t, copyErr)
			assert.Equal(t, copyResults, results)
		}
		assert.Equal(t, expectedMain, readMain(call.other))
	})
}

// The log rejects the refusal of the second copy, which then cannot read the answer of the first.
func TestCopyThatCannotReadTheFirstAnswerHasAnUnknownOutcome(t *testing.T) {
	newStore := exportBranches(t, newAgentHistory(1).createRepository(t))
	for allowedCount, hasFailed := int64(0), true; hasFailed; allowedCount++ {
		synctest.Test(t, func(t *testing.T) {
			store := newStore(t)
			other := maintenancetest.StartInstance(t, store)
			source := readBranch(t, other, "0")
			other.Push(testRepository, "0", source, maintenancetest.Commit{})
			time.Sleep(time.Minute)
			var requestCount atomic.Int64
			var isMerged atomic.Bool
			instance := maintenancetest.StartInstance(t, objstore.Intercept(store, func(ctx context.Context, _ objstore.Request, send objstore.Sender) (objstore.Response, error) {
				if isMerged.Load() && requestCount.Add(1) > allowedCount {
					return objstore.Response{}, objstore.ErrDenied
				}
				return send(ctx)
			}))
			request := newKeyedSquash(instance)
			request.CheckCredential = func(context.Context, string, repostate.MergeCredential) error { // It first runs after the resolution.
				if !isMerged.Load() {
					other.Push(testRepository, "0", maintenancetest.Commit{}, source)
					requireResults(t, other, newKeyedSquash(other))
					isMerged.Store(true)
				}
				return nil
			}
			_, err := sendRequest(t.Context(), instance, request)
			hasFailed = err != nil
			assert.Equal(t, repostate.Accepted, getVerdictCode(err), "after %d requests: %v", allowedCount, err)
		})
	}
}

func TestRefusalOfAKeyedCallHasABoundedSlot(t *testing.T) {
	newStore := exportBranches(t, newAgentHistory(1).createRepository(t))
	synctest.Test(t, func(t *testing.T) {
		store, longName := newStore(t), strings.Repeat("\u00fc", 200_000)
		instance := maintenancetest.StartInstance(t, store)
		longRef, longSource := newKeyedSquash(instance), newRequest(instance, repostate.BySquash, longName)
		longRef.Ref, longSource.ID = "refs/heads/"+longName, 2
		for index, request := range []merge.Request{longRef, longSource} {
			_, err := sendRequest(t.Context(), instance, request)
			require.NotEqual(t, repostate.Accepted, getVerdictCode(err), index)
			_, copyErr := sendRequest(t.Context(), instance, request)
			assert.Equal(t, err, copyErr, index)
			slot, err := store.Get(t.Context(), keys.GetSlotKey(testRepository, instance.Sync(testRepository).Slot), objstore.Range{})
			require.NoError(t, err)
			assert.Less(t, len(slot), 10_000, index)
		}
	})
}

// A competitor overwrites the slot with the merge_answer before its read-back.
func TestAnswerInAnOverwrittenSlotIsNotReturned(t *testing.T) {
	const storeLatency = 200 * time.Millisecond
	newStore := exportBranches(t, newAgentHistory(1).createRepository(t))
	synctest.Test(t, func(t *testing.T) {
		memory := newStore(t)
		competingWrites, slotKey, slotWritten := prepareCompetingSlot(t, memory), keys.GetSlotKey(testRepository, 2), make(chan struct{})
		startInstance := func(latency time.Duration) *maintenancetest.Instance {
			return maintenancetest.StartInstance(t, objstore.Intercept(objstore.WithProfile(memory, objstore.MinIOProfile),
				func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
					time.Sleep(latency)
					response, err := send(ctx)
					if request.Kind == objstore.KindCreate && request.Key == slotKey && err == nil {
						close(slotWritten)
						time.AfterFunc(3*storeLatency, func() {
							for key, data := range competingWrites {
								assert.NoError(t, memory.Put(t.Context(), key, objstore.NewBody(data)))
							}
						})
					}
					return response, err
				}))
		}
		answers := make(chan mergeAnswer, 2)
		sendCopy := func(instance *maintenancetest.Instance) {
			request := newRequest(instance, repostate.BySquash, "main")
			request.ID = 1
			results, err := sendRequest(t.Context(), instance, request)
			answers <- mergeAnswer{results, err}
		}
		second := startInstance(storeLatency / 2)
		second.Sync(testRepository)
		go sendCopy(startInstance(storeLatency))
		<-slotWritten
		sendCopy(second)
		earlier := []mergeAnswer{<-answers, <-answers}

		time.Sleep(time.Minute)
		sendCopy(startInstance(0))
		final := <-answers
		require.NoError(t, final.err)
		for _, answer := range earlier {
			if answer.err == nil {
				assert.Equal(t, final, answer)
			} else {
				assert.ErrorIs(t, answer.err, repolog.ErrOutcomeUnknown)
			}
		}
	})
}

type mergeAnswer struct {
	results []merge.Result
	err     error
}
