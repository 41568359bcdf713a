package repolog

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestDeletionOfAnEarlierReleaseIsAdoptedOnlyFromALiveAuthor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, author := newHistory(t, 2)
		combiner, _ := openRecordedLog(t, memory)
		for _, isAnnouncedAgain := range []bool{false, true} {
			base := syncLog(t, author).Slot
			body := newUploadBody(nil, author.client.encodeManifest(&repostate.Operation{ValidatedAt: base, Delete: &repostate.Delete{}}))
			hash, err := hashContent(body)
			require.NoError(t, err)
			upload := keys.Upload{Hash: hash, Base: base, Expiry: base + cooperativeWindow}
			require.NoError(t, memory.Put(t.Context(), upload.GetKeyWithManifest(testRepository, nil), body))
			for range cooperativeWindow {
				_, err := combiner.Submit(t.Context(), repostate.Operation{Fence: &repostate.Fence{}}, nil)
				require.NoError(t, err)
			}
			assert.Equal(t, !isAnnouncedAgain, syncLog(t, combiner).Exists())
		}
	})
}

// storeUnanchoredPush announces the creation of branch as 0.2.0 does.
func storeUnanchoredPush(t *testing.T, author *Log, branch string, base, window uint64) {
	t.Helper()
	body := newUploadBody(nil, author.client.encodeManifest(&repostate.Operation{
		ValidatedAt: base,
		Push:        &repostate.Push{Updates: []repostate.RefUpdate{newBranchUpdate(branch, object.ID{}, newID(base))}},
	}))
	hash, err := hashContent(body)
	require.NoError(t, err)
	upload := keys.Upload{Hash: hash, Base: base, Expiry: base + window}
	require.NoError(t, author.store.Put(t.Context(), upload.GetKeyWithManifest(testRepository, nil), body))
}

func TestCombinerSkipsARestoredPushOfAnEarlierReleaseWithAFutureTimestamp(t *testing.T) {
	for _, skew := range []time.Duration{0, time.Hour} {
		for _, window := range []uint64{cooperativeWindow, maxWindow} {
			synctest.Test(t, func(t *testing.T) {
				memory, author := newHistory(t, 2)
				storeUnanchoredPush(t, author, "restored", 3, window)
				storeUnanchoredPush(t, author, "restored", 10, window)
				time.Sleep(time.Second)
				createBranches(t, openLogWithClockSkew(t, memory, skew), 101, 108)
				createBranches(t, openLogWithClockSkew(t, memory, skew), 109, 116) // It finds both base slots stored.
				assert.Zero(t, countDecisions(t, memory)["refs/heads/restored"], "skew %s, window %d", skew, window)
			})
		}
	}
}

func TestCombinerAdoptsThePushesOfALiveInstanceOfAnEarlierRelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, author := newHistory(t, 2)
		storeUnanchoredPush(t, author, "cooperative", 2, cooperativeWindow)
		storeUnanchoredPush(t, author, "group", 2, maxWindow)
		combiner, _ := openRecordedLog(t, memory)
		createBranches(t, combiner, 101, 100+cooperativeWindow)
		assert.Equal(t, 1, countDecisions(t, memory)["refs/heads/group"])

		storeUnanchoredPush(t, author, "cooperative", syncLog(t, author).Slot, 2*cooperativeWindow)
		createBranches(t, combiner, 201, 200+cooperativeWindow)
		assert.Equal(t, 1, countDecisions(t, memory)["refs/heads/cooperative"])
	})
}
