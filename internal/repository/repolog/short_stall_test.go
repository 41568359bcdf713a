package repolog

import (
	"errors"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// submitAfterShortStall submits a push that stalls for 1 s, and whose equal predecessor is rolled back rollbackDelay after its arrival.
// The writer's skew gives the rollback a timestamp of 100 ms after the arrival, also for a negative rollbackDelay.
func submitAfterShortStall(t *testing.T, rollbackDelay time.Duration) (err error) {
	synctest.Test(t, func(t *testing.T) {
		memory, _ := newHistory(t, 2)
		writerSkew, log := 100*time.Millisecond-rollbackDelay, openLog(t, memory, Options{})
		writer := openLog(t, memory, Options{ReadWallClock: func() time.Time { return time.Now().Add(writerSkew) }})
		log.client.options.StoreClock.AddSample(time.Now().Truncate(time.Second), time.Now())
		advance, rewind := newUpdateOperation(1, newID(1), newID(2)), newUpdateOperation(1, newID(2), newID(1))
		submitOperation := func(operation repostate.Operation) {
			operation.ValidatedAt = syncLog(t, writer).Slot
			result, err := writer.Submit(t.Context(), operation, nil)
			require.NoError(t, err)
			require.True(t, result.Verdict.IsAccepted())
		}
		if submitOperation(advance); rollbackDelay < 0 {
			submitOperation(rewind)
			time.Sleep(-rollbackDelay)
		}
		ctx, body := log.WatchBody(t.Context(), http.NoBody)
		stallEnd := time.Now().Add(time.Second)
		if _, _ = io.ReadAll(body); rollbackDelay >= 0 {
			time.Sleep(rollbackDelay)
			submitOperation(rewind)
		}
		time.Sleep(time.Until(stallEnd))
		var result Result
		result, err = log.NewObservation(syncLog(t, log).Slot).Submit(ctx, advance, nil)
		require.True(t, errors.Is(err, ErrUnorderedChange) || err == nil && result.Verdict.IsAccepted(), err)
	})
	return err
}

func TestDeliberateRepetitionAppliesAfterAShortStallDespiteClockSkew(t *testing.T) {
	require.NoError(t, submitAfterShortStall(t, -100*time.Millisecond))
}

// See journal/bug-early-rollback-is-undone.md.
func TestCopyWithAShortStallDoesNotUndoARollback(t *testing.T) {
	var violation error
	if submitAfterShortStall(t, 100*time.Millisecond) == nil {
		violation = errors.New("the rollback was undone")
	}
	knownbug.ExpectFailure(t, violation, "was undone")
}
