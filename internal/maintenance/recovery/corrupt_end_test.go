package recovery_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

func TestMissingLastSlotAfterACorruptOneIsReported(t *testing.T) {
	for _, missingSlot := range []string{"old", "recent", "none"} {
		runWithFixture(t, missingSlot, func(t *testing.T, f *fixture) {
			f.pushBranch(web, "first")
			uploadKey := f.pushBranch(web, "main")
			if missingSlot == "old" {
				uploadKey = f.pushBranch(web, "topic")
			}
			if time.Sleep(month); missingSlot == "recent" {
				uploadKey = f.pushBranch(web, "topic")
			}
			f.pushBranch(other, "main")
			f.removeSlots(web, 3, 3)
			require.NoError(t, f.store.Put(t.Context(), keys.GetSlotKey(web, 2), objstore.NewBody([]byte("damaged"))))
			f.recoverBucket()
			f.repairLog(web)

			if failedNames := f.collectForADay(web); missingSlot != "none" {
				require.NotEmpty(t, maintenancetest.ListKeys(t, f.store, uploadKey))
				f.discardMissingLogs()
			} else {
				require.Empty(t, failedNames)
			}
			require.Empty(t, f.collectForADay(web))
			f.requireBranches(web, "first", "main")
		})
	}
}

func TestMissingLastSlotAfterAnUnreadableOneIsReported(t *testing.T) {
	runWithFixture(t, "in place", func(t *testing.T, f *fixture) {
		for _, branch := range []string{"first", "unreadable", "main"} {
			f.pushBranch(web, branch)
		}
		uploadKey := f.pushBranch(web, "topic")
		time.Sleep(month)
		f.pushBranch(other, "main")
		f.removeSlots(web, 4, 4)
		f.failReads(keys.GetSlotKey(web, 2))
		f.recoverBucket()
		f.repairLog(web)

		require.Equal(t, []reponame.Name{web}, f.collectForADay(web))
		require.NotEmpty(t, maintenancetest.ListKeys(t, f.store, uploadKey))
	})
}
