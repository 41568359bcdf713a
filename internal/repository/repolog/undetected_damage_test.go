package repolog

import (
	"bytes"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestUploadThatASilentRestartDamagedIsNotAcknowledged(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		memory := objstore.NewMemory()
		log, _ := openRecordedLog(t, interceptOnce(memory, objstore.KindCreate, func(send func() error) error {
			overwriteWithZeros(t, memory, listKeys(t, memory, keys.UploadsRoot)[0])
			return send()
		}))
		if result, err := submitPush(t.Context(), log, newBranchUpdate(1, object.ID{}, newID(1))); err == nil {
			content, err := memory.Get(t.Context(), result.Pack.Key, objstore.Range{})
			require.NoError(t, err)
			if !bytes.HasPrefix(content, testPackBytes) {
				violation = errors.New("the acknowledged pack is damaged")
			}
		}
	})
	knownbug.ExpectFailure(t, violation, "acknowledged pack is damaged")
}

// openLogWithClockSkew returns a Log to which every stored object appears to be an hour newer than it is.
func openLogWithClockSkew(t *testing.T, store objstore.Store) *Log {
	t.Helper()
	return openLog(t, storetest.NewRecorder(store, testLatency), Options{ReadWallClock: func() time.Time { return time.Now().Add(-time.Hour) }})
}

func TestCombinerSkipsADamagedUploadWithAFutureTimestamp(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		memory, writer := newHistory(t, 3)
		overwriteWithZeros(t, memory, writer.getState().Packs[2].Key)
		deleteNewestSlots(t, memory, 1)
		createBranches(t, openLogWithClockSkew(t, memory), 101, 108)
		if countDecisions(t, memory)["refs/heads/3"] > 0 {
			violation = errors.New("the damaged upload was committed")
		}
	})
	knownbug.ExpectFailure(t, violation, "damaged upload was committed")
}

func TestCombinerSkipsARestoredPushOfAnEarlierReleaseWithAFutureTimestamp(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		memory, author := newHistory(t, 2)
		const lostSlot = 3
		body := newUploadBody(nil, author.client.encodeManifest(&repostate.Operation{
			ValidatedAt: lostSlot,
			Push:        &repostate.Push{Updates: []repostate.RefUpdate{newBranchUpdate("restored", object.ID{}, newID(lostSlot))}},
		}))
		hash, err := hashContent(body)
		require.NoError(t, err)
		upload := keys.Upload{Hash: hash, Base: lostSlot, Expiry: lostSlot + cooperativeWindow}
		require.NoError(t, memory.Put(t.Context(), upload.GetKeyWithManifest(testRepository, nil), body))
		combiner := openLogWithClockSkew(t, memory)
		createBranches(t, combiner, 101, 108)
		if _, isFound := syncLog(t, combiner).MustViewRefs().Get("refs/heads/restored"); isFound {
			violation = errors.New("a ref names a commit of a lost slot")
		}
	})
	knownbug.ExpectFailure(t, violation, "commit of a lost slot")
}

func TestPushAfterUndetectedSlotDamageIsReadableByAColdInstance(t *testing.T) {
	for name, test := range map[string]struct {
		slot            uint64
		intactByteCount int
	}{"older slot": {2, 0}, "end of the newest slot": {5, repostate.RecordPrefixSize}} {
		t.Run(name, func(t *testing.T) {
			var violation error
			synctest.Test(t, func(t *testing.T) {
				memory, warm := newHistory(t, 5)
				frame := bytes.Clone(warm.frames.getFrame(test.slot))
				clear(frame[test.intactByteCount:])
				require.NoError(t, memory.Put(t.Context(), keys.GetSlotKey(testRepository, test.slot), objstore.NewBody(frame)))
				if _, err := submitPush(t.Context(), warm, newBranchUpdate(6, object.ID{}, newID(6))); err == nil {
					_, violation = openLog(t, memory, Options{}).ReadState(t.Context(), Fresh)
				}
			})
			knownbug.ExpectFailure(t, violation, "slot [25] .*damaged")
		})
	}
}
