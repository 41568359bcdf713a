package repoadmin_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

func TestDelayedRefRestorationFailsOnlyAfterAnUnorderedChange(t *testing.T) {
	const name, delay = "acme/app", 4 * time.Second
	base := maintenancetest.NewCommit("base")
	second := maintenancetest.NewCommit("second", base)
	third := maintenancetest.NewCommit("third", second)
	for description, test := range map[string]struct {
		stallDuration, searchDuration time.Duration
		// unknownValues holds the values of main after second, which the restoring instance has not read.
		unknownValues []maintenancetest.Commit
		expected      error
		requestID     repostate.RequestID
	}{
		"keyed, stall and push":      {stallDuration: delay, unknownValues: []maintenancetest.Commit{third}, requestID: 1, expected: repolog.ErrOutcomeUnknown},
		"stall":                      {stallDuration: delay},
		"stall, repetition and push": {stallDuration: delay, unknownValues: []maintenancetest.Commit{base, third}, expected: commit.ErrUnorderedChange},
		"rollback and slow search":   {searchDuration: delay, unknownValues: []maintenancetest.Commit{third, second}},
	} {
		t.Run(description, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := objstore.NewMemory()
				type requestKey struct{}
				writer := maintenancetest.StartInstance(t, store)
				restorer := maintenancetest.StartInstance(t, objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
					if ctx.Value(requestKey{}) != nil && request.Key == keys.GetSlotKey(name, 2) {
						time.Sleep(test.searchDuration)
					}
					return send(ctx)
				}))
				writer.Push(name, "main", maintenancetest.Commit{}, base)
				writer.Push(name, "main", base, second)
				restorer.Sync(name)
				writer.Push(name, "topic", maintenancetest.Commit{}, third)
				tip := second
				for _, next := range test.unknownValues {
					writer.Push(name, "main", tip, next)
					tip = next
				}
				ctx := context.WithValue(t.Context(), requestKey{}, true)
				precondition := restorer.Open(name).Committer.BindPrecondition(t.Context(), commit.Precondition{})
				time.Sleep(test.stallDuration)
				_, err := restorer.Node.Admin.WithRequest(commit.Request{ID: test.requestID, Precondition: precondition}).RestoreRef(ctx, "operator", name, repoadmin.RestoreRefOptions{Ref: "main", Slot: 1})
				require.ErrorIs(t, err, test.expected)
				if err == nil {
					tip = base
				}
				assert.Equal(t, tip.ID, writer.Sync(name).GetHeadID())
			})
		})
	}
}

// restoreAfterChanges moves a branch through the commits with the given indexes, of which 3 deletes it, and restores it to commit 0 right afterwards.
// The request stalls, or with isPaused it waits at an instance that was paused before the changes.
func restoreAfterChanges(t *testing.T, isPaused, isLastChangeLater bool, commitIndexes ...int) (err error) {
	const name = "acme/app"
	commits := []maintenancetest.Commit{maintenancetest.NewCommit("0"), maintenancetest.NewCommit("1"), maintenancetest.NewCommit("2"), {}}
	synctest.Test(t, func(t *testing.T) {
		store := objstore.NewMemory()
		writer, restorer := maintenancetest.StartInstance(t, store), maintenancetest.StartInstance(t, store)
		writer.Push(name, "main", maintenancetest.Commit{}, commits[0])
		slot := writer.Push(name, "topic", maintenancetest.Commit{}, commits[0]).Slot
		time.Sleep(3 * time.Minute) // A recent creation of the branch equals its restoration after a deletion.
		restorer.Sync(name)
		restorer.Node.Clock.AddSample(time.Now().Truncate(time.Second), time.Now())
		ctx, tip := t.Context(), commits[0]
		var precondition commit.Precondition
		if isPaused {
			precondition.PausedAt = time.Now()
		}
		pushCommits := func(indexes []int) {
			for _, index := range indexes {
				time.Sleep(10 * time.Millisecond)
				writer.Push(name, "topic", tip, commits[index])
				tip = commits[index]
			}
		}
		earlierCount := len(commitIndexes)
		if isLastChangeLater {
			earlierCount--
		}
		pushCommits(commitIndexes[:earlierCount])
		time.Sleep(orderMargin)
		precondition = restorer.Open(name).Committer.BindPrecondition(ctx, precondition)
		pushCommits(commitIndexes[earlierCount:])
		time.Sleep(4 * time.Second)
		_, err = restorer.Node.Admin.WithRequest(commit.Request{Precondition: precondition}).RestoreRef(ctx, "operator", name, repoadmin.RestoreRefOptions{Ref: "topic", Slot: slot})
	})
	return err
}

func TestDelayedRefRestorationAppliesAfterEarlierChanges(t *testing.T) {
	for _, commitIndexes := range [][]int{{1}, {3}, {1, 2}, {1, 3}} {
		assert.NoError(t, restoreAfterChanges(t, false, false, commitIndexes...), commitIndexes)
		assert.ErrorIs(t, restoreAfterChanges(t, false, true, commitIndexes...), commit.ErrUnorderedChange, commitIndexes)
	}
	assert.ErrorIs(t, restoreAfterChanges(t, true, false, 1), commit.ErrUnorderedChange)
	assert.ErrorIs(t, restoreAfterChanges(t, true, false, 3), commit.ErrUnorderedChange)
	assert.ErrorIs(t, restoreAfterChanges(t, true, false, 1, 2), commit.ErrUnorderedChange)
	assert.ErrorIs(t, restoreAfterChanges(t, true, false, 1, 0, 2), commit.ErrUnorderedChange)
	assert.ErrorIs(t, restoreAfterChanges(t, false, true, 1, 0, 3), commit.ErrUnorderedChange)
}

func TestDelayedDeliberateRefRestorationIsApplied(t *testing.T) {
	require.NoError(t, restoreAfterChanges(t, false, false, 1, 0, 2))
}
