package repolog

import (
	"fmt"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// stalledRetry is the unkeyed retry of an applied operation, whose first read is late.
type stalledRetry struct {
	operation, rollback                          repostate.Operation
	isMerge, isFirstCopyKnown, isRollbackEarlier bool
}

func (r stalledRetry) submitRetry(t *testing.T) error {
	memory, writer := newHistory(t, 2)
	submitOperation := func(operation repostate.Operation) {
		operation.ValidatedAt = syncLog(t, writer).Slot
		result, err := writer.Submit(t.Context(), operation, nil)
		require.NoError(t, err)
		require.True(t, result.Verdict.IsAccepted())
	}
	log := openLog(t, memory, Options{})
	log.client.options.StoreClock.AddSample(time.Now().Truncate(time.Second), time.Now())
	submitOperation(r.operation)
	if r.isFirstCopyKnown {
		syncLog(t, log)
	}
	if r.isRollbackEarlier {
		submitOperation(r.rollback)
	}
	time.Sleep(2 * arrivalOrderMargin)
	ctx, body := log.WatchBody(t.Context(), http.NoBody)
	_, _ = io.ReadAll(body)
	time.Sleep(2 * maxFirstHeadDelay)
	if !r.isRollbackEarlier {
		submitOperation(r.rollback)
	}
	state := syncLog(t, log)
	if r.isMerge {
		ref, err := log.GetRef(ctx, state, r.operation.Push.Updates[0].Name)
		require.NoError(t, err)
		return log.CheckMergeNotRolledBack(ctx, state, ref)
	}
	result, err := log.NewObservation(state.Slot).Submit(ctx, r.operation, nil)
	require.True(t, err != nil || result.Verdict.IsAccepted())
	return err
}

func TestStalledRetryFailsOnlyForARollbackAfterItsArrival(t *testing.T) {
	advance, rewind := newUpdateOperation(1, newID(1), newID(2)), newUpdateOperation(1, newID(2), newID(1))
	advance.Push.Updates[0].Ancestry = repostate.FastForward
	protected := []string{"refs/heads/1"}
	for name, retry := range map[string]stalledRetry{
		"push":  {operation: advance, rollback: rewind},
		"merge": {operation: advance, rollback: rewind, isMerge: true},
		"settings": {
			operation: repostate.Operation{Configure: &repostate.Configure{Protect: protected}},
			rollback:  repostate.Operation{Configure: &repostate.Configure{Unprotect: protected}},
		},
	} {
		for _, retry.isFirstCopyKnown = range []bool{false, true} {
			for isRollbackEarlier, expected := range map[bool]error{false: ErrUnorderedChange, true: nil} {
				retry.isRollbackEarlier = isRollbackEarlier
				t.Run(fmt.Sprintf("%s,known=%t,earlier=%t", name, retry.isFirstCopyKnown, isRollbackEarlier), func(t *testing.T) {
					synctest.Test(t, func(t *testing.T) { require.ErrorIs(t, retry.submitRetry(t), expected) })
				})
			}
		}
	}
}
