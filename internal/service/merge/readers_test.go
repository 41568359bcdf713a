package merge_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/admission/admissiontest"
)

func TestSlowRequestIsMergedOnAnInstanceWithReaders(t *testing.T) {
	const pushInterval = 2 * time.Second
	newStore := exportBranches(t, newAgentHistory(1).createRepository(t))
	synctest.Test(t, func(t *testing.T) {
		store := newStore(t)
		defer startCommitter(t, store, pushInterval)()
		instance := maintenancetest.StartInstance(t, store)
		ctx, pushPermits := admissiontest.NewContext(t, admission.Pushes, 1)
		ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
		var reader sync.WaitGroup
		defer reader.Wait()
		defer cancel()
		// Each attempt waits for the permit, and is then validated on a state that has the competing push.
		reader.Go(func() {
			for ctx.Err() == nil {
				permit, err := pushPermits.Acquire(t.Context(), 1)
				assert.NoError(t, err)
				time.Sleep(2 * pushInterval)
				instance.Sync(testRepository)
				permit.Release()
			}
		})
		assert.NoError(t, mergeBranches(ctx, instance, 1, 1))
	})
}
