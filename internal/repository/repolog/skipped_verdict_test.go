package repolog

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logwriter"
)

// The deletion of a ref needs a block of the table, which is collected while the pusher is paused.
func TestPausedPusherWithALostRefTableDoesNotReplayTheLog(t *testing.T) {
	const earlierSlotCount = 300
	for _, strategy := range []logwriter.Strategy{logwriter.Cooperative, logwriter.Group} { // Only the first decides the upload of the pusher.
		runWithDetachedRefs(t, func(t *testing.T, store objstore.Store, writer *Log) {
			createBranches(t, writer, 10_001, 10_000+earlierSlotCount)
			require.NoError(t, writer.Settle(t.Context()))
			time.Sleep(time.Minute)
			recorder := storetest.NewRecorder(store, testLatency)
			paused := openLog(t, interceptOnce(recorder, objstore.KindPut, func(send func() error) error {
				err := send()
				other := openLog(t, storetest.NewRecorder(store, testLatency), Options{MaxInlineRefCount: 100, Strategy: strategy})
				updateBranch(t, writer, 2000, newID(2000), object.ID{})
				createBranches(t, other, 20_001, 20_060)
				assert.NoError(t, other.Settle(t.Context()))
				time.Sleep(time.Minute)
				recorder.Reset()
				return err
			}), Options{MaxInlineRefCount: 100})
			syncLog(t, paused)

			result, err := submitPush(t.Context(), paused, newBranchUpdate("paused", object.ID{}, newID("paused")))
			require.NoError(t, err)
			assert.Zero(t, result.Verdict)
			assert.Equal(t, strategy == logwriter.Cooperative, result.IsReplayed())
			slotReadCount := 0
			for _, request := range recorder.GetStats().Requests {
				if request.Kind == objstore.KindGet && strings.HasPrefix(request.Key, keys.GetSlotsPrefix(testRepository)) {
					slotReadCount++
				}
			}
			assert.Less(t, slotReadCount, earlierSlotCount/2)
			assert.Equal(t, 1, countDecisions(t, store)["refs/heads/paused"])
			assert.Equal(t, syncLog(t, writer).GetPosition(), syncLog(t, paused).GetPosition())
			requireBranch(t, paused, syncLog(t, paused), 2000, object.ID{})
		})
	}
}
