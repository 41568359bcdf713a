package backup_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/purge"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

func TestSnapshotReplacesTheSlotsThatWereCapturedDuringAnErasure(t *testing.T) {
	const name = "globex/app"
	for pausedSlot := uint64(1); pausedSlot <= 3; pausedSlot++ {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.pushBranch(name, "first")
			f.pushBranch(name, "second")
			f.createSnapshot()
			f.deleteRepository(name)
			_, err := f.Node.Maintainer.PurgeStore(t.Context(), name, purge.Request{}, maintenance.Observer{})
			require.NoError(t, err)
			pause := f.PauseBefore(func(request objstore.Request) bool {
				return request.Kind == objstore.KindPut && request.Key == keys.GetSlotKey(name, pausedSlot)
			})
			done := make(chan error, 1)
			go func() { done <- f.Node.Maintainer.EraseLog(t.Context(), name) }()
			<-pause.Reached
			time.Sleep(time.Millisecond)
			f.createSnapshot()
			pause.Resume()
			require.NoError(t, <-done)

			f.createSnapshot()
			require.Equal(t, readSlots(t, f.source, name), readSlots(t, f.restoreSnapshot(3), name), "paused slot %d", pausedSlot)
		})
	}
}
