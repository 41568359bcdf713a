package backup_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/maintenance/backup/capture"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

func TestChangeWithoutAMarkerIsFoundInASmallBucket(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		f.pushBranch(project, "main")
		f.RequireCollect(project, zeroGrace)
		f.createSnapshot()
		f.changeWithoutMarker(project)
		f.changeWithoutMarker(other)
		f.createSnapshot()
		f.requireCurrentSnapshot()
	})
}

func TestPushWhoseUploadIsLostBeforeASnapshotIsReported(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.pushBranch(project, "main")
		f.createSnapshot()
		f.pushBranch(project, "lost")
		deletePrefix(t, f.source, f.Sync(project).Packs[1].Key)
		assert.Equal(t, []reponame.Name{project}, listProblemNames(f.createDamagedSnapshot().Problems))
	})
}

// unmarkedPageCount is the number of pages that the slots of addUnmarkedChanges fill.
const unmarkedPageCount = 3

// addUnmarkedChanges takes a snapshot of settled repositories, and then changes each hundredth without a marker.
func (f *fixture) addUnmarkedChanges() (changedCount int64) {
	initial, changes := syntheticObjects{}, syntheticObjects{}
	for index := range unmarkedPageCount*objstore.MaxPageKeys/3 - 50 {
		if index%changeInterval == 0 {
			initial.addRepository(getSyntheticName(index), changes)
			changedCount++
		} else {
			initial.addRepository(getSyntheticName(index), nil)
		}
	}
	initial.writeObjects(f.t, f.source)
	f.createSnapshot()
	for key, content := range changes {
		if content != nil {
			require.NoError(f.t, f.source.Create(f.t.Context(), key, content))
		}
	}
	return changedCount
}

func TestChangesWithoutAMarkerAreFoundWithinOneRotation(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		remainingCount := f.addUnmarkedChanges()
		for range unmarkedPageCount {
			remainingCount -= f.createSnapshot().ChangedCount
		}
		assert.Zero(t, remainingCount)
	})
}

func TestRescanFindsEveryChangeWithoutAMarker(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		expectedCount := f.addUnmarkedChanges()
		result, err := f.tryCreate(f.source, func(options *capture.Options) { options.Rescan = true })
		require.NoError(t, err)
		assert.Equal(t, expectedCount, result.ChangedCount)
	})
}

func TestNextSnapshotOfALargeBucketHasEveryChangeWithoutAMarker(t *testing.T) {
	var violation error
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		if expectedCount, count := f.addUnmarkedChanges(), f.createSnapshot().ChangedCount; count != expectedCount {
			violation = fmt.Errorf("the snapshot has %d of %d changed repositories", count, expectedCount)
		}
	})
	knownbug.ExpectFailure(t, violation, `the snapshot has \d+ of \d+ changed repositories`)
}
