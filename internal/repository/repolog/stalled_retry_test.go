package repolog

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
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

// earlyRollback undoes the other copy of a push within 10 ms of the arrival of a copy that stalls.
type earlyRollback struct {
	headDelay, writerSkew               time.Duration
	isFirstCopyKnown, isRollbackEarlier bool
}

func (r earlyRollback) submitStalledCopy(t *testing.T) (err error) {
	synctest.Test(t, func(t *testing.T) {
		memory, _ := newHistory(t, 2)
		writer, log := openLog(t, memory, Options{ReadWallClock: func() time.Time { return time.Now().Add(r.writerSkew) }}), openLog(t, memory, Options{})
		log.client.options.StoreClock.AddSample(time.Now().Truncate(time.Second), time.Now())
		advance, rewind := newUpdateOperation(1, newID(1), newID(2)), newUpdateOperation(1, newID(2), newID(1))
		submitOperation := func(operation repostate.Operation) {
			time.Sleep(10 * time.Millisecond)
			operation.ValidatedAt = syncLog(t, writer).Slot
			_, err := writer.Submit(t.Context(), operation, nil)
			require.NoError(t, err)
		}
		if submitOperation(advance); r.isFirstCopyKnown {
			syncLog(t, log)
		}
		if r.isRollbackEarlier {
			submitOperation(rewind)
		}
		ctx, body := log.WatchBody(t.Context(), http.NoBody)
		if _, _ = io.ReadAll(body); !r.isRollbackEarlier {
			submitOperation(rewind)
		}
		time.Sleep(r.headDelay)
		observation := log.NewObservation(syncLog(t, log).Slot)
		time.Sleep(time.Minute)
		var result Result
		result, err = observation.Submit(ctx, advance, nil)
		require.True(t, err != nil || result.Verdict.IsAccepted())
	})
	return err
}

func TestStalledCopyFailsOnlyForAnEarlyRollbackAfterItsArrival(t *testing.T) {
	var test earlyRollback
	for _, test.headDelay = range []time.Duration{500 * time.Millisecond, 2 * maxFirstHeadDelay} {
		for _, test.isFirstCopyKnown = range []bool{false, true} {
			require.ErrorIs(t, test.submitStalledCopy(t), ErrUnorderedChange, test)
		}
	}
	test = earlyRollback{headDelay: 500 * time.Millisecond, isRollbackEarlier: true}
	for _, test.writerSkew = range []time.Duration{-25 * time.Second, 0, time.Second, 25 * time.Second} {
		for _, test.isFirstCopyKnown = range []bool{false, true} {
			require.NoError(t, test.submitStalledCopy(t), test)
		}
	}
}

// See journal/bug-early-rollback-is-undone.md.
func TestStalledCopyDoesNotUndoAnEarlyRollbackOfASkewedWriter(t *testing.T) {
	var violation error
	if (earlyRollback{headDelay: 500 * time.Millisecond, writerSkew: -time.Second}).submitStalledCopy(t) == nil {
		violation = errors.New("the rollback was undone")
	}
	knownbug.ExpectFailure(t, violation, "was undone")
}
