package backup_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/maintenance/backup/capture"
	"github.com/veltrane/packlog/internal/maintenance/backup/prune"
	"github.com/veltrane/packlog/internal/objstore"
)

const storeClockError = 400 * 24 * time.Hour

// storeOffsets holds how far the clocks of the two stores are ahead of the system's.
type storeOffsets struct{ source, backup time.Duration }

func newClockAtOffset(offset time.Duration) *objstore.Clock {
	clock := new(objstore.Clock)
	clock.AddSample(time.Now().Add(offset), time.Now())
	return clock
}

// createDailySnapshots creates one snapshot a day for each element of allOffsets.
func (f *fixture) createDailySnapshots(allOffsets ...storeOffsets) {
	for _, offsets := range allOffsets {
		time.Sleep(24 * time.Hour)
		_, err := f.tryCreate(f.source, func(options *capture.Options) {
			options.Clock, options.SourceClock = newClockAtOffset(offsets.backup), newClockAtOffset(offsets.source)
		})
		require.NoError(f.t, err)
	}
}

func (f *fixture) listKeptNumbers(policy prune.Policy, offset time.Duration) []uint64 {
	result, err := prune.PruneBackup(f.t.Context(), f.backup, prune.Options{Policy: policy, DryRun: true, Clock: newClockAtOffset(offset)})
	require.NoError(f.t, err)
	return result.KeptNumbers
}

func TestWrongStoreClockMakesPruneRemoveNoRecentSnapshot(t *testing.T) {
	ahead, backupAhead, backupBehind := storeOffsets{storeClockError, storeClockError}, storeOffsets{0, storeClockError}, storeOffsets{0, -storeClockError}
	for name, test := range map[string]struct {
		lastOffsets []storeOffsets
		pruneOffset time.Duration
		expected    []uint64
	}{
		"both stores were ahead for the newest":   {[]storeOffsets{{}, ahead}, 0, []uint64{2, 3, 4, 5}},
		"the backup's store is still ahead":       {[]storeOffsets{{}, backupAhead}, storeClockError, []uint64{3, 4, 5}},
		"the backup's store was behind":           {[]storeOffsets{backupBehind, {}}, 0, []uint64{3, 4, 5}},
		"both stores were behind":                 {[]storeOffsets{{-storeClockError, -storeClockError}, {}}, 0, []uint64{3, 4, 5}},
		"the source's store is ahead":             {[]storeOffsets{{}, {storeClockError, 0}}, 0, []uint64{3, 4, 5}},
		"both stores were ahead for an older one": {[]storeOffsets{ahead, {}}, 0, []uint64{3, 4, 5}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.createDailySnapshots(append(make([]storeOffsets, 3), test.lastOffsets...)...)
				assert.Equal(t, test.expected, f.listKeptNumbers(prune.Policy{KeepWithin: 49 * time.Hour}, test.pruneOffset))
				assert.Equal(t, []uint64{5}, f.listKeptNumbers(prune.Policy{KeepLast: 1}, test.pruneOffset))
			})
		})
	}
}

func TestSnapshotOfAFastStoreClockTakesNoDayOfKeepDaily(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.createDailySnapshots(storeOffsets{}, storeOffsets{}, storeOffsets{storeClockError, storeClockError}, storeOffsets{})
		assert.Equal(t, []uint64{2, 3, 4}, f.listKeptNumbers(prune.Policy{KeepDaily: 2}, 0))
	})
}

func TestPruneOnAHostWithAWrongClockFollowsTheStore(t *testing.T) {
	for _, offset := range []time.Duration{storeClockError, -storeClockError} {
		t.Run(fmt.Sprint(offset), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				offsets := storeOffsets{offset, offset}
				f.createDailySnapshots(offsets, offsets, offsets)
				assert.Equal(t, []uint64{2, 3}, f.listKeptNumbers(prune.Policy{KeepWithin: 25 * time.Hour, KeepDaily: 2}, offset))
			})
		})
	}
}

// The host reads the same as one whose own clock is behind. See journal/bugs/fast-store-clock-prunes-snapshots.md.
func TestPruneWhileBothStoreClocksAreAheadKeepsRecentSnapshots(t *testing.T) {
	var violation error
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		f.createDailySnapshots(storeOffsets{}, storeOffsets{storeClockError, storeClockError})
		if len(f.listKeptNumbers(prune.Policy{KeepWithin: 49 * time.Hour}, storeClockError)) == 1 {
			violation = errors.New("the recent snapshot is removed")
		}
	})
	knownbug.ExpectFailure(t, violation, "recent snapshot is removed")
}
