package repolog

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logstore"
	"github.com/veltrane/packlog/internal/repository/logwriter"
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
		memory, _ := newHistory(t, logstore.CheckpointInterval-1)
		storeUndecidedUpload(t, memory)
		createBranches(t, openLog(t, memory, Options{Strategy: logwriter.Group}), logstore.CheckpointInterval, logstore.CheckpointInterval)
		time.Sleep(time.Second)
		runCombiner(t, memory, Options{})
		assert.Equal(t, 1, countDecisions(t, memory)["refs/heads/crashed"])
	})
}

// isOrphanAdopted stores operation as a crashed author does, and reports whether combiner then decides it.
func isOrphanAdopted(t *testing.T, store objstore.Store, operation repostate.Operation, combiner *Log) bool {
	crashing := interceptOnce(store, objstore.KindPut, func(send func() error) error { return errors.Join(send(), errInjected) })
	author := openLog(t, crashing, Options{})
	operation.Actor, operation.ValidatedAt = "crashed", syncLog(t, author).Slot
	_, err := author.Submit(t.Context(), operation, nil)
	require.ErrorIs(t, err, ErrOutcomeUnknown)
	time.Sleep(time.Second)
	for range 8 {
		_, err := combiner.Submit(t.Context(), repostate.Operation{Fence: &repostate.Fence{}}, nil)
		require.NoError(t, err)
	}
	isDecided := false
	for record, err := range combiner.History.ReadRecords(t.Context(), 1, syncLog(t, combiner).Slot) {
		require.NoError(t, err)
		for _, decision := range record.Decisions {
			isDecided = isDecided || decision.Operation.Actor == operation.Actor
		}
	}
	return isDecided
}

func TestCombinerSkipsUploadsFromBeforeItsProcess(t *testing.T) {
	refDeletion := repostate.Operation{Push: &repostate.Push{Updates: []repostate.RefUpdate{newBranchUpdate(2, newID(2), object.ID{})}}}
	for startDelay, expected := range map[time.Duration]bool{0: true, time.Second: false} {
		synctest.Test(t, func(t *testing.T) {
			memory, _ := newHistory(t, 2)
			startTime := time.Now().Add(startDelay)
			combiner := openLog(t, storetest.NewRecorder(memory, testLatency), Options{GetStartTime: func() time.Time { return startTime }})
			assert.Equal(t, expected, isOrphanAdopted(t, memory, refDeletion, combiner))
		})
	}
}

func TestCombinerSkipsRestoredUploadsWhateverTheirTimestamps(t *testing.T) {
	for _, profile := range []objstore.Profile{objstore.AWSProfile, objstore.GenericProfile} {
		t.Run(profile.Name, func(t *testing.T) { checkAdoptionOfRestoredUploads(t, profile) })
	}
}

func checkAdoptionOfRestoredUploads(t *testing.T, profile objstore.Profile) {
	const smallSkew = 2 * time.Second // Every upload appears to be recent and newer than the combiner, so mayBeDamaged is false unless the store may lose writes.
	origins, skews := []string{"incomplete backup", "complete backup", "live author"}, []time.Duration{0, smallSkew, time.Hour}
	pack := &repostate.Pack{Key: keys.GetPackKey(testRepository, 2, sha256.Sum256(nil)), Base: 2}
	lfsObject := repostate.LFSObject{OID: fmt.Sprintf("%x", sha256.Sum256(nil)), LFSPrefix: keys.GetLFSPrefix(testRepository, 1)}
	for _, test := range []struct {
		operation   repostate.Operation
		requiredKey string
	}{
		{operation: repostate.Operation{Delete: &repostate.Delete{}}},
		{operation: repostate.Operation{Unpin: &repostate.Unpin{PinIDs: []uint64{1}}}},
		{repostate.Operation{Pack: pack, Replace: &repostate.Replace{}}, pack.Key},
		{repostate.Operation{Pack: pack, Push: &repostate.Push{Updates: []repostate.RefUpdate{newBranchUpdate(2, newID(2), newID(3))}}}, pack.Key},
		{repostate.Operation{AddLFSObjects: &repostate.AddLFSObjects{Objects: []repostate.LFSObject{lfsObject}}}, lfsObject.LFSPrefix + lfsObject.OID},
	} {
		for index, origin := range slices.Repeat(origins, len(skews)) {
			skew := skews[index/len(origins)]
			synctest.Test(t, func(t *testing.T) {
				memory, writer := newHistory(t, 2)
				var options Options
				if skew > 0 {
					options.ReadWallClock = func() time.Time { return time.Now().Add(-skew) }
				}
				combiner := openLog(t, storetest.NewRecorder(objstore.WithProfile(memory, profile), testLatency), options)
				isStored := origin == "complete backup" && test.requiredKey != ""
				if isStored {
					require.NoError(t, memory.Put(t.Context(), test.requiredKey, objstore.NewBody(nil)))
				} else if origin == "live author" {
					syncLog(t, combiner)
					createBranches(t, writer, 3, 3)
				}
				// If mayBeDamaged is true, verifyUploadContent excludes content under other keys, or verifies it if the store may lose writes.
				isTrusted := skew == smallSkew
				if profile.MayLoseWrites {
					isTrusted = isStored
				}
				expected := (isStored || origin == "live author") && (isTrusted || test.requiredKey == "")
				assert.Equal(t, expected, isOrphanAdopted(t, memory, test.operation, combiner), "%s, %s, skew %s", test.operation.GetKind(), origin, skew)
			})
		}
	}
}

func TestCombinerSkipsAnOrphanWithManyLFSObjects(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, _ := newHistory(t, 2)
		lfsObjects := make([]repostate.LFSObject, 256)
		for index := range lfsObjects {
			lfsObjects[index] = repostate.LFSObject{OID: fmt.Sprint(index), LFSPrefix: keys.GetLFSPrefix(testRepository, 1)}
			require.NoError(t, memory.Put(t.Context(), lfsObjects[index].LFSPrefix+lfsObjects[index].OID, objstore.NewBody(nil)))
		}
		combiner, recorder := openRecordedLog(t, memory)
		assert.False(t, isOrphanAdopted(t, memory, repostate.Operation{AddLFSObjects: &repostate.AddLFSObjects{Objects: lfsObjects}}, combiner))
		time.Sleep(time.Minute)
		for _, request := range recorder.GetStats().Requests {
			require.NotContains(t, request.Key, lfsObjects[0].LFSPrefix)
		}
	})
}
