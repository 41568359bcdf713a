package recovery_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/recovery"
	"github.com/veltrane/packlog/internal/maintenance/repair"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// createFenceSlot appends a slot with slotTime to the log of name, as an instance that ignores links does.
func (f *fixture) createFenceSlot(name reponame.Name, slotTime time.Time) {
	state := f.Sync(name)
	proposal := repostate.Proposal{
		UploadWindow: repostate.UploadWindow{Base: state.Slot, Expiry: state.Slot + 1}, Operation: &repostate.Operation{Fence: &repostate.Fence{}},
	}
	record := state.Decide([]repostate.Proposal{proposal}, repostate.Stamp{Time: repostate.NewTimestamp(slotTime)})
	require.NoError(f.t, f.store.Create(f.t.Context(), keys.GetSlotKey(name, record.Slot), record.Encode()))
}

func TestCollectionAndRepairLeaveAReportedSlotMissing(t *testing.T) {
	for _, isRepaired := range []bool{false, true} {
		runWithFixture(t, fmt.Sprintf("repaired: %t", isRepaired), func(t *testing.T, f *fixture) {
			f.pushBranch(web, "first")
			f.pushBranch(web, "main")
			f.pushBranch(web, "topic")
			time.Sleep(month)
			f.pushBranch(other, "main")
			restoreSlots := f.removeSlots(web, 3, 3)
			f.recoverBucket()

			if isRepaired {
				f.repairLog(web)
			}
			require.Equal(t, []reponame.Name{web}, f.collectForADay(web))

			require.Len(t, maintenancetest.ListKeys(t, f.store, keys.GetSlotsPrefix(web)), 2)
			f.requireUnchangedByRecovery(web)
			restoreSlots()
			f.recoverBucket()
			require.Empty(t, maintenancetest.ListKeys(t, f.store, keys.LinksRoot))
			f.requireBranches(web, "first", "main", "topic")
		})
	}
}

func TestSlotWrittenAfterTheReportDoesNotResolveIt(t *testing.T) {
	for description, clockOffset := range map[string]time.Duration{"correct clock": 0, "slow clock": -2 * time.Hour} {
		for writeCount, isFinished := int64(0), false; !isFinished && !t.Failed(); writeCount++ {
			runWithFixture(t, fmt.Sprintf("%s, crash after %d writes", description, writeCount), func(t *testing.T, f *fixture) {
				f.removeOldLastSlot()
				f.recoverBucket()
				time.Sleep(time.Hour)
				f.createFenceSlot(web, time.Now().Add(clockOffset))

				f.requireUnchangedByRecovery(web)
				require.Equal(t, []reponame.Name{web}, f.collectForADay(web))

				_, isFinished = f.crashRecovery(recovery.Options{DiscardsMissingLogs: true}, writeCount)
				f.discardMissingLogs()
				require.Empty(t, maintenancetest.ListKeys(t, f.store, keys.LinksRoot))
				f.requireBranches(web, "main")
			})
		}
	}
}

func TestPushToTheNameOfAReportedForkDoesNotReleaseItsPin(t *testing.T) {
	runWithFixture(t, "in place", func(t *testing.T, f *fixture) {
		f.pushBranch(web, "main")
		f.Fork(web, site)
		time.Sleep(month)
		f.pushBranch(other, "main")
		f.removeLog(site)
		f.deleteKeys(keys.GetPrefix(keys.UploadsRoot, site))
		f.recoverBucket()
		time.Sleep(time.Minute)
		f.pushBranch(site, "unrelated")

		f.requireUnchangedByRecovery(site)
		require.Len(t, f.Sync(web).Pins, 1)

		f.discardMissingLogs()
		f.requireBranches(site, "unrelated")
	})
}

func TestSlotOfASlowClockDoesNotResolveAReportedForkWithoutPacks(t *testing.T) {
	for _, evidence := range []string{"pin", "upload"} {
		runWithFixture(t, evidence, func(t *testing.T, f *fixture) {
			f.pushBranch(web, "main")
			f.Fork(web, site)
			time.Sleep(month)
			f.pushBranch(other, "main")
			if f.removeLog(site); evidence == "pin" {
				f.deleteKeys(keys.GetPrefix(keys.UploadsRoot, site))
			} else {
				f.removeSlots(web, 2, 2)
			}
			f.recoverBucket()
			f.createFenceSlot(site, time.Now().Add(-time.Hour))

			f.requireUnchangedByRecovery(site)

			f.discardMissingLogs()
			require.Empty(t, maintenancetest.ListKeys(t, f.store, keys.LinksRoot))
		})
	}
}

func TestCollectionFinishesNoRenameToAReportedName(t *testing.T) {
	runWithFixture(t, "in place", func(t *testing.T, f *fixture) {
		f.pushBranch(web, "main")
		f.renameRepository(web, site)
		f.pushBranch(site, "own")
		restoreLog, redirectSlot := f.removeLog(site), f.Sync(web).Slot
		f.removeSlots(web, redirectSlot, redirectSlot)
		f.recoverBucket()

		require.Equal(t, []reponame.Name{web, site}, f.collectForADay(web, site))

		require.Empty(t, maintenancetest.ListKeys(t, f.store, keys.GetSlotsPrefix(site)))
		restoreLog()
		f.recoverBucket()
		f.requireBranches(site, "main", "own")
	})
}

func TestCollectionReleasesNoPinInAReportedLog(t *testing.T) {
	runWithFixture(t, "in place", func(t *testing.T, f *fixture) {
		f.pushBranch(web, "main")
		f.Fork(web, site)
		_, err := f.Node.Admin.Delete(t.Context(), "tester", site)
		require.NoError(t, err)
		f.pushBranch(web, "topic")
		lastSlot := f.Sync(web).Slot
		time.Sleep(month)
		f.pushBranch(other, "main")
		restoreSlots := f.removeSlots(web, lastSlot, lastSlot)
		f.recoverBucket()

		f.collectForADay(site)

		_, err = f.store.Get(t.Context(), keys.GetSlotKey(web, lastSlot), objstore.Range{})
		require.ErrorIs(t, err, objstore.ErrNotFound)
		restoreSlots()
		f.recoverBucket()
		require.Empty(t, f.collectForADay(site, web))
		require.Empty(t, f.Sync(web).Pins)
	})
}

func TestDiscardedNameIsNotReportedAgainWhileAnotherStaysDamaged(t *testing.T) {
	runWithFixture(t, "in place", func(t *testing.T, f *fixture) {
		for _, branch := range []string{"main", "second", "third"} {
			f.pushBranch(site, branch)
		}
		f.removeOldLastSlot()
		f.removeSlots(site, 2, 2)
		damagedNames, _ := f.recoverBucket()
		require.ElementsMatch(t, []reponame.Name{web, site}, damagedNames)
		time.Sleep(time.Minute)

		maintenancetest.RequireRecover(t, f.store, recovery.Options{DiscardsMissingLogs: true})

		damagedNames, _ = f.recoverBucket()
		require.Equal(t, []reponame.Name{site}, damagedNames)
	})
}

func TestAdviceForSeveralOldMissingSlotsResolvesTheName(t *testing.T) {
	runWithFixture(t, "in place", func(t *testing.T, f *fixture) {
		for _, branch := range []string{"main", "second", "third", "fourth"} {
			f.pushBranch(web, branch)
		}
		time.Sleep(month)
		f.pushBranch(other, "main")
		f.removeSlots(web, 2, 4)
		f.recoverBucket()

		_, err := f.TryCollect(t.Context(), web, maintenance.Policy{Grace: maintenance.DefaultGrace, Retention: maintenance.DefaultRetention})
		require.ErrorContains(t, err, "--discard-missing-logs")

		maintenancetest.RequireRecover(t, f.store, recovery.Options{DiscardsMissingLogs: true})
		require.Empty(t, maintenancetest.ListKeys(t, f.store, keys.LinksRoot))
		f.requireBranches(web, "main")
	})
}

func TestInterruptedRepairOfAReportedSlotResolvesItWhenRepeated(t *testing.T) {
	for writeCount, isFinished := int64(0), false; !isFinished && !t.Failed(); writeCount++ {
		runWithFixture(t, fmt.Sprintf("crash after %d writes", writeCount), func(t *testing.T, f *fixture) {
			f.pushBranch(web, "main")
			_, restoreLog := f.removeEndOfLog()
			f.requireUnchangedByRecovery(web)
			require.NotEmpty(t, maintenancetest.ListKeys(t, f.store, keys.LinksRoot))
			restoreLog()
			f.deleteKeys(keys.GetSlotKey(web, 2))

			crashing := maintenancetest.StartInstance(t, maintenancetest.FailWritesAfter(f.store, writeCount))
			plan, err := repair.NewPlan(t.Context(), crashing.Node.Store, crashing.Node.Logs, web, nil)
			require.NoError(t, err)
			isFinished = plan.Execute(t.Context()) == nil
			f.deleteKeys()
			f.repairLog(web)

			require.Empty(t, maintenancetest.ListKeys(t, f.store, keys.LinksRoot))
			require.Empty(t, f.collectForADay(web))
			f.requireBranches(web, "main", "topic", "later")
		})
	}
}
