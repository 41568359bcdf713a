package repolog

import (
	"bytes"
	"errors"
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

// openLogWithClockSkew returns a Log to which every stored object appears to be newer by skew.
func openLogWithClockSkew(t *testing.T, store objstore.Store, skew time.Duration) *Log {
	t.Helper()
	return openLog(t, storetest.NewRecorder(store, testLatency), Options{ReadWallClock: func() time.Time { return time.Now().Add(-skew) }})
}

func TestCombinerSkipsADamagedUploadWithAFutureTimestamp(t *testing.T) {
	// After the polls of the last case, the timestamp is between the combiner's start and the current time.
	for _, test := range []struct{ skew, pollDuration time.Duration }{{time.Hour, 0}, {10 * time.Second, 0}, {10 * time.Second, 20 * time.Second}} {
		for _, isDamaged := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				memory, writer := newHistory(t, 3)
				if isDamaged {
					overwriteWithZeros(t, memory, writer.Reader.GetState().Packs[2].Key)
				}
				deleteNewestSlots(t, memory, 1)
				combiner := openLogWithClockSkew(t, memory, test.skew)
				for startedAt := time.Now(); time.Since(startedAt) < test.pollDuration; {
					_, err := combiner.Reader.PollState(t.Context())
					require.NoError(t, err)
				}
				createBranches(t, combiner, 101, 108)
				assert.Equal(t, isDamaged, countDecisions(t, memory)["refs/heads/3"] == 0, "%+v", test)
			})
		}
	}
}

func commitBesideADamagedUploadWithTheCurrentTimestamp(t *testing.T, profile objstore.Profile) (violation error) {
	synctest.Test(t, func(t *testing.T) {
		memory, writer := newHistory(t, 3)
		overwriteWithZeros(t, memory, writer.Reader.GetState().Packs[2].Key)
		deleteNewestSlots(t, memory, 1)
		time.Sleep(time.Minute)
		combiner := openLogWithClockSkew(t, objstore.WithProfile(memory, profile), time.Minute)
		syncLog(t, combiner)
		var pushes sync.WaitGroup
		for branch := range 8 {
			pushes.Go(func() { createBranches(t, combiner, 100+2*branch, 101+2*branch) })
		}
		pushes.Wait()
		if countDecisions(t, memory)["refs/heads/3"] > 0 {
			violation = errors.New("the damaged upload was committed")
		}
	})
	return violation
}

func TestCombinerSkipsADamagedUploadWithTheCurrentTimestamp(t *testing.T) {
	for _, profile := range unsyncedProfiles {
		assert.NoError(t, commitBesideADamagedUploadWithTheCurrentTimestamp(t, profile), profile.Name)
	}
}
