package recovery_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

func TestOldPacksWhoseSlotsAreAllMissingAreReportedAndKept(t *testing.T) {
	for description, age := range map[string]time.Duration{"recent": time.Hour, "old": month} {
		runWithFixture(t, description, func(t *testing.T, f *fixture) {
			f.pushBranch(web, "main")
			f.pushBranch(web, "topic")
			f.RequireCollect(web, maintenance.Policy{Retention: maintenance.DefaultRetention, Exhaustive: true})
			packKeys := maintenancetest.ListKeys(t, f.store, keys.PacksRoot)
			require.NotEmpty(t, packKeys)
			time.Sleep(age)
			f.pushBranch(other, "main")
			f.deleteKeys(keys.GetPrefix(keys.LogRoot, web))
			damagedNames, _ := f.recoverBucket()
			if storedKeys := maintenancetest.ListKeys(t, f.store, keys.PacksRoot); age == month {
				require.Equal(t, []reponame.Name{web}, damagedNames)
				require.ElementsMatch(t, packKeys, storedKeys)
			} else {
				require.Empty(t, damagedNames)
				require.Empty(t, storedKeys)
			}
		})
	}
}

func TestOldPacksWithoutALogAreKeptInACopyWithNewModificationTimes(t *testing.T) {
	var violation error
	runWithFixture(t, "copy", func(t *testing.T, f *fixture) {
		f.pushBranch(web, "main")
		f.pushBranch(web, "topic")
		f.RequireCollect(web, maintenance.Policy{Retention: maintenance.DefaultRetention, Exhaustive: true})
		time.Sleep(month)
		f.pushBranch(other, "main")
		for _, key := range maintenancetest.ListKeys(t, f.store, keys.PacksRoot) {
			f.replaceContent(key, slices.Clone)
		}
		f.deleteKeys(keys.GetPrefix(keys.LogRoot, web))
		if f.recoverBucket(); len(maintenancetest.ListKeys(t, f.store, keys.PacksRoot)) == 0 {
			violation = errors.New("the old packs were deleted")
		}
	})
	knownbug.ExpectFailure(t, violation, "old packs were deleted")
}
