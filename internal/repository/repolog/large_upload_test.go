package repolog

import (
	"fmt"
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
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// submitAtBurstStart submits operation while busyCount other instances begin to receive a burst. Each upload takes uploadDuration.
func submitAtBurstStart(t *testing.T, profile objstore.Profile, operation repostate.Operation, uploadDuration time.Duration, busyCount int) (result Result, duration time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		memory, _ := newHistory(t, 1)
		store := objstore.WithProfile(memory, profile)
		author, _ := openRecordedLog(t, addLatency(store, func(request objstore.Request) time.Duration {
			if strings.HasPrefix(request.Key, keys.UploadsRoot) && request.Kind == objstore.KindPut {
				return uploadDuration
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
		busyLogs := make([]*Log, busyCount)
		for index := range busyLogs {
			busyLogs[index], _ = openRecordedLog(t, store)
		}
		startPushLoad(t, testLatency, slices.Repeat(busyLogs, 4)...)
		submission.Wait()
	})
	require.True(t, result.Verdict.IsAccepted(), result.Verdict.Message)
	return result, duration
}

func isFirstAnnouncementDecided(t *testing.T, profile objstore.Profile, packSize int64, uploadDuration time.Duration, busyCount int) bool {
	push := &repostate.Push{Updates: []repostate.RefUpdate{newBranchUpdate("slow", object.ID{}, newID("slow"))}}
	result, _ := submitAtBurstStart(t, profile, repostate.Operation{Pack: &repostate.Pack{Size: packSize}, Push: push}, uploadDuration, busyCount)
	return result.UploadKey == result.Pack.Key
}

func TestLargePushAtTheStartOfABurstCommitsInItsFirstWindow(t *testing.T) {
	for _, profile := range unsyncedProfiles {
		assert.True(t, isFirstAnnouncementDecided(t, profile, 6<<20, 12*testLatency, 3), profile.Name)
	}
}

func TestSlowUploadBesideOneBusyInstanceCommitsInItsFirstWindow(t *testing.T) {
	for _, profile := range []objstore.Profile{objstore.MinIOProfile, objstore.VersityProfile, objstore.UnknownProfile} {
		assert.True(t, isFirstAnnouncementDecided(t, profile, 100, 50*testLatency, 1), profile.Name)
	}
}

func TestDeletionAtTheStartOfABurstTakesUnderFiveSeconds(t *testing.T) {
	var violation error
	if _, duration := submitAtBurstStart(t, objstore.MinIOProfile, repostate.Operation{Delete: &repostate.Delete{}}, 12*testLatency, 3); duration >= 5*time.Second {
		violation = fmt.Errorf("the deletion took %v", duration)
	}
	knownbug.ExpectIntermittentFailure(t, violation, "the deletion took")
}
