package repository_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/admission/admissiontest"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestCommitWaitsForTheMemoryOfLargeSlotsOfOtherInstances(t *testing.T) {
	const refCount, busyTime = 10_000, time.Minute
	var violation error
	synctest.Test(t, func(t *testing.T) {
		store, commit := objstore.NewMemory(), maintenancetest.NewCommit("base")
		instance, other := maintenancetest.StartInstance(t, store), maintenancetest.StartInstance(t, store)
		slot := instance.Push("acme/app", "main", maintenancetest.Commit{}, commit).State.Slot
		updates := make([]repostate.RefUpdate, 1+refCount)
		for index := range updates {
			updates[index] = repostate.RefUpdate{Name: fmt.Sprintf("refs/heads/%05d", index), New: commit.ID}
		}
		require.True(t, other.Submit("acme/app", repostate.Operation{Push: &repostate.Push{Updates: updates[1:]}}).Verdict.IsAccepted())
		ctx, _ := admissiontest.NewBusyContext(t, admission.Memory, busyTime)
		startedAt := time.Now()

		result, err := instance.Open("acme/app").Log.Submit(ctx, repostate.Operation{ValidatedAt: slot, Push: &repostate.Push{Updates: updates[:1]}}, nil)

		require.NoError(t, err)
		require.Equal(t, 2+refCount, result.State.Refs.Len())
		if time.Since(startedAt) < busyTime {
			violation = fmt.Errorf("a slot of %d refs was applied without free memory", refCount)
		}
	})
	knownbug.ExpectFailure(t, violation, "applied without free memory")
}
