package backup_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/backup/archive"
	"github.com/veltrane/packlog/internal/maintenance/backup/capture"
	"github.com/veltrane/packlog/internal/maintenance/backup/restore"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// restoreWithSources restores the default snapshot into target, and finds each source by its URL. Any other is unavailable.
func (f *fixture) restoreWithSources(target objstore.Store, sources map[string]objstore.Store) restore.BucketResult {
	f.t.Helper()
	options := f.newRestoreOptions(0)
	options.OpenSource = func(_ context.Context, source archive.Source) (objstore.Store, error) {
		if store, found := sources[source.URL]; found {
			return store, nil
		}
		return nil, objstore.ErrUnavailable
	}
	result, err := restore.RestoreBucket(f.t.Context(), f.backup, target, options)
	require.NoError(f.t, err)
	return result
}

func TestRepeatedRestoreReadsTheOriginalBucketAfterTheBackupHasContinued(t *testing.T) {
	for name, keptCount := range map[string]int{"snapshot is kept": 2, "snapshot is pruned": 1} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.pushBranch(project, "main")
				f.createSnapshot()
				f.revokeSubject("late")
				target := objstore.NewMemory()
				sources := map[string]objstore.Store{"s3://restored": target}
				require.NotEmpty(t, f.restoreWithSources(target, sources).SourceError)
				_, err := f.tryCreate(target, func(o *capture.Options) { o.Source.URL = "s3://restored" })
				require.NoError(t, err)
				f.pruneBackup(keptCount)
				require.NotEmpty(t, f.restoreWithSources(target, sources).SourceError)

				sources["s3://source"] = f.source
				assert.Empty(t, f.restoreWithSources(target, sources).SourceError)
				assert.True(t, isRevoked(t, target, "late"))
			})
		})
	}
}

func TestRestoreWarnsIfTheOriginalBucketHasLostItsRevocations(t *testing.T) {
	for name, test := range map[string]struct {
		hasEarlierRevocation, isTarget bool
		deletedPrefix                  string
	}{
		"every key":                     {hasEarlierRevocation: true},
		"every key, no list in backup":  {},
		"only the revocations":          {hasEarlierRevocation: true, deletedPrefix: keys.RevocationsRoot},
		"every key, and it is restored": {hasEarlierRevocation: true, isTarget: true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				if f.pushBranch(project, "main"); test.hasEarlierRevocation {
					f.revokeSubject("early")
				}
				f.createSnapshot()
				source, target := cloneStore(t, f.source), objstore.Store(objstore.NewMemory())
				sources := map[string]objstore.Store{"s3://source": source}
				require.Empty(t, f.restoreWithSources(objstore.NewMemory(), sources).SourceError)
				if deletePrefix(t, source, test.deletedPrefix); test.isTarget {
					target = source
				}
				assert.NotEmpty(t, f.restoreWithSources(target, sources).SourceError)
			})
		})
	}
}

func TestLostListOfRevocationsIsReportedAndReplacedByTheOthers(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.pushBranch(project, "main")
		f.revokeSubject("early")
		f.createSnapshot()
		f.revokeSubject("late")
		backup := archive.Open(f.backup)
		index, err := backup.ReadIndex(t.Context(), f.createSnapshot().Snapshot)
		require.NoError(t, err)
		deletePrefix(t, f.backup, backup.OpenIndex().GetKey(index.Revocations))

		target := objstore.NewMemory()
		result := f.restoreWithSources(target, nil)
		assert.Len(t, result.Problems, 1)
		assert.NotEmpty(t, result.SourceError)
		assert.True(t, isRevoked(t, target, "early"))

		target = objstore.NewMemory()
		assert.Len(t, f.restoreWithSources(target, map[string]objstore.Store{"s3://source": f.source}).Problems, 1)
		assert.True(t, isRevoked(t, target, "late"))
		_, err = restore.CheckFinished(t.Context(), target)
		require.NoError(t, err)

		f.createSnapshot()
		f.requireCurrentSnapshot()
	})
}

func TestDamagedListOfRevocationsInTheStoreStopsNoSnapshot(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.revokeSubject("early")
		f.createSnapshot()
		f.revokeSubject("late")
		f.pushBranch(project, "main")
		newestKey := maintenancetest.ListKeys(t, f.source, keys.RevocationsRoot)[0]
		flipByte(t, f.source, newestKey)
		problems := f.createDamagedSnapshot().Problems
		require.Len(t, problems, 1)
		assert.Contains(t, problems[0].Message, newestKey)

		target, result := f.restoreDamagedSnapshot(0)
		assert.NotEmpty(t, result.SourceError)
		assert.Equal(t, problems, result.Problems)
		assert.True(t, isRevoked(t, target, "early"))
		requireSameLogs(t, f.source, target)
		deletePrefix(t, f.source, newestKey)
		f.createSnapshot()
	})
}
