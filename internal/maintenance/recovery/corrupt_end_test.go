package recovery_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

func TestMissingLastSlotAfterACorruptOneIsReported(t *testing.T) {
	for _, lacksSlot := range []bool{true, false} {
		runWithFixture(t, fmt.Sprintf("lacks a slot: %t", lacksSlot), func(t *testing.T, f *fixture) {
			f.pushBranch(web, "first")
			uploadKey := f.pushBranch(web, "main")
			if lacksSlot {
				uploadKey = f.pushBranch(web, "topic")
			}
			time.Sleep(month)
			f.pushBranch(other, "main")
			f.removeSlots(web, 3, 3)
			require.NoError(t, f.store.Put(t.Context(), keys.GetSlotKey(web, 2), objstore.NewBody([]byte("damaged"))))
			f.recoverBucket()
			f.repairLog(web)

			if failedNames := f.collectForADay(web); lacksSlot {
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
