package httpserver_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/service/writelimit"
)

// sendAfterRateWait is sendWrite to a new instance whose requests for rate tickets take long enough to make a write late.
func (f *keyedFleet) sendAfterRateWait(write encodedWrite) string {
	const ticketLatency = 2500 * time.Millisecond
	store := objstore.Intercept(f.store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		if strings.HasPrefix(request.Key, keys.RatesRoot) {
			time.Sleep(ticketLatency)
		}
		return send(ctx)
	})
	startedAt := time.Now()
	result := f.sendWrite(maintenancetest.StartInstance(f.t, store), write, "")
	require.Greater(f.t, time.Since(startedAt), ticketLatency)
	return result
}

func TestAPIWriteThatWaitsForTheWriteRateIsNotLate(t *testing.T) {
	runWithKeyedFleet(t, writelimit.Limits{MaxWritesPerMinute: 60}, func(f *keyedFleet) {
		advanceAndRollBack(f.t, f.first)
		repetition := encodeCall("/acme/app/refs", fmt.Sprintf(`{"updates": [{"ref": "main", "old": "%s", "new": "%s"}]}`, baseCommit.ID, nextCommit.ID))
		require.Equal(f.t, "200", f.sendAfterRateWait(repetition))
	})
}

func TestLFSUploadThatWaitsForTheWriteRateIsNotLate(t *testing.T) {
	const content = "content"
	oid := fmt.Sprintf("%x", sha256.Sum256([]byte(content)))
	runWithKeyedFleet(t, writelimit.Limits{MaxWritesPerMinute: 60}, func(f *keyedFleet) {
		upload := encodedWrite{http.MethodPut, "/acme/app/info/lfs/objects/" + oid, content}
		require.Empty(f.t, f.sendWrite(f.first, upload, ""))
		f.deleteRepository()
		require.Empty(f.t, f.sendAfterRateWait(upload))
		_, isRegistered := f.first.Sync(keyedRepository).LFSObjects.Get(oid)
		require.True(f.t, isRegistered)
	})
}
