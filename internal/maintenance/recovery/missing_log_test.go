package recovery_test

import (
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/recovery"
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

func (f *fixture) renewModificationTimes(t *testing.T, prefix string) {
	for _, key := range maintenancetest.ListKeys(t, f.store, prefix) {
		f.replaceContent(key, slices.Clone)
	}
}

func TestOldPacksWithoutALogAreKeptInACopyWithNewModificationTimes(t *testing.T) {
	runWithFixture(t, "copy", func(t *testing.T, f *fixture) {
		f.pushBranch(web, "main")
		f.pushBranch(web, "topic")
		f.RequireCollect(web, maintenance.Policy{Retention: maintenance.DefaultRetention, Exhaustive: true})
		f.pushBranch(web, "later")
		f.pushBranch(other, "main")
		time.Sleep(month)
		f.deleteKeys(keys.GetPrefix(keys.LogRoot, web))
		f.renewModificationTimes(t, "")
		packKeys := maintenancetest.ListKeys(t, f.store, keys.PacksRoot)
		require.NotEmpty(t, packKeys)
		for _, branch := range []string{"first", "second"} { // In the second run, the newest slot is later than the modification times.
			damagedNames, _ := f.recoverBucket()
			require.Equal(t, []reponame.Name{web}, damagedNames)
			require.Subset(t, maintenancetest.ListKeys(t, f.store, keys.PacksRoot), packKeys)
			time.Sleep(time.Hour)
			f.pushBranch(other, branch)
		}
		f.deleteKeys(keys.GetPrefix(keys.PacksRoot, web))
		damagedNames, _ := f.recoverBucket()
		require.Empty(t, damagedNames)
	})
}

func TestCopyWithNewModificationTimesThatLacksTheLogOfANewRepositoryIsRecovered(t *testing.T) {
	runWithFixture(t, "copy", func(t *testing.T, f *fixture) {
		f.pushBranch(other, "main")
		time.Sleep(month)
		f.pushBranch(web, "main")
		f.pushBranch(web, "topic")
		f.RequireCollect(web, maintenance.Policy{Grace: maintenance.DefaultGrace, Retention: maintenance.DefaultRetention, Exhaustive: true})
		f.deleteKeys(keys.GetPrefix(keys.LogRoot, web))
		f.renewModificationTimes(t, "")
		packKeys := maintenancetest.ListKeys(t, f.store, keys.PacksRoot)
		require.NotEmpty(t, packKeys)

		reports := maintenancetest.RequireRecover(t, f.store, recovery.Options{})

		require.Len(t, reports, 1)
		require.Empty(t, reports[0].Damage)
		require.Contains(t, strings.Join(reports[0].Actions, "\n"), packKeys[0])
		require.Empty(t, maintenancetest.ListKeys(t, f.store, keys.PacksRoot))
	})
}

func TestRemedyForAMissingLogKeepsThePacksOfAFork(t *testing.T) {
	runWithFixture(t, "copy", func(t *testing.T, f *fixture) {
		policy := maintenance.Policy{Retention: maintenance.DefaultRetention, Exhaustive: true}
		f.pushBranch(web, "main")
		f.pushBranch(web, "topic")
		f.RequireCollect(web, policy)
		f.Fork(web, other)
		f.pushBranch(web, "later")
		f.RequireCollect(web, policy)
		time.Sleep(month)
		f.deleteKeys(keys.GetPrefix(keys.LogRoot, web))
		f.renewModificationTimes(t, "")

		reports := maintenancetest.RequireRecover(t, f.store, recovery.Options{DryRun: true})
		damage := reports[slices.IndexFunc(reports, func(report recovery.Report) bool { return report.Repository == web })].Damage
		printedKeys := regexp.MustCompile(keys.PacksRoot+`\S+`).FindAllString(damage, -1)
		require.NotEmpty(t, printedKeys)
		for _, key := range printedKeys {
			f.deleteKeys(key)
		}

		damagedNames, _ := f.recoverBucket()
		require.Empty(t, damagedNames)
		require.Equal(t, 2, maintenancetest.RequireIntact(t, f.store, other).RefCount)
	})
}
