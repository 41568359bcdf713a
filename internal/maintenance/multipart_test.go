package maintenance_test

import (
	"context"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// multipartStore adds incomplete multipart uploads, which the memory store never has.
type multipartStore struct {
	objstore.Store
	startTimes map[string]time.Time
}

func (s multipartStore) AbortMultipartUploads(_ context.Context, prefix string, filter objstore.UploadFilter) (int, error) {
	initialCount := len(s.startTimes)
	maps.DeleteFunc(s.startTimes, func(key string, startTime time.Time) bool {
		return strings.HasPrefix(key, prefix) && filter(key, startTime)
	})
	return initialCount - len(s.startTimes), nil
}

func TestCollectionAbortsMultipartUploadsPastTheGracePeriod(t *testing.T) {
	t.Parallel()
	upload := keys.Upload{HasPack: true}
	recentKey, otherRepositoryKey := keys.GetPackKey(project, 2, upload.Hash), upload.GetKey(project+"-2")
	lfsObjectKey := keys.GetLFSPrefix(project, 1) + strings.Repeat("ab", 32)
	abandonedKeys := []string{upload.GetKey(project), keys.GetPackKey(project, 1, upload.Hash), lfsObjectKey, otherRepositoryKey}
	foreignKeys := []string{"backups/database.dump", "uploads/team/project/video.mp4", "lfs/team/project/1/model.bin"}
	dryRunPolicy := defaultPolicy
	dryRunPolicy.DryRun = true

	for name, testCase := range map[string]struct {
		collect               func(context.Context, *maintenance.Maintainer) (abortedUploadCount int, err error)
		expectedCount         int
		expectedRemainingKeys []string
	}{
		"one repository": {
			collect: func(ctx context.Context, m *maintenance.Maintainer) (int, error) {
				return m.Collect(ctx, project, defaultPolicy, maintenance.Observer{})
			},
			expectedCount: 3, expectedRemainingKeys: []string{recentKey, otherRepositoryKey},
		},
		"all repositories": {
			collect: func(ctx context.Context, m *maintenance.Maintainer) (int, error) {
				return m.CollectActive(ctx, defaultPolicy, maintenance.Observer{})
			},
			expectedCount: 4, expectedRemainingKeys: []string{recentKey},
		},
		"sweep, which reports no count": {
			collect: func(ctx context.Context, m *maintenance.Maintainer) (int, error) {
				return 0, m.Sweep(ctx, defaultPolicy, maintenance.DefaultSweepInterval)
			},
			expectedRemainingKeys: []string{recentKey},
		},
		"dry run": {
			collect: func(ctx context.Context, m *maintenance.Maintainer) (int, error) {
				return m.CollectActive(ctx, dryRunPolicy, maintenance.Observer{})
			},
			expectedRemainingKeys: append([]string{recentKey}, abandonedKeys...),
		},
	} {
		t.Run(name, func(t *testing.T) {
			runOnCluster(t, func(t *testing.T, c *cluster) {
				graceStart := time.Now().Add(-maintenance.DefaultGrace)
				store := multipartStore{Store: c.store, startTimes: map[string]time.Time{recentKey: graceStart.Add(time.Minute)}}
				for _, key := range slices.Concat(abandonedKeys, foreignKeys) {
					store.startTimes[key] = graceStart.Add(-time.Minute)
				}

				abortedUploadCount, err := testCase.collect(t.Context(), maintenancetest.StartInstance(t, store).Maintainer)

				require.NoError(t, err)
				assert.Equal(t, testCase.expectedCount, abortedUploadCount)
				assert.ElementsMatch(t, slices.Concat(testCase.expectedRemainingKeys, foreignKeys), slices.Collect(maps.Keys(store.startTimes)))
			})
		})
	}
}
