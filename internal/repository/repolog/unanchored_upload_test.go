package repolog

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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
