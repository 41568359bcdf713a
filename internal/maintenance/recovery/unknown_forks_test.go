package recovery_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/collection"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/recovery"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// collectForADay returns the names whose last collection has failed.
func (f *fixture) collectForADay(names ...reponame.Name) (failedNames []reponame.Name) {
	for range 4 {
		time.Sleep(6 * time.Hour)
		failedNames = nil
		for _, name := range names {
			_, err := f.TryCollect(f.t.Context(), name, maintenance.Policy{Grace: maintenance.DefaultGrace, Retention: maintenance.DefaultRetention})
			if err != nil && !errors.Is(err, collection.ErrNotFound) {
				failedNames = append(failedNames, name)
			}
		}
	}
	return failedNames
}

func TestCollectionKeepsWhatAForkWithoutALogMayHaveInherited(t *testing.T) {
	for _, firstMissingSlot := range []uint64{2, 4} { // A push, or only the pin.
		for _, hasOwnPush := range []bool{true, false} {
			for _, isLogCopied := range []bool{true, false} {
				description := fmt.Sprintf("from slot %d, own push: %t, log copied: %t", firstMissingSlot, hasOwnPush, isLogCopied)
				runWithFixture(t, description, func(t *testing.T, f *fixture) {
					f.pushBranch(other, "main")
					f.pushBranch(web, "main")
					f.pushBranch(web, "topic")
					f.addLFSObject(web)
					f.Fork(web, site)
					expectedBranches := []string{"main", "topic"}
					if hasOwnPush {
						f.pushBranch(site, "own")
						expectedBranches = append(expectedBranches, "own")
					}
					restoreForkLog := f.removeLog(site)
					f.removeUnprovenEnd(web, firstMissingSlot)
					damagedNames, _ := f.recoverBucket()
					require.Equal(t, []reponame.Name{site}, damagedNames)

					f.pushBranch(web, "later")
					failedNames := f.collectForADay(web, site, other)

					if isLogCopied {
						restoreForkLog()
						damagedNames, _ = f.recoverBucket()
						require.Empty(t, damagedNames)
						f.requireBranches(site, expectedBranches...)
					} else {
						f.discardMissingLogs()
					}
					require.Equal(t, []reponame.Name{web, site}, failedNames)
					require.Empty(t, f.collectForADay(web, site, other))
					maintenancetest.RequireIntact(t, f.store, web)
				})
			}
		}
	}
}

func TestCollectionKeepsTheOnlyUploadOfANameWithoutALog(t *testing.T) {
	runWithFixture(t, "in place", func(_ *testing.T, f *fixture) {
		f.pushBranch(web, "main")
		restoreLog := f.removeLog(web)
		f.recoverBucket()
		f.collectForADay(web)

		restoreLog()
		f.recoverBucket()
		f.requireBranches(web, "main")
	})
}

func TestRepairOfASourceKeepsItsLinkToAForkWithoutALog(t *testing.T) {
	runWithFixture(t, "in place", func(t *testing.T, f *fixture) {
		f.pushBranch(web, "main")
		f.Fork(web, site)
		f.removeLog(site)
		f.removeSlots(web, 2, 2)
		f.recoverBucket()

		f.repairLog(web)

		require.Equal(t, []reponame.Name{web}, f.collectForADay(web))
	})
}

func TestRepairOfAnotherNameWithoutALogKeepsTheSourceLinked(t *testing.T) {
	runWithFixture(t, "in place", func(t *testing.T, f *fixture) {
		f.pushBranch(other, "main")
		f.pushBranch(web, "main")
		f.pushBranch(web, "topic")
		f.Fork(web, site)
		restoreOtherLog, restoreForkLog := f.removeLog(other), f.removeLog(site)
		f.removeUnprovenEnd(web, 2)
		f.recoverBucket()

		restoreOtherLog()
		f.repairLog(other)
		require.Equal(t, []reponame.Name{web, other}, f.collectForADay(web, other))

		restoreForkLog()
		f.recoverBucket()
		require.Empty(t, f.collectForADay(web, other, site))
		f.requireBranches(site, "main", "topic")
	})
}

func TestRepairThatRebuildsAnotherNameKeepsTheSourceLinked(t *testing.T) {
	runWithFixture(t, "in place", func(t *testing.T, f *fixture) {
		f.pushBranch(other, "main")
		f.pushBranch(other, "topic")
		f.pushBranch(web, "main")
		f.pushBranch(web, "topic")
		f.Fork(web, site)
		restoreOtherLog, restoreForkLog := f.removeLog(other), f.removeLog(site)
		f.removeUnprovenEnd(web, 2)
		f.recoverBucket()
		require.NotEmpty(t, maintenancetest.ListKeys(t, f.store, keys.NewUncheckedLink(web, other).GetKey()))

		restoreOtherLog()
		f.removeSlots(other, 1, 1)
		f.repairLog(other)
		require.Equal(t, []reponame.Name{web}, f.collectForADay(web, other))

		restoreForkLog()
		f.recoverBucket()
		require.Empty(t, f.collectForADay(web, other, site))
		f.requireBranches(other, "main", "topic")
		f.requireBranches(site, "main", "topic")
	})
}

func TestRepairOfAForkDoesNotPermitTheCollectionOfItsSourceWithoutALog(t *testing.T) {
	runWithFixture(t, "in place", func(t *testing.T, f *fixture) {
		f.pushBranch(web, "main")
		f.Fork(web, site)
		f.removeLog(web)
		f.recoverBucket()
		f.deleteKeys(keys.Link{Owner: web, Holder: site, AddedAt: f.Sync(site).Sources[0].AddedAt}.GetKey()) // The repair then searches for the forks of web.

		f.repairLog(site)

		require.NotEmpty(t, maintenancetest.ListKeys(t, f.store, keys.NewUncheckedLink(web, web).GetKey()))
	})
}

func TestCollectionKeepsTheOldUploadOfAReportedLastSlot(t *testing.T) {
	runWithFixture(t, "in place", func(t *testing.T, f *fixture) {
		_, restoreSlots := f.removeOldLastSlot()
		f.recoverBucket()

		require.Equal(t, []reponame.Name{web}, f.collectForADay(web, other))

		restoreSlots()
		f.recoverBucket()
		require.Empty(t, f.collectForADay(web))
		f.requireBranches(web, "main", "topic")
	})
}

func TestInterruptedDiscardOfAMissingLogLeavesNoLink(t *testing.T) {
	for writeCount, isFinished := int64(0), false; !isFinished && !t.Failed(); writeCount++ {
		runWithFixture(t, fmt.Sprintf("crash after %d writes", writeCount), func(t *testing.T, f *fixture) {
			f.pushBranch(web, "main")
			f.Fork(web, site)
			f.removeLog(site)
			f.removeSlots(web, 2, 2)
			f.recoverBucket()

			_, isFinished = f.crashRecovery(recovery.Options{DiscardsMissingLogs: true}, writeCount)
			f.discardMissingLogs()

			require.Empty(t, maintenancetest.ListKeys(t, f.store, keys.LinksRoot))
			f.requireBranches(web, "main")
		})
	}
}
