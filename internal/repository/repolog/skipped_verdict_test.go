package repolog

import (
	"context"
	"crypto/sha256"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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
		if operation.AddLFSObjects != nil {
			added := operation.AddLFSObjects.Objects[0]
			require.NoError(t, store.Put(t.Context(), added.LFSPrefix+added.OID, objstore.NewBody(make([]byte, added.Size))))
		}
		recorder := storetest.NewRecorder(store, testLatency)
		paused := openLog(t, interceptOnce(recorder, objstore.KindPut, func(send func() error) error {
			err := send()
			other := openLog(t, storetest.NewRecorder(store, testLatency), Options{MaxInlineRefCount: 100, Strategy: strategy})
			commitWithoutRefLookups(t, writer, newBranchDeletion(2000))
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

func TestPausedWriteWithALostRefTableDoesNotReplayTheLog(t *testing.T) {
	lfsObject := repostate.LFSObject{OID: fmt.Sprintf("%x", sha256.Sum256([]byte{0})), Size: 1, LFSPrefix: keys.GetLFSPrefix(testRepository, 1)}
	for name, operation := range map[string]repostate.Operation{
		"settings":       {Configure: &repostate.Configure{Protect: []string{"refs/tags/*"}}},
		"Git LFS upload": {AddLFSObjects: &repostate.AddLFSObjects{Objects: []repostate.LFSObject{lfsObject}}},
		"reservation":    {ReserveRef: &repostate.ReserveRef{Ref: "refs/heads/main", LifetimeSeconds: 5}},
	} {
		result, slotReadCount := submitAcrossTableLoss(t, logwriter.Cooperative, operation)
		assert.True(t, result.IsReplayed(), name)
		assert.Less(t, slotReadCount, pausedLogSlotCount/2, name)
	}
}

// pausedInstance is the Log of an instance whose ref table is collected during a pause. Its replays wait until replayGate is closed.
type pausedInstance struct {
	*Log
	replayGate  chan struct{}
	replayCount atomic.Int64
	// loseTable runs change and deletes a ref on other instances, and collects the table.
	loseTable func(change func())
	// afterUpload, unless nil, runs once after the next upload is stored.
	afterUpload func()
}

func runWithPausedInstance(t *testing.T, test func(t *testing.T, writer *Log, paused *pausedInstance)) {
	runWithDetachedRefs(t, func(t *testing.T, store objstore.Store, writer *Log) {
		createBranches(t, writer, 10_001, 10_000+pausedLogSlotCount)
		require.NoError(t, writer.Settle(t.Context()))
		time.Sleep(time.Minute)
		paused := &pausedInstance{replayGate: make(chan struct{}), loseTable: func(change func()) {
			other := openLog(t, storetest.NewRecorder(store, testLatency), Options{MaxInlineRefCount: 100})
			commitWithoutRefLookups(t, writer, newBranchDeletion(2000))
			createBranches(t, other, 20_001, 20_060)
			change()
			assert.NoError(t, other.Settle(t.Context()))
			time.Sleep(time.Minute)
		}}
		uploader := interceptOnce(storetest.NewRecorder(store, testLatency), objstore.KindPut, func(send func() error) error {
			err := send()
			if paused.afterUpload != nil {
				paused.afterUpload()
			}
			return err
		})
		paused.Log = openLog(t, objstore.Intercept(uploader, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if request.Kind == objstore.KindGet && request.Key == keys.GetSlotKey(testRepository, pausedLogSlotCount/2) {
				paused.replayCount.Add(1)
				select {
				case <-paused.replayGate:
				case <-ctx.Done():
				}
			}
			return send(ctx)
		}), Options{MaxInlineRefCount: 100})
		test(t, writer, paused)
	})
}

// requirePromptRead fails if a read of the newest state waits for a replay.
func (p *pausedInstance) requirePromptRead(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	state, err := p.ReadState(ctx, Fresh)
	require.NoError(t, err)
	ref, err := p.Refs.GetRef(ctx, state, newBranchUpdate(20_060, object.ID{}, object.ID{}).Name)
	require.NoError(t, err)
	require.Equal(t, newID(20_060), ref.ID)
}

func TestReplayForTheStatesOfAnOperationDelaysNoRead(t *testing.T) {
	for name, operation := range map[string]repostate.Operation{
		"pin of a fork":    {AddPin: &repostate.AddPin{Holder: "acme/fork"}},
		"replaced setting": {Configure: &repostate.Configure{Protect: []string{"refs/tags/*"}}},
	} {
		runWithPausedInstance(t, func(t *testing.T, writer *Log, paused *pausedInstance) {
			paused.afterUpload = func() {
				paused.loseTable(func() {
					commitOperation(t, writer, repostate.Operation{Configure: &repostate.Configure{Unprotect: []string{"refs/tags/*"}}})
				})
			}
			operation.ValidatedAt = syncLog(t, paused.Log).Slot
			var result Result
			var err error
			var submission sync.WaitGroup
			submission.Go(func() { result, err = paused.Submit(t.Context(), operation, nil) })
			time.Sleep(2 * time.Minute)
			paused.requirePromptRead(t)
			close(paused.replayGate)
			submission.Wait()

			require.NoError(t, err, name)
			require.Zero(t, result.Verdict, name)
			require.False(t, result.IsReplayed(), name)
			expected, err := writer.History.LoadStateAt(t.Context(), result.Slot)
			require.NoError(t, err)
			assert.Equal(t, expected.GetPosition(), result.State.GetPosition(), name)
			assert.Equal(t, expected.Refs.Len(), result.State.Refs.Len(), name)
			assert.Equal(t, expected.Protected, result.GetStateAfterOperation().Protected, name)
			assert.Equal(t, result.Slot-1, result.Previous.Slot, name)
			assert.Less(t, result.State.Slot, syncLog(t, paused.Log).Slot, name)
		})
	}
}

func TestReadOfAnOldStateWithALostRefTable(t *testing.T) {
	getName := func(branch int) string { return newBranchUpdate(branch, object.ID{}, object.ID{}).Name }
	runWithPausedInstance(t, func(t *testing.T, writer *Log, paused *pausedInstance) {
		state := syncLog(t, paused.Log)
		paused.loseTable(func() {
			updateBranch(t, writer, 1000, newID(1000), newID("later"))
		})
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		ref, err := paused.Refs.GetRef(ctx, state, "refs/tags/absent", getName(7))
		require.NoError(t, err, "an unchanged ref needs no replay")
		assert.Equal(t, newID(7), ref.ID)

		close(paused.replayGate)
		requireBranch(t, paused.Log, state, 1000, newID(1000))
		requireBranch(t, paused.Log, state, 2000, newID(2000))
		requireBranch(t, paused.Log, state, 20_001, object.ID{})
	})
}

func TestReplayOfAnOldStateIsNotRepeatedForTheCachedOne(t *testing.T) {
	runWithPausedInstance(t, func(t *testing.T, _ *Log, paused *pausedInstance) {
		state := syncLog(t, paused.Log)
		paused.loseTable(func() {})
		var load sync.WaitGroup
		load.Go(func() {
			refs, err := paused.Refs.LoadAllRefs(t.Context(), state)
			if assert.NoError(t, err) {
				assert.Equal(t, detachedBranchCount+pausedLogSlotCount, refs.Refs.Len())
			}
		})
		time.Sleep(time.Minute)
		paused.requirePromptRead(t)
		close(paused.replayGate)
		load.Wait()
		assert.EqualValues(t, 1, paused.replayCount.Load())
	})
}
