package repolog

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logwriter"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const pausedLogSlotCount = 300

// submitAcrossTableLoss pauses the author of operation after its upload, while a ref is deleted and the ref table that this needs is
// collected. Only a writer with the strategy Cooperative decides that upload. It returns the number of slots that the author then reads.
func submitAcrossTableLoss(t *testing.T, strategy logwriter.Strategy, operation repostate.Operation) (result Result, slotReadCount int) {
	runWithDetachedRefs(t, func(t *testing.T, store objstore.Store, writer *Log) {
		createBranches(t, writer, 10_001, 10_000+pausedLogSlotCount)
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
		operation.ValidatedAt = syncLog(t, paused).Slot

		var err error
		result, err = paused.Submit(t.Context(), operation, nil)
		require.NoError(t, err)
		assert.Zero(t, result.Verdict)
		for _, request := range recorder.GetStats().Requests {
			if request.Kind == objstore.KindGet && strings.HasPrefix(request.Key, keys.GetSlotsPrefix(testRepository)) {
				slotReadCount++
			}
		}
		assert.Equal(t, syncLog(t, writer).GetPosition(), syncLog(t, paused).GetPosition())
		requireBranch(t, paused, syncLog(t, paused), 2000, object.ID{})
		if operation.Push != nil {
			assert.Equal(t, 1, countDecisions(t, store)[operation.Push.Updates[0].Name])
		}
	})
	return result, slotReadCount
}

func TestPausedPusherWithALostRefTableDoesNotReplayTheLog(t *testing.T) {
	push := &repostate.Push{Updates: []repostate.RefUpdate{newBranchUpdate("paused", object.ID{}, newID("paused"))}}
	for _, strategy := range []logwriter.Strategy{logwriter.Cooperative, logwriter.Group} {
		result, slotReadCount := submitAcrossTableLoss(t, strategy, repostate.Operation{Push: push})
		assert.Equal(t, strategy == logwriter.Cooperative, result.IsReplayed())
		assert.Less(t, slotReadCount, pausedLogSlotCount/2)
	}
}

func TestPausedChangeOfSettingsWithALostRefTableDoesNotReplayTheLog(t *testing.T) {
	configure := repostate.Operation{Configure: &repostate.Configure{Protect: []string{"refs/tags/*"}}}
	var violation error
	if _, slotReadCount := submitAcrossTableLoss(t, logwriter.Cooperative, configure); slotReadCount >= pausedLogSlotCount/2 {
		violation = fmt.Errorf("the instance read %d slots", slotReadCount)
	}
	knownbug.ExpectFailure(t, violation, "the instance read")
}
