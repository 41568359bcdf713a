package recovery_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/collection"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// A fork that crashed before its creation leaves the same keys as a complete one whose log the copy lacks, so only the operator can decide.
func TestRefFileWithoutALogStopsTheCollectionOfTheSourceUntilItIsResolved(t *testing.T) {
	for description, isLogCopied := range map[string]bool{"copied": true, "discarded": false} {
		runWithFixture(t, description, func(t *testing.T, f *fixture) {
			f.pushBranch(web, "main")
			f.pushBranch(web, "topic")
			forking := maintenancetest.StartForkingInstance(t, f.store)
			_, err := forking.Node.Admin.Fork(t.Context(), "tester", web, site)
			require.NoError(t, err)
			forking.Stop()
			restoreLog := f.removeLog(site)
			f.deleteKeys(keys.GetPrefix(keys.UploadsRoot, site))
			policy := maintenance.Policy{Exhaustive: true, Retention: time.Hour}

			damagedNames, _ := f.recoverBucket()

			require.Equal(t, []reponame.Name{site}, damagedNames)
			_, err = f.TryCollect(t.Context(), web, policy)
			require.ErrorIs(t, err, collection.ErrNeedsRecovery)
			if isLogCopied {
				restoreLog()
				damagedNames, _ = f.recoverBucket()
				require.Empty(t, damagedNames)
				f.RequireCollect(web, policy)
				require.Equal(t, 2, maintenancetest.RequireIntact(t, f.store, site).RefCount)
			} else {
				f.discardMissingLogs()
				f.RequireCollect(web, policy)
				require.Empty(t, f.Sync(web).Pins)
			}
		})
	}
}
