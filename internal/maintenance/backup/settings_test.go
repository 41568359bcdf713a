package backup_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/backup/capture"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/service/tenant"
)

func (f *fixture) setQuota(ctx context.Context, maxBytes int64) error {
	_, err := f.Node.Namespaces.UpdateSettings(ctx, "a", func(settings *tenant.Settings) error {
		settings.MaxBytes = maxBytes
		return nil
	})
	return err
}

func TestDamagedSettingsKeepNoRevocationFromABackupOrARestore(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.pushBranch(project, "main")
		require.NoError(t, f.setQuota(t.Context(), 1))
		damagedKey := maintenancetest.ListKeys(t, f.source, keys.SettingsRoot)[0]
		require.NoError(t, f.source.Put(t.Context(), damagedKey, objstore.NewBody([]byte("damaged"))))
		f.revokeSubject("early")
		result, err := capture.Create(t.Context(), f.source, f.backup, newCaptureOptions())
		require.NoError(t, err)
		assert.Contains(t, fmt.Sprint(result.Problems), "lacks the settings of some namespaces: the settings in "+damagedKey)
		f.revokeSubject("late")
		target := objstore.NewMemory()
		f.restoreWithSources(target, nil)
		assert.True(t, isRevoked(t, target, "early"))
		assert.Contains(t, f.restoreWithSources(target, map[string]objstore.Store{"s3://source": f.source}).SourceError, damagedKey)
		assert.True(t, isRevoked(t, target, "late"))
	})
}

func TestSnapshotsThatOverlapChangesOfSettingsAndMeasurementsRestoreBoth(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				random := &lockedRandom{random: rand.New(rand.NewPCG(seed, 0))}
				ctx, cancel := context.WithCancel(t.Context())
				var confirmedQuota atomic.Int64
				var writer sync.WaitGroup
				defer time.Sleep(time.Minute) // A refresh of the revocation list outlives the canceled change that started it.
				defer writer.Wait()
				defer cancel()
				writer.Go(func() {
					for quota := int64(1); ctx.Err() == nil; quota++ {
						writeContext, cancelWrite := context.WithTimeout(ctx, random.drawDuration(40*maintenancetest.StoreLatency))
						if f.setQuota(writeContext, quota) == nil {
							confirmedQuota.Store(quota)
						}
						cancelWrite()
						f.applyRandomOperation(ctx, random)
						_, _ = f.Node.Meter.MeasureUsage(ctx, "a")
					}
				})
				for range 3 {
					time.Sleep(10 * time.Second)
					minQuota := confirmedQuota.Load()
					observed, isComplete := f.observeSnapshot(random)
					if !isComplete {
						continue
					}
					target := objstore.NewMemory()
					newFixture(t, f.source, observed.backup).restoreWithSources(target, nil)
					settings, err := newFixture(t, target, nil).Node.Namespaces.LoadSettings(ctx, "a")
					require.NoError(t, err)
					assert.GreaterOrEqual(t, settings.MaxBytes, minQuota)
					assert.Empty(t, maintenancetest.ListKeys(t, target, keys.UsageRoot))
				}
				assert.Positive(t, confirmedQuota.Load())
			})
		})
	}
}
