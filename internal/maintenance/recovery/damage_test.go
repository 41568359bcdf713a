package recovery_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/purge"
	"github.com/veltrane/packlog/internal/maintenance/recovery"
	"github.com/veltrane/packlog/internal/maintenance/repair"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

const (
	web, site, temporary, other reponame.Name = "acme/web", "acme/site", "acme/temporary", "acme/other"
	month                                     = 30 * 24 * time.Hour
)

type fixture struct {
	*maintenancetest.Instance
	t     *testing.T
	store objstore.Store
}

func runWithFixture(t *testing.T, name string, test func(*testing.T, *fixture)) {
	t.Run(name, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			store := objstore.NewMemory()
			test(t, &fixture{maintenancetest.StartInstance(t, store), t, store})
		})
	})
}

// pushBranch returns the key of the pack.
func (f *fixture) pushBranch(name reponame.Name, branch string) string {
	return f.Push(name, branch, maintenancetest.Commit{}, maintenancetest.NewCommit(branch)).Pack.Key
}

// addLFSObject returns the key of the object.
func (f *fixture) addLFSObject(name reponame.Name) string { return f.addLFSContent(name, "large") }

func (f *fixture) addLFSContent(name reponame.Name, content string) string {
	lfsObject := f.Sync(name).NewLFSObject(name, fmt.Sprintf("%x", sha256.Sum256([]byte(content))), int64(len(content)))
	require.NoError(f.t, f.store.Create(f.t.Context(), lfsObject.LFSPrefix+lfsObject.OID, []byte(content)))
	f.Submit(name, repostate.Operation{AddLFSObjects: &repostate.AddLFSObjects{Objects: []repostate.LFSObject{lfsObject}}})
	return lfsObject.LFSPrefix + lfsObject.OID
}

func (f *fixture) renameRepository(names ...reponame.Name) {
	for index, target := range names[1:] {
		_, err := f.Node.Admin.Rename(f.t.Context(), "tester", names[index], target)
		require.NoError(f.t, err)
	}
}

func (f *fixture) deleteAndRestore(name reponame.Name) {
	_, err := f.Node.Admin.Delete(f.t.Context(), "tester", name)
	require.NoError(f.t, err)
	_, err = f.Node.Admin.Restore(f.t.Context(), "tester", name, repoadmin.RestoreOptions{})
	require.NoError(f.t, err)
}

// deleteKeys stops the instance, deletes the keys with prefixes and the tails of the logs, and starts a cold instance.
func (f *fixture) deleteKeys(prefixes ...string) {
	f.Stop()
	for _, prefix := range append(prefixes, keys.DerivedRoot) {
		require.NoError(f.t, f.store.Delete(f.t.Context(), maintenancetest.ListKeys(f.t, f.store, prefix)...))
	}
	f.Instance = maintenancetest.StartInstance(f.t, f.store)
}

func (f *fixture) readBucket() map[string][]byte {
	contents := make(map[string][]byte)
	for _, key := range maintenancetest.ListKeys(f.t, f.store, "") {
		contents[key], _ = f.store.Get(f.t.Context(), key, objstore.Range{})
	}
	return contents
}

func (f *fixture) replaceContent(key string, change func([]byte) []byte) {
	require.NoError(f.t, f.store.Put(f.t.Context(), key, objstore.NewBody(change(slices.Clone(f.readBucket()[key])))))
}

func flipByte(data []byte) []byte {
	data[len(data)/2] ^= 1
	return data
}

func (f *fixture) repairLog(name reponame.Name) {
	plan, err := repair.NewPlan(f.t.Context(), f.Node.Store, f.Node.Logs, name, nil)
	require.NoError(f.t, err)
	require.NoError(f.t, plan.Execute(f.t.Context()))
}

// recoverBucket returns the names that are reported as damaged, and the refs whose pushes are reported as lost.
func (f *fixture) recoverBucket() (damagedNames []reponame.Name, lostRefs []string) {
	f.Stop()
	reports := maintenancetest.RequireRecover(f.t, f.store, recovery.Options{})
	f.Instance = maintenancetest.StartInstance(f.t, f.store)
	return listDamagedNames(reports), listLostRefs(reports)
}

func listLostRefs(reports []recovery.Report) (lostRefs []string) {
	for _, report := range reports {
		for _, event := range report.Lost {
			for _, update := range event.Updates {
				if event.Kind == "push" {
					lostRefs = append(lostRefs, update.Ref)
				}
			}
		}
	}
	return lostRefs
}

// requireBranches requires name to be intact with exactly those branches, now and after a month of collection.
func (f *fixture) requireBranches(name reponame.Name, expected ...string) {
	f.t.Helper()
	for range 4 {
		var branches []string
		for ref := range maintenancetest.StartInstance(f.t, f.store).Sync(name).MustViewRefs().All() {
			branches = append(branches, ref.Name[len("refs/heads/"):])
		}
		require.ElementsMatch(f.t, expected, branches)
		maintenancetest.RequireIntact(f.t, f.store, name)
		time.Sleep(month / 2)
		_, err := f.CollectActive(f.t.Context(), maintenance.Policy{UsesDefaultGrace: true, UsesDefaultRetention: true}, maintenance.Observer{})
		require.NoError(f.t, err)
	}
}

// lifecycles holds changes of web. Each function returns the name that then has the repository.
var lifecycles = map[string]func(*fixture) reponame.Name{
	"none": func(*fixture) reponame.Name { return web },
	"rename": func(f *fixture) reponame.Name {
		f.renameRepository(web, site)
		return site
	},
	"two renames": func(f *fixture) reponame.Name {
		f.renameRepository(web, temporary, site)
		return site
	},
	"deletion and restore": func(f *fixture) reponame.Name {
		f.deleteAndRestore(web)
		return web
	},
	"restore and rename": func(f *fixture) reponame.Name {
		f.deleteAndRestore(web)
		f.renameRepository(web, site)
		return site
	},
	"rename and restore": func(f *fixture) reponame.Name {
		f.renameRepository(web, site)
		f.deleteAndRestore(site)
		return site
	},
}

func TestRecentMissingKeyCostsOnlyTheChangesFromItOn(t *testing.T) {
	for lifecycle, change := range lifecycles {
		runWithFixture(t, lifecycle, func(t *testing.T, f *fixture) {
			f.pushBranch(web, "main")
			time.Sleep(month)
			lostKey := f.pushBranch(web, "topic")
			recovered := change(f)
			f.deleteKeys(lostKey)
			damagedNames, lostRefs := f.recoverBucket()
			assert.Empty(t, damagedNames)
			assert.Equal(t, []string{"refs/heads/topic"}, lostRefs)
			require.Empty(t, maintenancetest.RequireRecover(t, f.store, recovery.Options{DryRun: true}))
			f.requireBranches(recovered, "main")
		})
	}
}

func TestOldMissingKeyLeavesTheRepositoryUnchanged(t *testing.T) {
	withFork := map[string]func(*fixture) reponame.Name{"fork": func(f *fixture) reponame.Name {
		f.Fork(web, site)
		return site
	}}
	maps.Copy(withFork, lifecycles)
	for lifecycle, change := range withFork {
		for kind, addKey := range map[string]func(*fixture) string{
			"pack":       func(f *fixture) string { return f.pushBranch(web, "old") },
			"LFS object": func(f *fixture) string { f.pushBranch(web, "old"); return f.addLFSObject(web) },
		} {
			runWithFixture(t, lifecycle+", "+kind, func(t *testing.T, f *fixture) {
				f.pushBranch(web, "main")
				lostKey := addKey(f)
				time.Sleep(month)
				f.pushBranch(web, "topic")
				current := change(f)
				content := f.readBucket()[lostKey]
				f.deleteKeys(lostKey)
				damagedNames, lostRefs := f.recoverBucket()
				assert.Contains(t, damagedNames, current)
				assert.Empty(t, lostRefs)
				require.NoError(t, f.store.Create(t.Context(), lostKey, content))
				f.requireBranches(current, "main", "old", "topic")
			})
		}
	}
}

func TestRenamedRepositoryWithoutAnyRecentCompleteStateIsLeftUnchanged(t *testing.T) {
	runWithFixture(t, "repack after the rename", func(t *testing.T, f *fixture) {
		f.pushBranch(web, "main")
		f.pushBranch(web, "topic")
		time.Sleep(month)
		f.renameRepository(web, site)
		f.pushBranch(site, "later")
		for _, name := range []reponame.Name{site, site, web} {
			f.RequireCollect(name, maintenance.Policy{Retention: maintenance.DefaultRetention, Exhaustive: true})
		}
		require.Empty(t, f.Sync(web).Retained)
		outputKey := f.Sync(site).Packs[0].Key
		content := f.readBucket()[outputKey]
		f.deleteKeys(outputKey)
		damagedNames, _ := f.recoverBucket()
		assert.Contains(t, damagedNames, site)
		require.NoError(t, f.store.Create(t.Context(), outputKey, content))
		f.requireBranches(site, "main", "topic", "later")
	})
}

func TestOldLastSlotThatACheckpointCoversIsNotDiscarded(t *testing.T) {
	for kind, damage := range map[string]func(*fixture, string){
		"lost":    func(f *fixture, key string) { f.deleteKeys(key) },
		"corrupt": func(f *fixture, key string) { f.replaceContent(key, flipByte) },
	} {
		runWithFixture(t, kind, func(t *testing.T, f *fixture) {
			f.pushBranch(web, "main")
			f.Fork(web, site)
			f.pushBranch(web, "topic")
			for _, name := range []reponame.Name{web, site} {
				require.NoError(t, f.Open(name).Log.Settle(t.Context()))
			}
			time.Sleep(month)
			f.pushBranch(other, "recent")
			damage(f, keys.GetSlotKey(web, 3))
			damage(f, keys.GetSlotKey(site, 1))
			damagedNames, _ := f.recoverBucket()
			assert.Equal(t, []reponame.Name{site, web}, damagedNames)
			assert.Equal(t, 2, f.Sync(web).Refs.Len())
			assert.Equal(t, 1, f.Sync(site).Refs.Len())
		})
	}
}

func TestRenameInRepairedSlotsIsCompleted(t *testing.T) {
	runWithFixture(t, "slot 2", func(t *testing.T, f *fixture) {
		for _, branch := range []string{"main", "rebuilt", "topic"} {
			f.pushBranch(web, branch)
		}
		f.renameRepository(web, site)
		f.deleteKeys(keys.GetSlotKey(web, 2), keys.GetPrefix(keys.LogRoot, site), keys.GetPrefix(keys.UploadsRoot, site))
		f.repairLog(web)
		damagedNames, lostRefs := f.recoverBucket()
		assert.Empty(t, damagedNames)
		assert.Empty(t, lostRefs)
		f.requireBranches(site, "main", "rebuilt", "topic")
	})
}

func TestRollbackKeepsTheRepairedSlotsBeforeTheMissingPack(t *testing.T) {
	branches := []string{"main", "rebuilt", "third", "fourth", "after-repair"}
	for lostIndex := 1; lostIndex < len(branches); lostIndex++ {
		for writeCount := range int64(12) {
			runWithFixture(t, fmt.Sprintf("%s, crash after %d writes", branches[lostIndex], writeCount), func(t *testing.T, f *fixture) {
				for _, branch := range branches[:4] {
					f.pushBranch(web, branch)
				}
				f.deleteKeys(keys.GetSlotKey(web, 2))
				f.repairLog(web)
				f.pushBranch(web, branches[4])
				f.deleteKeys(f.Sync(web).Packs[lostIndex].Key)

				reports, _ := maintenancetest.RecoverUntilCrash(t, f.store, recovery.Options{}, writeCount)
				assert.Len(t, reports[0].Lost, len(branches)-lostIndex)
				f.recoverBucket()
				require.Empty(t, maintenancetest.RequireRecover(t, f.store, recovery.Options{DryRun: true}))
				f.pushBranch(web, "recovered")
				f.requireBranches(web, append(slices.Clone(branches[:lostIndex]), "recovered")...)
			})
		}
	}
}

func TestGapBeforeAResetIsNoWholeLog(t *testing.T) {
	runWithFixture(t, "slot 4", func(t *testing.T, f *fixture) {
		for _, branch := range []string{"main", "rebuilt", "third", "missing", "fifth"} {
			f.pushBranch(web, branch)
		}
		f.deleteKeys(keys.GetSlotKey(web, 2))
		f.repairLog(web)
		f.deleteKeys(keys.GetSlotKey(web, 4))
		assert.Equal(t, []string{"refs/heads/fifth"}, f.discardMissingLogs())
		f.requireBranches(web, "main", "rebuilt", "third")
	})
}

func TestGapBeforeAnErasureIsFilled(t *testing.T) {
	for kind, damage := range map[string]func(*fixture, string){
		"lost":    func(f *fixture, key string) { f.deleteKeys(key) },
		"corrupt": func(f *fixture, key string) { f.replaceContent(key, flipByte) },
	} {
		runWithFixture(t, kind, func(t *testing.T, f *fixture) {
			f.pushBranch(web, "erased")
			_, err := f.Node.Admin.Delete(t.Context(), "tester", web)
			require.NoError(t, err)
			_, err = f.PurgeStore(t.Context(), web, purge.Request{}, maintenance.Observer{})
			require.NoError(t, err)
			require.NoError(t, f.EraseLog(t.Context(), web))
			f.pushBranch(web, "main")
			damage(f, keys.GetSlotKey(web, 2))
			damagedNames, lostRefs := f.recoverBucket()
			assert.Empty(t, damagedNames)
			assert.Empty(t, lostRefs)
			require.Empty(t, maintenancetest.RequireRecover(t, f.store, recovery.Options{DryRun: true}))
			f.requireBranches(web, "main")
		})
	}
}

// failReads makes the store answer the reads of key with a server error, as MinIO does for a corrupt object.
func (f *fixture) failReads(key string) {
	f.store = new(objstore.Retrier).Wrap(objstore.Intercept(f.store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		response, err := send(ctx)
		if err == nil && request.Kind == objstore.KindGet && request.Key == key {
			return objstore.Response{}, objstore.ErrServerFailure
		}
		return response, err
	}))
	f.deleteKeys()
}

func TestRecentDamagedFileCountsAsMissing(t *testing.T) {
	for kind, damage := range map[string]func(*fixture, string){
		"empty":   func(f *fixture, key string) { f.replaceContent(key, func([]byte) []byte { return nil }) },
		"corrupt": func(f *fixture, key string) { f.replaceContent(key, flipByte) },
	} {
		for subject, addKey := range map[string]func(*fixture) string{
			"pack":       func(f *fixture) string { return f.pushBranch(web, "topic") },
			"LFS object": func(f *fixture) string { return f.addLFSObject(web) },
		} {
			runWithFixture(t, kind+" "+subject, func(t *testing.T, f *fixture) {
				f.pushBranch(web, "main")
				time.Sleep(month)
				key := addKey(f)
				f.renameRepository(web, site)
				damage(f, key)
				damagedNames, _ := f.recoverBucket()
				assert.Empty(t, damagedNames)
				assert.Zero(t, f.Sync(site).LFSObjects.Len())
				f.requireBranches(site, "main")
			})
		}
	}
}

func TestUnreadableFileIsReportedAndNotDiscarded(t *testing.T) {
	for subject, addKey := range map[string]func(*fixture) string{
		"pack":       func(f *fixture) string { return f.pushBranch(web, "topic") },
		"LFS object": func(f *fixture) string { f.pushBranch(web, "topic"); return f.addLFSObject(web) },
	} {
		runWithFixture(t, subject, func(t *testing.T, f *fixture) {
			f.pushBranch(web, "main")
			key, intact := addKey(f), f.store
			f.renameRepository(web, site)
			f.pushBranch(site, "later")
			f.failReads(key)
			damagedNames, lostRefs := f.recoverBucket()
			assert.Equal(t, []reponame.Name{site}, damagedNames)
			assert.Empty(t, lostRefs)
			f.store = intact
			f.deleteKeys()
			f.requireBranches(site, "main", "topic", "later")
		})
	}
}

func TestUnreadableSlotStopsNoOtherRepository(t *testing.T) {
	for _, isRepaired := range []bool{false, true} {
		runWithFixture(t, fmt.Sprint("repaired: ", isRepaired), func(t *testing.T, f *fixture) {
			for _, branch := range []string{"main", "unreadable", "topic"} {
				f.pushBranch(other, branch)
			}
			f.pushBranch(web, "main")
			f.deleteKeys(f.pushBranch(web, "topic"))
			expectedNames := []reponame.Name{other}
			if f.failReads(keys.GetSlotKey(other, 2)); isRepaired {
				f.repairLog(other)
				expectedNames = nil
			}
			damagedNames, lostRefs := f.recoverBucket()
			assert.Equal(t, expectedNames, damagedNames)
			assert.Equal(t, []string{"refs/heads/topic"}, lostRefs)
			assert.Equal(t, 1, maintenancetest.RequireIntact(t, f.store, web).RefCount)
			assert.GreaterOrEqual(t, len(maintenancetest.ListKeys(t, f.store, keys.GetSlotsPrefix(other))), 3)
		})
	}
}
