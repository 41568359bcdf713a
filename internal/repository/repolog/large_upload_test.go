package repolog

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// isFirstAnnouncementDecided pushes packSize bytes while busyCount other instances begin to receive a burst. The upload takes uploadDuration.
func isFirstAnnouncementDecided(t *testing.T, profile objstore.Profile, packSize int64, uploadDuration time.Duration, busyCount int) (isDecided bool) {
	synctest.Test(t, func(t *testing.T) {
		memory, _ := newHistory(t, 1)
		store := objstore.WithProfile(memory, profile)
		author, _ := openRecordedLog(t, addLatency(store, func(request objstore.Request) time.Duration {
			if strings.HasPrefix(request.Key, keys.UploadsRoot) && request.Kind == objstore.KindPut {
				return uploadDuration
			}
			return 0
		}))
		syncLog(t, author)
		var submission sync.WaitGroup
		submission.Go(func() {
			push := &repostate.Push{Updates: []repostate.RefUpdate{newBranchUpdate("slow", object.ID{}, newID("slow"))}}
			result, err := author.Submit(t.Context(), repostate.Operation{Pack: &repostate.Pack{Size: packSize}, Push: push}, objstore.NewBody(make([]byte, packSize)))
			isDecided = assert.NoError(t, err) && result.Verdict.IsAccepted() && result.UploadKey == result.Pack.Key
		})
		busyLogs := make([]*Log, busyCount)
		for index := range busyLogs {
			busyLogs[index], _ = openRecordedLog(t, store)
		}
		startPushLoad(t, testLatency, slices.Repeat(busyLogs, 4)...)
		submission.Wait()
	})
	return isDecided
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
