package recovery_test

import (
	"fmt"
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
	"github.com/veltrane/packlog/internal/service/repoadmin"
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
			require.Equal(t, []reponame.Name{web}, damagedNames)
			require.ElementsMatch(t, packKeys, maintenancetest.ListKeys(t, f.store, keys.PacksRoot))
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
		f.deleteKeys(keys.GetPrefix(keys.PacksRoot, web), keys.GetPrefix(keys.UploadsRoot, web))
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

		reports := maintenancetest.RequireRecover(t, f.store, recovery.Options{DiscardsMissingLogs: true})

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

		damagedNames, _ := f.recoverBucket()
		require.Equal(t, []reponame.Name{web}, damagedNames)
		packCount := len(maintenancetest.ListKeys(t, f.store, keys.PacksRoot))

		f.discardMissingLogs()

		require.Less(t, len(maintenancetest.ListKeys(t, f.store, keys.PacksRoot)), packCount)
		f.requireBranches(other, "main", "topic")
	})
}

// requireMoved requires that the bucket has key only under keys.LostRoot.
func (f *fixture) requireMoved(key string) {
	f.t.Helper()
	require.Empty(f.t, maintenancetest.ListKeys(f.t, f.store, key))
	require.True(f.t, slices.ContainsFunc(maintenancetest.ListKeys(f.t, f.store, keys.LostRoot), func(lostKey string) bool {
		originalKey, _ := keys.ParseLostKey(lostKey)
		return keys.GetIdentity(originalKey) == keys.GetIdentity(key)
	}), "%s is not under %s", key, keys.LostRoot)
}

// discardMissingLogs requires that it leaves nothing for a further run. It returns the refs whose pushes are reported as lost.
func (f *fixture) discardMissingLogs() (lostRefs []string) {
	f.Stop()
	reports := maintenancetest.RequireRecover(f.t, f.store, recovery.Options{DiscardsMissingLogs: true})
	require.Empty(f.t, maintenancetest.RequireRecover(f.t, f.store, recovery.Options{DryRun: true}))
	f.Instance = maintenancetest.StartInstance(f.t, f.store)
	return listLostRefs(reports)
}

// removeLog returns the function that copies the log of name back.
func (f *fixture) removeLog(name reponame.Name) (restoreLog func()) {
	contents, prefix := f.readBucket(), keys.GetPrefix(keys.LogRoot, name)
	logKeys := maintenancetest.ListKeys(f.t, f.store, prefix)
	f.deleteKeys(prefix)
	return func() {
		for _, key := range logKeys {
			require.NoError(f.t, f.store.Create(f.t.Context(), key, contents[key]))
		}
	}
}

var copyMethods = map[string]func(*fixture){
	"in place": func(*fixture) {},
	"without times": func(f *fixture) {
		time.Sleep(time.Second)
		f.renewModificationTimes(f.t, "")
	},
}

func TestOldRepositoryWithoutItsLogIsKeptWhateverItsKeys(t *testing.T) {
	for kind, createRepository := range map[string]func(*fixture){
		"one upload": func(f *fixture) { f.pushBranch(web, "main") },
		"a pack and its inputs": func(f *fixture) {
			f.pushBranch(web, "main")
			f.pushBranch(web, "topic")
			f.RequireCollect(web, maintenance.Policy{Grace: maintenance.DefaultGrace, Retention: maintenance.DefaultRetention, Exhaustive: true})
		},
		"a Git LFS object": func(f *fixture) {
			_, err := f.Node.Admin.Create(f.t.Context(), "tester", web, repoadmin.CreateOptions{})
			require.NoError(f.t, err)
			f.addLFSObject(web)
		},
		"a fork without packs": func(f *fixture) {
			f.pushBranch(site, "main")
			f.Fork(site, web)
		},
	} {
		for method, copyBucket := range copyMethods {
			runWithFixture(t, kind+", "+method, func(t *testing.T, f *fixture) {
				createRepository(f)
				time.Sleep(month)
				f.pushBranch(other, "main")
				restoreLog := f.removeLog(web)
				copyBucket(f)

				damagedNames, _ := f.recoverBucket()
				require.Equal(t, []reponame.Name{web}, damagedNames)

				restoreLog()
				damagedNames, _ = f.recoverBucket()
				require.Empty(t, damagedNames)
				maintenancetest.RequireIntact(t, f.store, web)
			})
		}
	}
}

func TestFirstPushDuringACopyIsDiscardedOnlyOnRequest(t *testing.T) {
	for method, copyBucket := range copyMethods {
		runWithFixture(t, method, func(t *testing.T, f *fixture) {
			f.pushBranch(other, "main")
			time.Sleep(month)
			key := f.pushBranch(web, "main")
			f.removeLog(web)
			copyBucket(f)

			damagedNames, _ := f.recoverBucket()
			require.Equal(t, []reponame.Name{web}, damagedNames)
			require.NotEmpty(t, maintenancetest.ListKeys(t, f.store, key))

			f.discardMissingLogs()

			f.requireMoved(key)
		})
	}
}

func TestOldUploadsOfMissingSlotsAreKept(t *testing.T) {
	for method := range copyMethods {
		runWithFixture(t, method, func(t *testing.T, f *fixture) {
			f.pushBranch(web, "main")
			f.pushBranch(web, "topic")
			key := f.pushBranch(web, "later")
			time.Sleep(month)
			f.pushBranch(other, "main")
			f.deleteKeys(keys.GetSlotKey(web, 2), keys.GetSlotKey(web, 3), keys.GetCheckpointsPrefix(web), keys.GetLatestKey(web))
			copyMethods[method](f)

			damagedNames, _ := f.recoverBucket()

			require.Equal(t, []reponame.Name{web}, damagedNames)
			require.NotEmpty(t, maintenancetest.ListKeys(t, f.store, key))
		})
	}
}

func TestAdviceForTwoMissingLogsKeepsTheForkOfTheDiscardedSource(t *testing.T) {
	for method, copyBucket := range copyMethods {
		runWithFixture(t, method, func(t *testing.T, f *fixture) {
			f.pushBranch(web, "main")
			f.pushBranch(web, "topic")
			f.RequireCollect(web, maintenance.Policy{Retention: maintenance.DefaultRetention, Exhaustive: true})
			f.Fork(web, site)
			f.pushBranch(site, "own")
			sourceKey := f.pushBranch(web, "later")
			time.Sleep(month)
			f.pushBranch(other, "main")
			restoreForkLog := f.removeLog(site)
			f.removeLog(web)
			copyBucket(f)
			f.Stop()

			reports := maintenancetest.RequireRecover(t, f.store, recovery.Options{})
			require.Len(t, reports, 2)
			for _, report := range reports {
				require.Contains(t, report.Damage, "first copy every other missing log that you keep, and then run recover with --discard-missing-logs")
			}
			restoreForkLog()
			f.discardMissingLogs()

			require.Empty(t, maintenancetest.ListKeys(t, f.store, sourceKey))
			f.requireBranches(site, "main", "own", "topic")
		})
	}
}

func TestRecentOrSharedPackDoesNotShowThatAMissingLogIsRecent(t *testing.T) {
	repack := func(f *fixture) {
		f.RequireCollect(web, maintenance.Policy{Retention: maintenance.DefaultRetention, Exhaustive: true})
	}
	for description, continueHistory := range map[string]func(*fixture){
		"a recent repack": func(f *fixture) {
			time.Sleep(month)
			f.pushBranch(web, "later")
			repack(f)
			f.pushBranch(other, "later")
		},
		"only older logs": func(*fixture) {
			time.Sleep(month)
		},
		"a fork that shares every pack": func(f *fixture) {
			repack(f)
			f.Fork(web, site)
			time.Sleep(month)
			f.pushBranch(other, "later")
		},
	} {
		for method, copyBucket := range copyMethods {
			runWithFixture(t, description+", "+method, func(t *testing.T, f *fixture) {
				f.pushBranch(other, "main")
				time.Sleep(month)
				f.pushBranch(web, "main")
				f.pushBranch(web, "topic")
				continueHistory(f)
				f.removeLog(web)
				copyBucket(f)

				damagedNames, _ := f.recoverBucket()

				require.Equal(t, []reponame.Name{web}, damagedNames)
				require.Empty(t, maintenancetest.ListKeys(t, f.store, keys.GetPrefix(keys.LogRoot, web)))
				f.discardMissingLogs()
			})
		}
	}
}

func TestDiscardedSourceKeepsItsPacksWhileTheStateOfAForkIsUnknown(t *testing.T) {
	runWithFixture(t, "copy", func(t *testing.T, f *fixture) {
		key := f.pushBranch(web, "main")
		f.Fork(web, site)
		f.pushBranch(site, "own")
		time.Sleep(month)
		f.pushBranch(other, "main")
		f.deleteKeys(keys.GetPrefix(keys.LogRoot, web), keys.GetSlotKey(site, 1), keys.GetCheckpointsPrefix(site), keys.GetLatestKey(site))
		f.Stop()

		maintenancetest.RequireRecover(t, f.store, recovery.Options{DiscardsMissingLogs: true})

		require.NotEmpty(t, maintenancetest.ListKeys(t, f.store, key))
	})
}

// removeEndOfLog pushes twice to web, and deletes those slots. It returns the key of the second upload, and the function that copies the log back.
func (f *fixture) removeEndOfLog() (uploadKey string, restoreLog func()) {
	f.pushBranch(web, "topic")
	uploadKey = f.pushBranch(web, "later")
	contents := f.readBucket()
	slotKeys := []string{keys.GetSlotKey(web, 2), keys.GetSlotKey(web, 3)}
	f.deleteKeys(append(slotKeys, keys.GetCheckpointsPrefix(web), keys.GetLatestKey(web))...)
	return uploadKey, func() {
		for _, key := range slotKeys {
			require.NoError(f.t, f.store.Create(f.t.Context(), key, contents[key]))
		}
	}
}

func TestOldUploadsOfMissingSlotsAreKeptInACopyWithoutTimes(t *testing.T) {
	runWithFixture(t, "copy", func(t *testing.T, f *fixture) {
		f.pushBranch(web, "main")
		_, restoreLog := f.removeEndOfLog()
		time.Sleep(month)
		f.pushBranch(other, "main")
		f.renewModificationTimes(t, "")

		for range 2 {
			damagedNames, _ := f.recoverBucket()
			require.Equal(t, []reponame.Name{web}, damagedNames)
		}

		restoreLog()
		damagedNames, _ := f.recoverBucket()
		require.Empty(t, damagedNames)
		f.requireBranches(web, "later", "main", "topic")
	})
}

func TestMissingEndOfALogIsDiscardedOnlyOnRequest(t *testing.T) {
	for method, copyBucket := range copyMethods {
		for description, idleDuration := range map[string]time.Duration{"active": time.Hour, "idle": month} {
			runWithFixture(t, description+", "+method, func(_ *testing.T, f *fixture) {
				f.pushBranch(web, "main")
				time.Sleep(idleDuration)
				f.pushBranch(other, "main")
				uploadKey, _ := f.removeEndOfLog()
				copyBucket(f)

				f.requireUnchangedByRecovery(web)
				f.discardMissingLogs()

				f.requireMoved(uploadKey)
				f.requireBranches(web, "main")
			})
		}
	}
}

func TestLaggingSourceKeepsTheUploadsThatAForkWithoutALogMayHaveInherited(t *testing.T) {
	for _, isLogCopied := range []bool{true, false} {
		runWithFixture(t, fmt.Sprint("log copied: ", isLogCopied), func(t *testing.T, f *fixture) {
			f.pushBranch(web, "main")
			inheritedKey := f.pushBranch(web, "topic")
			f.Fork(web, site)
			f.pushBranch(site, "own")
			restoreForkLog := f.removeLog(site)
			f.removeUnprovenEnd(web, 2)
			f.Stop()

			reports := maintenancetest.RequireRecover(t, f.store, recovery.Options{})
			sourceIndex := slices.IndexFunc(reports, func(report recovery.Report) bool { return report.Repository == web })
			require.Empty(t, reports[sourceIndex].Damage)
			require.NotEmpty(t, reports[sourceIndex].PossiblyLost)
			require.NotEmpty(t, maintenancetest.ListKeys(t, f.store, inheritedKey))
			maintenancetest.RequireRecover(t, f.store, recovery.Options{})

			if isLogCopied {
				restoreForkLog()
				damagedNames, _ := f.recoverBucket()
				require.Empty(t, damagedNames)
				f.requireBranches(site, "main", "own", "topic")
			} else {
				f.discardMissingLogs()
				f.requireMoved(inheritedKey)
			}
			f.requireBranches(web, "main")
		})
	}
}

func TestNameThatAnEarlierRunRolledBackHasNoMissingLog(t *testing.T) {
	runWithFixture(t, "copy", func(t *testing.T, f *fixture) {
		f.pushBranch(other, "main")
		firstKey := f.pushBranch(web, "main")
		f.pushBranch(web, "topic")
		restoreLog := f.removeLog(other)
		f.deleteKeys(firstKey)
		damagedNames, _ := f.recoverBucket()
		require.Equal(t, []reponame.Name{other}, damagedNames)

		restoreLog()
		damagedNames, _ = f.recoverBucket()
		require.Empty(t, damagedNames)
		f.requireBranches(other, "main")
	})
}

func TestOldLogThatEndsBeforeARepackIsNotRolledBack(t *testing.T) {
	for method, copyBucket := range copyMethods {
		runWithFixture(t, method, func(t *testing.T, f *fixture) {
			f.pushBranch(web, "main")
			earlyContents := f.readBucket()
			f.pushBranch(web, "topic")
			f.pushBranch(web, "later")
			for range 3 {
				f.RequireCollect(web, maintenance.Policy{Grace: maintenance.DefaultGrace, Retention: maintenance.DefaultRetention, Exhaustive: true})
				time.Sleep(2 * time.Hour)
			}
			f.deleteKeys(keys.GetPrefix(keys.LogRoot, web))
			require.NoError(t, f.store.Create(t.Context(), keys.GetSlotKey(web, 1), earlyContents[keys.GetSlotKey(web, 1)]))
			time.Sleep(month)
			f.pushBranch(other, "main")
			copyBucket(f)

			damagedNames, _ := f.recoverBucket()
			require.Equal(t, []reponame.Name{web}, damagedNames)
		})
	}
}
