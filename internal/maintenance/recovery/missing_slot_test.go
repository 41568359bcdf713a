package recovery_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/recovery"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// removeSlots deletes the checkpoints of name and its slots from firstSlot through lastSlot. It returns the function that copies those slots back.
func (f *fixture) removeSlots(name reponame.Name, firstSlot, lastSlot uint64) (restoreSlots func()) {
	contents, slotKeys := f.readBucket(), []string(nil)
	for slot := firstSlot; slot <= lastSlot; slot++ {
		slotKeys = append(slotKeys, keys.GetSlotKey(name, slot))
	}
	f.deleteKeys(append([]string{keys.GetCheckpointsPrefix(name), keys.GetLatestKey(name)}, slotKeys...)...)
	return func() {
		for _, key := range slotKeys {
			require.NoError(f.t, f.store.Put(f.t.Context(), key, objstore.NewBody(contents[key])))
		}
	}
}

// removeUnprovenEnd deletes the slots of name from firstSlot on, and the uploads that would prove one of them.
func (f *fixture) removeUnprovenEnd(name reponame.Name, firstSlot uint64) {
	f.removeSlots(name, firstSlot, f.Sync(name).Slot)
	f.removeUploads(name, firstSlot)
}

// removeUploads deletes the uploads of name whose base is at least firstBase.
func (f *fixture) removeUploads(name reponame.Name, firstBase uint64) {
	f.deleteKeys(slices.DeleteFunc(maintenancetest.ListKeys(f.t, f.store, keys.GetPrefix(keys.UploadsRoot, name)), func(key string) bool {
		upload, _ := keys.ParseUploadKey(key)
		return upload.Base < firstBase
	})...)
}

// repackRepository also deletes the inputs.
func (f *fixture) repackRepository(name reponame.Name) {
	f.RequireCollect(name, maintenance.Policy{Retention: maintenance.DefaultRetention, Exhaustive: true})
}

// requireUnchangedByRecovery requires that two runs report only name as damaged, and keep its slots, uploads and packs.
func (f *fixture) requireUnchangedByRecovery(name reponame.Name) {
	f.t.Helper()
	listOwnKeys := func() (ownKeys []string) {
		for _, prefix := range []string{keys.GetSlotsPrefix(name), keys.GetPrefix(keys.UploadsRoot, name), keys.GetPrefix(keys.PacksRoot, name)} {
			ownKeys = append(ownKeys, maintenancetest.ListKeys(f.t, f.store, prefix)...)
		}
		return ownKeys
	}
	expectedKeys := listOwnKeys()
	for range 2 {
		damagedNames, _ := f.recoverBucket()
		require.Equal(f.t, []reponame.Name{name}, damagedNames)
		require.Equal(f.t, expectedKeys, listOwnKeys())
	}
}

// oldChanges holds changes of web that leave different keys.
var oldChanges = map[string]func(*fixture){
	"one push":   func(f *fixture) { f.pushBranch(web, "topic") },
	"two pushes": func(f *fixture) { f.pushBranch(web, "topic"); f.pushBranch(web, "later") },
	"a repack":   func(f *fixture) { f.pushBranch(web, "topic"); f.repackRepository(web) },
	"a fork":     func(f *fixture) { f.pushBranch(web, "topic"); f.pushBranch(web, "later"); f.Fork(web, site) },
	"a Git LFS object without its upload": func(f *fixture) {
		f.addLFSObject(web)
		for _, key := range maintenancetest.ListKeys(f.t, f.store, keys.UploadsRoot) {
			if upload, _ := keys.ParseUploadKey(key); !upload.HasPack {
				f.deleteKeys(key)
			}
		}
	},
}

func TestOldGapBeforeARecentPushIsNotRolledBack(t *testing.T) {
	for description, change := range oldChanges {
		for method, copyBucket := range copyMethods {
			for _, firstSlot := range []uint64{1, 2} {
				for _, isRepacked := range []bool{false, true} {
					runWithFixture(t, fmt.Sprintf("%s, %s, from slot %d, repacked: %t", description, method, firstSlot, isRepacked), func(t *testing.T, f *fixture) {
						f.pushBranch(web, "main")
						change(f)
						lastSlot := f.Sync(web).Slot
						time.Sleep(month)
						f.pushBranch(web, "recent")
						if isRepacked {
							f.repackRepository(web)
						}
						expectedRefCount := f.Sync(web).Refs.Len()
						restoreSlots := f.removeSlots(web, firstSlot, lastSlot)
						copyBucket(f)

						f.requireUnchangedByRecovery(web)

						restoreSlots()
						damagedNames, _ := f.recoverBucket()
						require.Empty(t, damagedNames)
						require.Equal(t, expectedRefCount, maintenancetest.RequireIntact(t, f.store, web).RefCount)
					})
				}
			}
		}
	}
}

func TestOldCorruptLastSlotIsNotRolledBack(t *testing.T) {
	for method, copyBucket := range copyMethods {
		runWithFixture(t, method, func(_ *testing.T, f *fixture) {
			f.pushBranch(web, "main")
			f.pushBranch(web, "topic")
			time.Sleep(month)
			f.pushBranch(other, "main")
			f.deleteKeys(keys.GetCheckpointsPrefix(web), keys.GetLatestKey(web))
			f.replaceContent(keys.GetSlotKey(web, 2), flipByte)
			copyBucket(f)

			f.requireUnchangedByRecovery(web)
		})
	}
}

func TestOldEndOfALogIsNotRolledBackAlthoughAForkHasItsPacks(t *testing.T) {
	runWithFixture(t, "in place", func(t *testing.T, f *fixture) {
		f.pushBranch(web, "main")
		firstKey := f.pushBranch(web, "topic")
		f.Fork(web, site)
		f.pushBranch(web, "later")
		f.Fork(web, temporary)
		time.Sleep(month)
		f.pushBranch(other, "main")
		f.removeSlots(web, 2, f.Sync(web).Slot)
		f.renewModificationTimes(t, firstKey)

		f.requireUnchangedByRecovery(web)
	})
}

func TestRecentGapIsRolledBackOnlyOnRequest(t *testing.T) {
	for method, copyBucket := range copyMethods {
		for description, idleDuration := range map[string]time.Duration{"active": time.Hour, "idle": month} {
			for _, hasUpload := range []bool{true, false} {
				runWithFixture(t, fmt.Sprintf("%s, %s, upload copied: %t", description, method, hasUpload), func(t *testing.T, f *fixture) {
					f.pushBranch(web, "main")
					time.Sleep(idleDuration)
					key := f.pushBranch(web, "topic")
					f.pushBranch(web, "later")
					if f.removeSlots(web, 2, 2); !hasUpload {
						f.deleteKeys(key)
					}
					copyBucket(f)

					f.requireUnchangedByRecovery(web)
					require.Equal(t, []string{"refs/heads/later"}, f.discardMissingLogs())

					f.requireBranches(web, "main")
				})
			}
		}
	}
}

func TestRecentCreationWithoutItsFirstSlotIsRolledBackOnlyOnRequest(t *testing.T) {
	for method := range copyMethods {
		runWithFixture(t, method, func(t *testing.T, f *fixture) {
			f.pushBranch(web, "main")
			f.pushBranch(web, "topic")
			f.removeSlots(web, 1, 1)
			copyMethods[method](f)

			f.requireUnchangedByRecovery(web)

			require.Equal(t, []string{"refs/heads/topic"}, f.discardMissingLogs())
		})
	}
}

func TestUploadThatALaterSlotDecidesDoesNotDateAGap(t *testing.T) {
	runWithFixture(t, "in place", func(t *testing.T, f *fixture) {
		f.pushBranch(web, "main")
		first, oldKey := f.Sync(web), f.pushBranch(web, "topic")
		time.Sleep(month)
		upload := keys.Upload{Base: first.Slot, Expiry: first.Slot + 16} // Its writer has not read slot 2.
		require.NoError(t, f.store.Create(t.Context(), upload.GetKey(web), []byte("manifest")))
		proposal := repostate.Proposal{
			UploadWindow: repostate.UploadWindow{Base: upload.Base, Expiry: upload.Expiry}, Operation: &repostate.Operation{Fence: &repostate.Fence{}},
		}
		record := f.Sync(web).Decide([]repostate.Proposal{proposal}, repostate.Stamp{Time: repostate.NewTimestamp(time.Now())})
		require.NoError(t, f.store.Create(t.Context(), keys.GetSlotKey(web, record.Slot), record.Encode()))
		f.removeSlots(web, 2, 2)
		f.deleteKeys(oldKey)

		f.requireUnchangedByRecovery(web)
	})
}

// removeOldLastSlot returns the key of the upload that the removed slot of web has accepted.
func (f *fixture) removeOldLastSlot() (uploadKey string, restoreSlots func()) {
	f.pushBranch(web, "main")
	uploadKey = f.pushBranch(web, "topic")
	time.Sleep(month)
	f.pushBranch(other, "main")
	return uploadKey, f.removeSlots(web, 2, 2)
}

func TestOldUploadOfTheOnlyMissingSlotIsKept(t *testing.T) {
	for method := range copyMethods {
		for _, isSlotCopied := range []bool{true, false} {
			runWithFixture(t, fmt.Sprintf("%s, slot copied: %t", method, isSlotCopied), func(t *testing.T, f *fixture) {
				_, restoreSlots := f.removeOldLastSlot()
				copyMethods[method](f)

				f.requireUnchangedByRecovery(web)

				if !isSlotCopied {
					f.discardMissingLogs()
					f.requireBranches(web, "main")
					return
				}
				restoreSlots()
				damagedNames, _ := f.recoverBucket()
				require.Empty(t, damagedNames)
				f.requireBranches(web, "main", "topic")
			})
		}
	}
}

func TestCollectedUploadOfAFailedPushShowsNoMissingSlot(t *testing.T) {
	runWithFixture(t, "a copy that keeps deleted keys", func(t *testing.T, f *fixture) {
		f.pushBranch(web, "main")
		key := f.pushBranch(web, "failed")
		f.removeSlots(web, 2, 2)
		contents := f.readBucket()
		f.repackRepository(web)
		require.NoError(t, f.store.Create(t.Context(), key, contents[key]))
		time.Sleep(month)
		f.pushBranch(other, "main")

		damagedNames, _ := f.recoverBucket()

		require.Empty(t, damagedNames)
		f.requireBranches(web, "main")
	})
}

// crashRecovery runs recovery with options until it has made writeCount writes. It reports whether the run has finished.
func (f *fixture) crashRecovery(options recovery.Options, writeCount int64) (reports []recovery.Report, isFinished bool) {
	f.Stop()
	return maintenancetest.RecoverUntilCrash(f.t, f.store, options, writeCount)
}

// The deletion of its recent slots leaves a log that ends at an old slot, and uploads from after it.
func TestInterruptedRollbackToAnOldSlotIsFinishedInACopyWithoutTimes(t *testing.T) {
	for writeCount, isFinished := int64(0), false; !isFinished && !t.Failed(); writeCount++ {
		runWithFixture(t, fmt.Sprintf("crash after %d writes", writeCount), func(t *testing.T, f *fixture) {
			f.pushBranch(other, "main")
			f.pushBranch(web, "main")
			time.Sleep(month)
			f.pushBranch(other, "recent")
			lostKey := f.pushBranch(web, "topic")
			f.pushBranch(web, "later")
			f.deleteKeys(lostKey)
			copyMethods["without times"](f)

			_, isFinished = f.crashRecovery(recovery.Options{}, writeCount)
			damagedNames, _ := f.recoverBucket()

			require.Empty(t, damagedNames)
			f.requireBranches(web, "main")
		})
	}
}

func TestOldEndOfALogIsNotRolledBackAfterARecentRepack(t *testing.T) {
	for method, copyBucket := range copyMethods {
		runWithFixture(t, method, func(_ *testing.T, f *fixture) {
			f.pushBranch(web, "main")
			f.pushBranch(web, "topic")
			time.Sleep(month)
			f.pushBranch(other, "main")
			f.repackRepository(web)
			f.removeSlots(web, 2, f.Sync(web).Slot)
			copyBucket(f)

			f.requireUnchangedByRecovery(web)
		})
	}
}

// lagBehindRepack leaves the log of web as it was when it settled. A push follows that after idleDuration, and a repack a month after the settling.
func (f *fixture) lagBehindRepack(idleDuration time.Duration) {
	f.pushBranch(web, "main")
	f.repackRepository(web)
	contents, settledSlot := f.readBucket(), f.Sync(web).Slot
	checkpointKey := keys.Checkpoint{Slot: settledSlot}.GetKey(web)
	time.Sleep(idleDuration)
	f.pushBranch(web, "topic")
	time.Sleep(month - idleDuration)
	f.pushBranch(other, "main")
	f.repackRepository(web)
	f.removeSlots(web, settledSlot+1, f.Sync(web).Slot)
	require.NoError(f.t, f.store.Create(f.t.Context(), checkpointKey, contents[checkpointKey]))
}

func TestSettledLogThatEndsBeforeARepackIsRolledBackOnlyOnRequest(t *testing.T) {
	for description, idleDuration := range map[string]time.Duration{"old push": time.Hour, "recent push": month} {
		for method, copyBucket := range copyMethods {
			runWithFixture(t, description+", "+method, func(_ *testing.T, f *fixture) {
				f.lagBehindRepack(idleDuration)
				copyBucket(f)

				f.requireUnchangedByRecovery(web)
				f.discardMissingLogs()

				f.requireBranches(web, "main")
			})
		}
	}
}

func TestRecentUploadAfterARecentLastSlotIsPrintedAndMoved(t *testing.T) {
	runWithFixture(t, "in place", func(t *testing.T, f *fixture) {
		f.pushBranch(web, "main")
		key := f.pushBranch(web, "topic")
		f.removeSlots(web, 2, 2)

		reports := maintenancetest.RequireRecover(t, f.store, recovery.Options{})

		require.Empty(t, listDamagedNames(reports))
		require.Equal(t, "refs/heads/topic", reports[0].PossiblyLost[0].Updates[0].Ref)
		f.requireMoved(key)
	})
}

func TestRefsThatOnlyADiscardedCheckpointHasArePrinted(t *testing.T) {
	runWithFixture(t, "in place", func(t *testing.T, f *fixture) {
		f.pushBranch(web, "main")
		uploadKey := f.pushBranch(web, "topic")
		f.pushBranch(web, "later")
		require.NoError(t, f.Open(web).Log.Settle(t.Context()))
		f.deleteKeys(keys.GetSlotKey(web, 2), uploadKey)
		f.requireUnchangedByRecovery(web)

		require.ElementsMatch(t, []string{"refs/heads/topic", "refs/heads/later"}, f.discardMissingLogs())

		f.requireMoved(keys.Checkpoint{Slot: 3}.GetKey(web))
	})
}

func TestOldPinShowsThatAReusedNameLacksSlots(t *testing.T) {
	runWithFixture(t, "in place", func(_ *testing.T, f *fixture) {
		f.pushBranch(site, "first")
		f.renameRepository(site, temporary)
		f.pushBranch(web, "main")
		forkSlot := f.Sync(site).Slot + 1
		_, err := f.Node.Admin.Fork(f.t.Context(), "tester", web, site)
		require.NoError(f.t, err)
		time.Sleep(month)
		f.pushBranch(other, "main")
		f.removeUnprovenEnd(site, forkSlot)
		f.removeUploads(site, forkSlot-1)

		f.requireUnchangedByRecovery(site)
	})
}

func TestLFSKeyAboveALostFloorShowsMissingSlots(t *testing.T) {
	runWithFixture(t, "in place", func(t *testing.T, f *fixture) {
		const lfsFloor = 4
		f.pushBranch(web, "main")
		key := fmt.Sprintf("%s%x", keys.GetLFSKeyStem(web, 1, lfsFloor), sha256.Sum256([]byte("large")))
		require.NoError(t, f.store.Create(t.Context(), key, []byte("large")))

		f.requireUnchangedByRecovery(web)
		f.discardMissingLogs()

		require.GreaterOrEqual(t, f.Sync(web).Slot, uint64(lfsFloor), "the next purge must fence that key")
		f.requireBranches(web, "main")
	})
}
