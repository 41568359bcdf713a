package repolog

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logwriter"
)

// MinIO ignores the condition of a PUT if it fails to read the existing object. This PUT arrives after the first writer has read its slot back.
func TestPushSurvivesAStoreThatOverwritesItsSlot(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		memory, _ := newHistory(t, 1)
		overwriting := interceptOnce(newOverwritingStore(memory), objstore.KindCreate, func(send func() error) error {
			createBranches(t, openLog(t, newOverwritingStore(memory), Options{Strategy: logwriter.Group}), 2, 2)
			return send()
		})
		createBranches(t, openLog(t, overwriting, Options{Strategy: logwriter.Group}), 3, 3)
		if countDecisions(t, memory)["refs/heads/2"] == 0 {
			violation = fmt.Errorf("the acknowledged push of refs/heads/2 is not in the log of %s", testRepository)
		}
	})
	knownbug.ExpectFailure(t, violation, "refs/heads/2 is not in the log")
}

// By default, MinIO and versitygw acknowledge a write before it is synced.
func TestPushSurvivesAStoreThatLosesItsSlot(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		memory, _ := newHistory(t, 2)
		require.NoError(t, memory.Delete(t.Context(), keys.GetSlotKey(testRepository, 2)))
		if refCount := syncLog(t, openLog(t, memory, Options{})).Refs.Len(); refCount != 2 {
			violation = fmt.Errorf("the log has %d of 2 acknowledged refs", refCount)
		}
	})
	knownbug.ExpectFailure(t, violation, "has 1 of 2 acknowledged refs")
}

// MinIO locks a key from the header of a conditional PUT until its idle timeout.
func TestPushIsNotDelayedByAPartialSlotWrite(t *testing.T) {
	const lockDuration, maxDuration = 30 * time.Second, 10 * time.Second
	var violation error
	synctest.Test(t, func(t *testing.T) {
		memory, _ := newHistory(t, 1)
		start := time.Now()
		log, _ := openRecordedLog(t, objstore.Intercept(memory, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if request.Key == keys.GetSlotKey(testRepository, 2) {
				ctxtime.Sleep(ctx, lockDuration-time.Since(start))
			}
			return send(ctx)
		}))
		createBranches(t, log, 2, 2)
		if duration := time.Since(start); duration > maxDuration {
			violation = fmt.Errorf("the push took %s, expected at most %s", duration, maxDuration)
		}
	})
	knownbug.ExpectFailure(t, violation, "the push took 30")
}
