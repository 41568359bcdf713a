package repolog

import (
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestLateMergeFailsOnlyIfItsRefWasAdvancedAndRewound(t *testing.T) {
	type updates []repostate.RefUpdate
	advance, rewind := newBranchUpdate(1, newID(1), newID(2)), newBranchUpdate(1, newID(2), newID(1))
	advance.Ancestry = repostate.FastForward
	deletion, creation := newBranchUpdate(1, newID(2), object.ID{}), newBranchUpdate(1, object.ID{}, newID(3))
	const stallDuration = 2 * maxFirstHeadDelay
	for name, test := range map[string]struct {
		known, unknown    updates
		age, requestDelay time.Duration
		expected          error
		precedingRefCount int
	}{
		"rollback of many refs":   {unknown: updates{advance, rewind}, precedingRefCount: maxRepetitionRefCount, requestDelay: stallDuration, expected: ErrUnorderedChange},
		"rollback":                {unknown: updates{advance, rewind}, requestDelay: stallDuration, expected: ErrUnorderedChange},
		"advance after rollback":  {unknown: updates{advance, rewind, advance}, requestDelay: stallDuration, expected: ErrUnorderedChange},
		"recreated ref":           {unknown: updates{advance, deletion, creation}, requestDelay: stallDuration, expected: ErrUnorderedChange},
		"no stall":                {unknown: updates{advance, rewind}},
		"old rollback":            {unknown: updates{advance, rewind}, age: 2 * maxClockDifference, requestDelay: stallDuration},
		"rollback before arrival": {unknown: updates{advance, rewind}, age: 2 * arrivalOrderMargin, requestDelay: stallDuration},
		"known rollback":          {known: updates{advance, rewind}, unknown: updates{advance}, requestDelay: stallDuration},
		"known advance":           {known: updates{advance}, unknown: updates{rewind}, requestDelay: stallDuration},
		"deletion of another ref": {unknown: updates{newBranchUpdate(2, newID(2), object.ID{}), advance}, requestDelay: stallDuration},
	} {
		runCase := func(t *testing.T, hasClockSample bool) {
			memory, writer := newHistory(t, 2)
			submitUpdates := func(pending updates) {
				for _, update := range pending {
					var preceding updates
					for index := range test.precedingRefCount {
						preceding = append(preceding, newBranchUpdate(100*int(writer.getState().Slot)+index, object.ID{}, newID(1)))
					}
					result, err := writer.Submit(t.Context(), repostate.Operation{ValidatedAt: syncLog(t, writer).Slot, Push: &repostate.Push{Updates: append(preceding, update)}}, nil)
					require.NoError(t, err, name)
					require.True(t, result.Verdict.IsAccepted(), name)
				}
			}
			submitUpdates(test.known)
			log := openLog(t, memory, Options{})
			if hasClockSample {
				log.client.options.StoreClock.AddSample(time.Now().Truncate(time.Second), time.Now())
			}
			syncLog(t, log)
			submitUpdates(test.unknown)
			time.Sleep(test.age)
			ctx, body := log.WatchBody(t.Context(), http.NoBody)
			_, _ = io.ReadAll(body)
			time.Sleep(test.requestDelay)
			state := syncLog(t, log)
			ref, err := log.GetRef(ctx, state, advance.Name)
			require.NoError(t, err, name)
			require.ErrorIs(t, log.CheckMergeNotRolledBack(ctx, state, ref), test.expected, name)
		}
		synctest.Test(t, func(t *testing.T) { runCase(t, true) })
		if name != "rollback before arrival" { // Only the store's clock proves that order.
			synctest.Test(t, func(t *testing.T) { runCase(t, false) })
		}
	}
}
