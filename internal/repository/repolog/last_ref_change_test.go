package repolog

import (
	"fmt"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func newRangeUpdateOperation(firstBranch, branchCount int, oldID, newID object.ID) repostate.Operation {
	push := &repostate.Push{}
	for index := range branchCount {
		push.Updates = append(push.Updates, newBranchUpdate(firstBranch+index, oldID, newID))
	}
	return repostate.Operation{Push: push}
}

// recreateAfterTombstoneEviction submits a slow push that recreates refCount refs, after other deletions have evicted their tombstones.
func recreateAfterTombstoneEviction(t *testing.T, refCount int, headDelay time.Duration, isDeletionEarlier bool) error {
	const unrelatedRefCount = 600
	memory, writer := newHistory(t, 1)
	submitOperation := func(operation repostate.Operation) {
		time.Sleep(10 * time.Millisecond)
		operation.ValidatedAt = syncLog(t, writer).Slot
		result, err := writer.Submit(t.Context(), operation, nil)
		require.NoError(t, err)
		require.True(t, result.Verdict.IsAccepted())
	}
	log := openLog(t, memory, Options{})
	log.client.options.StoreClock.AddSample(time.Now().Truncate(time.Second), time.Now())
	creation, deletion := newRangeUpdateOperation(100, refCount, object.ID{}, newID(1)), newRangeUpdateOperation(100, refCount, newID(1), object.ID{})
	submitOperation(newRangeUpdateOperation(1000, unrelatedRefCount, object.ID{}, newID(1)))
	if submitOperation(creation); isDeletionEarlier {
		submitOperation(deletion)
	}
	time.Sleep(10 * time.Second)
	ctx, body := log.WatchBody(t.Context(), http.NoBody)
	if _, _ = io.ReadAll(body); !isDeletionEarlier {
		submitOperation(deletion)
	}
	submitOperation(newUpdateOperation(2, object.ID{}, newID(1)))
	time.Sleep(headDelay)
	observation := log.NewObservation(syncLog(t, log).Slot)
	submitOperation(newRangeUpdateOperation(1000, unrelatedRefCount, newID(1), object.ID{}))
	time.Sleep(2 * maxFirstHeadDelay)
	creation.ValidatedAt = syncLog(t, log).Slot
	result, err := observation.Submit(ctx, creation, nil)
	require.True(t, err != nil || result.Verdict.IsAccepted())
	return err
}

func TestSlowPushWithoutTombstonesFailsOnlyForADeletionAfterItsArrival(t *testing.T) {
	for _, refCount := range []int{1, 2, 2 * maxRepetitionRefCount} {
		for _, headDelay := range []time.Duration{0, 2 * maxFirstHeadDelay} {
			for isDeletionEarlier, expected := range map[bool]error{false: ErrUnorderedChange, true: nil} {
				t.Run(fmt.Sprintf("refs=%d,delay=%s,earlier=%t", refCount, headDelay, isDeletionEarlier), func(t *testing.T) {
					synctest.Test(t, func(t *testing.T) {
						require.ErrorIs(t, recreateAfterTombstoneEviction(t, refCount, headDelay, isDeletionEarlier), expected)
					})
				})
			}
		}
	}
}
