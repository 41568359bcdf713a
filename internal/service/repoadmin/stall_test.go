package repoadmin_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// writeCreationAndDeletion appends two slots for the branch topic, as a writer whose clock is off by clockOffset.
func writeCreationAndDeletion(t *testing.T, store objstore.Store, state *repostate.State, actor string, clockOffset time.Duration) {
	for index, update := range []repostate.RefUpdate{{Name: "refs/heads/topic", New: firstCommit.ID}, {Name: "refs/heads/topic", Old: firstCommit.ID}} {
		record := state.Decide([]repostate.Proposal{{
			UploadWindow: repostate.UploadWindow{ID: repostate.UploadID{byte(index)}, Expiry: state.Slot + 1},
			Operation:    &repostate.Operation{Actor: actor, ValidatedAt: state.Slot, Push: &repostate.Push{Updates: []repostate.RefUpdate{update}}},
		}}, repostate.Stamp{Time: repostate.NewTimestamp(time.Now().Add(clockOffset))})
		require.NoError(t, store.Create(t.Context(), keys.GetSlotKey(sourceName, record.Slot), record.Encode()))
		state = state.Apply(record)
		time.Sleep(2 * time.Millisecond)
	}
}

func TestStalledPushFailsOnlyIfItMayBeARepetition(t *testing.T) {
	for name, scenario := range map[string]struct {
		// changeDelay is the time from the arrival to the changes, or 0 if they precede it.
		stallDuration, changeDelay, clockOffset time.Duration
		actor                                   string
		// isRepeated means that the changes create the branch at the commit of the push.
		isRepeated bool
		expected   error
	}{
		"another actor, short stall":                 {stallDuration: 20 * time.Second},
		"another actor, long stall":                  {stallDuration: 3 * time.Minute},
		"earlier changes, short stall":               {stallDuration: 20 * time.Second, actor: "tester"},
		"earlier changes, long stall":                {stallDuration: 3 * time.Minute, actor: "tester"},
		"equal push of unproven order":               {stallDuration: 20 * time.Second, actor: "tester", isRepeated: true, expected: commit.ErrUnorderedChange},
		"later changes":                              {20 * time.Second, 10 * time.Millisecond, 0, "", true, commit.ErrUnorderedChange},
		"later changes, new commit":                  {20 * time.Second, 10 * time.Millisecond, 0, "", false, nil},
		"later changes, within the skew":             {20 * time.Second, 10 * time.Millisecond, -time.Second, "", true, commit.ErrUnorderedChange},
		"later changes, within the skew, new commit": {20 * time.Second, 10 * time.Millisecond, -time.Second, "", false, nil},
		"later changes, with clock skew":             {time.Minute, 5 * time.Second, -time.Hour, "", true, commit.ErrUnorderedChange},
		"later changes, with clock skew, new commit": {time.Minute, 5 * time.Second, -time.Hour, "", false, nil},
		"later own changes":                          {20 * time.Second, 10 * time.Millisecond, 0, "tester", true, commit.ErrUnorderedChange},
		"later own changes, new commit":              {20 * time.Second, 10 * time.Millisecond, 0, "tester", false, nil},
		"later repetition, with clock skew":          {time.Minute, 5 * time.Second, -time.Hour, "tester", true, commit.ErrUnorderedChange},
	} {
		t.Run(name, func(t *testing.T) {
			var pushErr error
			runWithSource(t, func(t *testing.T, store objstore.Store, _ instance) {
				var stallEnd atomic.Pointer[time.Time]
				stallEnd.Store(new(time.Now()))
				stalled := startInstance(t, objstore.Intercept(store, func(ctx context.Context, _ objstore.Request, send objstore.Sender) (objstore.Response, error) {
					time.Sleep(max(50*time.Millisecond, time.Until(*stallEnd.Load())))
					return send(ctx)
				}))
				state, done := stalled.Push(sourceName, "first", noCommit, secondCommit).State, make(chan error, 1)
				if scenario.changeDelay == 0 {
					writeCreationAndDeletion(t, store, state, scenario.actor, scenario.clockOffset)
				}
				stallEnd.Store(new(time.Now().Add(scenario.stallDuration)))
				pushed := maintenancetest.NewCommit("root")
				if scenario.isRepeated {
					pushed = firstCommit
				}
				go func() {
					done <- newPushRequest("topic", noCommit, pushed)(t.Context(), stalled)
				}()
				if scenario.changeDelay != 0 {
					time.Sleep(scenario.changeDelay)
					writeCreationAndDeletion(t, store, state, scenario.actor, scenario.clockOffset)
				}
				pushErr = <-done
			})
			require.ErrorIs(t, pushErr, scenario.expected)
		})
	}
}
