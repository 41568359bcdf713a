package backup_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/backup/archive"
	"github.com/veltrane/packlog/internal/maintenance/backup/capture"
	"github.com/veltrane/packlog/internal/maintenance/backup/prune"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

func TestForcedCreateEndsBesideScheduledSnapshotsAndPrunes(t *testing.T) {
	const repositoryCount, scheduleInterval = 30, time.Minute
	var names []reponame.Name
	for index := range repositoryCount {
		names = append(names, reponame.Name(fmt.Sprint("acme/r", index)))
	}
	deleteBlobs := func(f *fixture) {
		for _, name := range names[:20] {
			deletePrefix(f.t, f.backup, findBlobKey(f.t, f.backup, readObject(f.t, f.source, f.Sync(name).Packs[0].Key)))
		}
		for _, name := range names[15:25] {
			deletePrefix(f.t, f.backup, keys.GetPrefix(archive.DataRoot, name))
		}
	}
	for name, test := range map[string]struct {
		options capture.Options
		prepare func(*fixture)
	}{
		"full, intact backup": {capture.Options{Full: true}, func(*fixture) {}},
		"full":                {capture.Options{Full: true}, deleteBlobs},
		"recopy":              {capture.Options{Recopy: names}, deleteBlobs},
		"rescan": {capture.Options{Rescan: true}, func(f *fixture) {
			for _, name := range names {
				f.changeWithoutMarker(name)
				f.changeWithoutMarker(name + "-new")
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				for _, name := range names {
					f.pushBranch(name, "main")
					f.RequireCollect(name, zeroGrace)
				}
				f.createSnapshot()
				test.prepare(f)
				source, backup := storetest.NewRecorder(f.source, time.Second), storetest.NewRecorder(f.backup, time.Second)
				ctx, stopSchedule := context.WithTimeout(t.Context(), time.Hour)
				var schedule sync.WaitGroup
				schedule.Go(func() {
					for ctxtime.Sleep(ctx, scheduleInterval) {
						schedule.Go(func() {
							options := newCaptureOptions()
							options.Concurrency = 1
							_, err := capture.Create(ctx, source, backup, options)
							if err == nil {
								_, err = prune.PruneBackup(ctx, f.backup, prune.Options{Policy: prune.Policy{KeepLast: 1}})
							}
							assert.True(t, err == nil || ctx.Err() != nil, "%v", err)
						})
					}
				})
				options := newCaptureOptions()
				options.Concurrency, options.Full, options.Rescan, options.Recopy = 1, test.options.Full, test.options.Rescan, test.options.Recopy
				result, err := capture.Create(ctx, source, backup, options)
				stopSchedule()
				schedule.Wait()
				require.NoError(t, err)
				assert.Empty(t, result.Problems)
				f.requireCurrentSnapshot()
			})
		})
	}
}

// changeWithoutMarker pushes and collects as a release before 0.4.0 does, which stores no head marker.
func (f *fixture) changeWithoutMarker(name reponame.Name) {
	prefix := keys.GetPrefix(keys.HeadsRoot, name)
	markerKeys := maintenancetest.ListKeys(f.t, f.source, prefix)
	f.pushBranch(name, "unmarked")
	f.RequireCollect(name, zeroGrace)
	deletePrefix(f.t, f.source, prefix)
	for _, key := range markerKeys {
		require.NoError(f.t, f.source.Create(f.t.Context(), key, nil))
	}
}

func TestFullCreateKeepsTheFilesThatOnlyTheBackupHas(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.populateBucket()
		f.createSnapshot()
		deletePrefix(t, f.source, keys.LFSRoot)
		result, err := f.tryCreate(f.source, func(o *capture.Options) { o.Full = true })
		require.NoError(t, err)
		assert.Empty(t, result.Problems)
		f.pruneBackup(1)
		f.requireCurrentSnapshot()
	})
}

func TestLostIndexSegmentIsRebuiltByAnyCreate(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.populateBucket()
		backup := archive.Open(f.backup)
		index, err := backup.ReadIndex(t.Context(), f.createSnapshot().Snapshot)
		require.NoError(t, err)
		deletePrefix(t, f.backup, backup.OpenIndex().GetKey(index.Shards[0].Segments[0].Blob))
		deletePrefix(t, f.source, keys.HeadsRoot)
		assert.NotEmpty(t, f.createSnapshot().Warnings)
		f.requireCurrentSnapshot()
	})
}
