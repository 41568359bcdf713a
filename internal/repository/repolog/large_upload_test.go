package repolog

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// burstScenario describes instances whose clients begin to push during the upload of another instance.
type burstScenario struct {
	profile                           objstore.Profile
	instanceCount, clientsPerInstance int
	pushInterval, uploadDuration      time.Duration
	// startDelay, unless 0, is the time from the submission to the start of the busy processes. replyDelay follows the storing of an upload.
	startDelay, replyDelay time.Duration
	// uploadSlotCount slots are written before an upload is stored.
	uploadSlotCount uint64
}

func newBurstScenario(profile objstore.Profile) burstScenario {
	return burstScenario{profile: profile, instanceCount: 3, clientsPerInstance: 4, pushInterval: testLatency, uploadDuration: 12 * testLatency}
}

func waitUntilSlotExists(ctx context.Context, store objstore.Store, slot uint64) {
	for ctx.Err() == nil {
		if _, err := store.Get(ctx, keys.GetSlotKey(testRepository, slot), objstore.Range{}); err == nil {
			return
		}
		time.Sleep(testLatency / 5)
	}
}

func (s burstScenario) submitOperation(t *testing.T, operation repostate.Operation) (result Result, duration time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		memory, _ := newHistory(t, 1)
		store := objstore.WithProfile(memory, s.profile)
		slowReplyStore := objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if strings.HasPrefix(request.Key, keys.UploadsRoot) && request.Kind == objstore.KindPut {
				defer time.Sleep(s.replyDelay)
				waitUntilSlotExists(ctx, memory, 1+s.uploadSlotCount)
			}
			return send(ctx)
		})
		author, _ := openRecordedLog(t, addLatency(slowReplyStore, func(request objstore.Request) time.Duration {
			if strings.HasPrefix(request.Key, keys.UploadsRoot) && request.Kind == objstore.KindPut {
				return s.uploadDuration
			}
			return 0
		}))
		operation.ValidatedAt = syncLog(t, author).Slot
		var submission sync.WaitGroup
		submission.Go(func() {
			var pack *io.SectionReader
			if operation.Pack != nil {
				pack = objstore.NewBody(make([]byte, operation.Pack.Size))
			}
			startedAt := time.Now()
			var err error
			result, err = author.Submit(t.Context(), operation, pack)
			duration = time.Since(startedAt)
			assert.NoError(t, err)
		})
		busyLogs := make([]*Log, s.instanceCount)
		var options Options
		if s.startDelay > 0 {
			startTime := time.Now().Add(s.startDelay)
			options.GetStartTime = func() time.Time { return startTime }
			time.Sleep(s.startDelay)
		}
		for index := range busyLogs {
			busyLogs[index] = openLog(t, storetest.NewRecorder(store, testLatency), options)
		}
		startPushLoad(t, s.pushInterval, slices.Repeat(busyLogs, s.clientsPerInstance)...)
		submission.Wait()
	})
	require.True(t, result.Verdict.IsAccepted(), result.Verdict.Message)
	return result, duration
}

func (s burstScenario) isFirstUploadDecided(t *testing.T, packSize int64) bool {
	push := &repostate.Push{Updates: []repostate.RefUpdate{newBranchUpdate("slow", object.ID{}, newID("slow"))}}
	result, _ := s.submitOperation(t, repostate.Operation{Pack: &repostate.Pack{Size: packSize}, Push: push})
	return result.UploadKey == result.Pack.Key
}

func TestLargePushAtTheStartOfABurstCommitsInItsFirstWindow(t *testing.T) {
	for _, profile := range unsyncedProfiles {
		assert.True(t, newBurstScenario(profile).isFirstUploadDecided(t, 6<<20), profile.Name)
	}
}

func TestSlowUploadBesideOneBusyInstanceCommitsInItsFirstWindow(t *testing.T) {
	for _, profile := range []objstore.Profile{objstore.MinIOProfile, objstore.UnknownProfile} {
		for _, clientCount := range []int{1, 4} {
			for _, pushInterval := range []time.Duration{testLatency, 5 * testLatency, 10 * testLatency} {
				for _, slotCount := range []uint64{4, 8} {
					scenario := burstScenario{profile: profile, instanceCount: 1, clientsPerInstance: clientCount, pushInterval: pushInterval, uploadSlotCount: slotCount}
					assert.True(t, scenario.isFirstUploadDecided(t, 100), "%+v", scenario)
				}
			}
		}
	}
}

// A combiner in its exclusive period may close the window of the first upload. The second one must then be decided.
func TestSlowUploadBesideOneBusyInstanceIsSentAtMostTwice(t *testing.T) {
	push := &repostate.Push{Updates: []repostate.RefUpdate{newBranchUpdate("slow", object.ID{}, newID("slow"))}}
	for _, profile := range []objstore.Profile{objstore.MinIOProfile, objstore.UnknownProfile} {
		for _, clientCount := range []int{1, 4} {
			for _, pushInterval := range []time.Duration{testLatency, 5 * testLatency, 10 * testLatency} {
				scenario := burstScenario{profile: profile, instanceCount: 1, clientsPerInstance: clientCount, pushInterval: pushInterval, uploadDuration: 50 * testLatency}
				_, duration := scenario.submitOperation(t, repostate.Operation{Pack: &repostate.Pack{Size: 100}, Push: push})
				assert.Less(t, duration, 3*scenario.uploadDuration, "%+v", scenario)
			}
		}
	}
}

func TestDeletionAtTheStartOfABurstTakesUnderFiveSeconds(t *testing.T) {
	for _, profile := range []objstore.Profile{objstore.MinIOProfile, objstore.VersityProfile, objstore.UnknownProfile} {
		for _, operation := range []repostate.Operation{{Delete: &repostate.Delete{}}, {Unpin: &repostate.Unpin{PinIDs: []uint64{1}}}} {
			for _, instanceCount := range []int{1, 3} {
				scenario := newBurstScenario(profile)
				scenario.instanceCount = instanceCount
				_, duration := scenario.submitOperation(t, operation)
				assert.Less(t, duration, 5*time.Second, "%s, %+v", operation.GetKind(), scenario)
			}
		}
	}
}

// newLateCombinerScenario stores the upload before the busy instances start, and delays its reply until after that.
func newLateCombinerScenario() burstScenario {
	scenario := newBurstScenario(objstore.MinIOProfile)
	scenario.uploadDuration, scenario.startDelay, scenario.replyDelay = 0, time.Second, 1500*time.Millisecond
	return scenario
}

func TestPushStoredBeforeTheStartOfTheCombinerTakesUnderFiveSeconds(t *testing.T) {
	push := &repostate.Push{Updates: []repostate.RefUpdate{newBranchUpdate("slow", object.ID{}, newID("slow"))}}
	_, duration := newLateCombinerScenario().submitOperation(t, repostate.Operation{Pack: &repostate.Pack{Size: 100}, Push: push})
	assert.Less(t, duration, 5*time.Second)
}

func TestPushStoredBeforeTheStartOfTheCombinerCommitsInItsFirstWindow(t *testing.T) {
	var violation error
	if !newLateCombinerScenario().isFirstUploadDecided(t, 100) {
		violation = errors.New("the window of the first upload has closed without a verdict")
	}
	knownbug.ExpectIntermittentFailure(t, violation, "has closed without a verdict")
}
