package repoadmin_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

func TestNewBranchIsAcceptedWithAMassDeletionDuringEveryAttempt(t *testing.T) {
	runWithSource(t, func(t *testing.T, store objstore.Store, other instance) {
		const maxUploadCount = 10
		uploadCount := 0
		deletingStore := objstore.Intercept(store, func(ctx context.Context, call objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if _, isUpload := keys.ParseUploadKey(call.Key); isUpload && call.Kind == objstore.KindPut && uploadCount < maxUploadCount {
				uploadCount++
				assert.NoError(t, overflowTombstones(ctx, other))
			}
			return send(ctx)
		})
		sendRequests(t, startInstance(t, deletingStore), newPushRequest("topic", noCommit, secondCommit))
		require.Equal(t, 1, uploadCount)
		maintenancetest.RequireIntact(t, store, sourceName)
	})
}

func TestConcurrentChangesOfDifferentSettingsShareSlots(t *testing.T) {
	runWithSource(t, func(t *testing.T, store objstore.Store, other instance) {
		const callCount = 100
		server := startInstance(t, storetest.NewRecorder(store, 50*time.Millisecond))
		var calls sync.WaitGroup
		for index := range callCount {
			calls.Go(func() {
				assert.NoError(t, newConfigureRequest(repoadmin.Changes{Protect: []string{fmt.Sprint("branch-", index)}})(t.Context(), server))
			})
		}
		calls.Wait()
		state := other.Sync(sourceName)
		require.Len(t, state.Protected, callCount)
		require.Less(t, state.Slot, uint64(callCount/5))
		maintenancetest.RequireIntact(t, store, sourceName)
	})
}
