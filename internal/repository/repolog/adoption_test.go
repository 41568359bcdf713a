package repolog

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// runCombiner pushes the branches 101 to 108 back to back, so that the Log lists uploads.
func runCombiner(t *testing.T, store objstore.Store, options Options) *repostate.State {
	t.Helper()
	log := openLog(t, storetest.NewRecorder(store, testLatency), options)
	createBranches(t, log, 101, 108)
	time.Sleep(time.Second)
	return syncLog(t, log)
}

func TestCombinerSkipsUploadsThatFollowALostSlot(t *testing.T) {
	for _, isBodyOnly := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			memory := objstore.NewMemory()
			createBranches(t, openLog(t, memory, Options{ManifestInBodyOnly: isBodyOnly}), 1, 4)
			time.Sleep(time.Second)
			require.NoError(t, memory.Delete(t.Context(), listKeys(t, memory, keys.GetSlotsPrefix(testRepository))[:3]...))

			runCombiner(t, memory, Options{})
			counts := countDecisions(t, memory)
			assert.Equal(t, 1, counts["refs/heads/2"], "the upload whose anchor is slot 1")
			assert.Zero(t, counts["refs/heads/3"]+counts["refs/heads/4"])
		})
	}
}

func TestCombinerReadsAnAnchorThatACheckpointSkipped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, _ := newHistory(t, checkpointInterval-1)
		storeUndecidedUpload(t, memory)
		createBranches(t, openLog(t, memory, Options{Strategy: Group}), checkpointInterval, checkpointInterval)
		time.Sleep(time.Second)
		runCombiner(t, memory, Options{})
		assert.Equal(t, 1, countDecisions(t, memory)["refs/heads/crashed"])
	})
}

func TestCombinerSkipsUploadsFromBeforeItsProcess(t *testing.T) {
	for name, operation := range map[string]repostate.Operation{
		"deletion":     {Delete: &repostate.Delete{}},
		"ref deletion": {Push: &repostate.Push{Updates: []repostate.RefUpdate{newBranchUpdate(2, newID(2), object.ID{})}}},
		"push with an absent pack": {
			Pack: &repostate.Pack{Key: keys.GetPackKey(testRepository, 2, [32]byte{}), Base: 2},
			Push: &repostate.Push{Updates: []repostate.RefUpdate{newBranchUpdate(2, newID(2), newID(3))}},
		},
	} {
		for _, isRestored := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				memory, _ := newHistory(t, 2)
				startTime := time.Now()
				crashing := interceptOnce(memory, objstore.KindPut, func(send func() error) error { return errors.Join(send(), errInjected) })
				operation.Actor, operation.ValidatedAt = "crashed", 2
				_, err := openLog(t, crashing, Options{}).Submit(t.Context(), operation, nil)
				require.ErrorIs(t, err, ErrOutcomeUnknown)
				if time.Sleep(time.Second); isRestored {
					startTime = time.Now()
				}

				log := openLog(t, storetest.NewRecorder(memory, testLatency), Options{GetStartTime: func() time.Time { return startTime }})
				for range 8 {
					_, err := log.Submit(t.Context(), repostate.Operation{Fence: &repostate.Fence{}}, nil)
					require.NoError(t, err)
				}
				isDecided := false
				for record, err := range log.ReadRecords(t.Context(), 1, syncLog(t, log).Slot) {
					require.NoError(t, err)
					for _, decision := range record.Decisions {
						isDecided = isDecided || decision.Operation.Actor == operation.Actor
					}
				}
				assert.Equal(t, !isRestored, isDecided, name)
			})
		}
	}
}
