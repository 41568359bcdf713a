package repolog

import (
	"runtime"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestConcurrentProbesDecodeALargeSlotOnce(t *testing.T) {
	const updateCount, probeCount = 40_000, 16
	push, memory := &repostate.Push{}, objstore.NewMemory()
	for branch := range updateCount {
		push.Updates = append(push.Updates, newBranchUpdate(branch, object.ID{}, newID(0)))
	}
	rejection := repostate.Decision{Operation: &repostate.Operation{Push: push}, Verdict: repostate.Verdict{Code: repostate.Stale}}
	record := repostate.SlotRecord{Slot: 1, Decisions: repostate.DecisionList{rejection}}
	require.NoError(t, memory.Create(t.Context(), keys.GetSlotKey(testRepository, 1), record.Encode()))
	synctest.Test(t, func(t *testing.T) {
		log, _ := openRecordedLog(t, memory)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		var probes sync.WaitGroup
		for range probeCount {
			probes.Go(func() { assert.NoError(t, log.prober.ProbeSlot(t.Context(), 1)) })
		}
		probes.Wait()
		runtime.ReadMemStats(&after)
		assert.EqualValues(t, 1, log.Reader.GetState().Slot)
		assert.Less(t, after.Mallocs-before.Mallocs, uint64(3*updateCount), "one decoding allocates a name and an ID per update")
	})
}
