package repolog

import (
	"errors"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestLateOperationIsOrderedAfterARollbackOnlyIfAllClocksAgree(t *testing.T) {
	const skew = 25 * time.Second
	protected := []string{"refs/heads/1"}
	for name, test := range map[string]struct {
		// rollbackAge is 0 if the repetition and its rollback follow the arrival.
		rollbackAge, writerSkew, readerSkew, storeClockStep time.Duration
		requestID                                           repostate.RequestID
	}{
		"earlier rollback":                      {rollbackAge: 6 * time.Second},
		"recent rollback":                       {rollbackAge: 3100 * time.Millisecond},
		"earlier rollback, keyed":               {rollbackAge: 6 * time.Second, requestID: 1},
		"earlier rollback, writer behind":       {rollbackAge: 6 * time.Second, writerSkew: -skew},
		"later rollback":                        {},
		"later rollback, keyed":                 {requestID: 1},
		"later rollback, skewed instances":      {writerSkew: -skew, readerSkew: skew},
		"later rollback, store's clock stepped": {writerSkew: -skew, storeClockStep: skew},
	} {
		for _, operations := range [][2]repostate.Operation{
			{newUpdateOperation(2, object.ID{}, newID(2)), newUpdateOperation(2, newID(2), object.ID{})},
			{{Configure: &repostate.Configure{Protect: protected}}, {Configure: &repostate.Configure{Unprotect: protected}}},
		} {
			synctest.Test(t, func(t *testing.T) {
				memory, _ := newHistory(t, 1)
				writer := openLog(t, memory, Options{ReadWallClock: func() time.Time { return time.Now().Add(test.writerSkew) }})
				applyAndRollBack := func() {
					for _, operation := range operations {
						operation.ValidatedAt = syncLog(t, writer).Slot
						result, err := writer.Submit(t.Context(), operation, nil)
						require.NoError(t, err, name)
						require.True(t, result.Verdict.IsAccepted(), name)
					}
				}
				if test.rollbackAge > 0 {
					applyAndRollBack()
					time.Sleep(test.rollbackAge)
				}
				clock := new(objstore.Clock)
				clock.AddSample(time.Now().Add(-time.Second).Truncate(time.Second), time.Now())
				options := Options{StoreClock: clock, ReadWallClock: func() time.Time { return time.Now().Add(test.readerSkew) }}
				observation := openLog(t, memory, options).StartObservation(t.Context())
				if test.rollbackAge == 0 {
					applyAndRollBack()
				}
				time.Sleep(2 * maxFirstHeadDelay)
				clock.AddSample(time.Now().Add(test.storeClockStep).Truncate(time.Second), time.Now())
				operation := operations[0]
				operation.RequestID = test.requestID
				if result, err := observation.Submit(t.Context(), operation, nil); test.rollbackAge > 0 {
					require.NoError(t, err, name)
					require.True(t, result.Verdict.IsAccepted(), name)
				} else {
					require.ErrorIs(t, err, ErrUnorderedChange, name)
					require.Equal(t, test.requestID != 0, errors.Is(err, ErrOutcomeUnknown), name)
				}
			})
		}
	}
}

func TestQueuedOperationFailsOnlyForARollbackDuringItsWait(t *testing.T) {
	for _, isRollbackEarlier := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			memory, writer := newHistory(t, 1)
			applyAndRollBack := func() {
				for _, operation := range []repostate.Operation{newUpdateOperation(2, object.ID{}, newID(2)), newUpdateOperation(2, newID(2), object.ID{})} {
					operation.ValidatedAt = syncLog(t, writer).Slot
					_, err := writer.Submit(t.Context(), operation, nil)
					require.NoError(t, err)
				}
			}
			if isRollbackEarlier {
				applyAndRollBack()
			}
			log := openLog(t, memory, Options{})
			ctx, body := log.WatchBody(t.Context(), http.NoBody)
			_, _ = io.ReadAll(body)
			defer log.WatchQueueWait(ctx)()
			time.Sleep(2 * maxFirstHeadDelay)
			if !isRollbackEarlier {
				applyAndRollBack()
			}
			result, err := log.NewObservation(syncLog(t, log).Slot).Submit(ctx, newUpdateOperation(2, object.ID{}, newID(2)), nil)
			require.NoError(t, err)
			require.Equal(t, isRollbackEarlier, result.Verdict.IsAccepted())
		})
	}
}
