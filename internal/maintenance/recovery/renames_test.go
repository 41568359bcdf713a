package recovery_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/recovery"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// requireSuccessor requires that the renames of name lead to expected.
func (f *fixture) requireSuccessor(name, expected reponame.Name) {
	f.t.Helper()
	successor, err := f.Open(name).FindSuccessor(f.t.Context(), f.Sync(name))
	require.NoError(f.t, err)
	require.NotNil(f.t, successor.Repository)
	require.Equal(f.t, expected, successor.Repository.Name)
}

func TestMiddleNameOfTwoRenamesWithoutALogBecomesARedirect(t *testing.T) {
	for description, age := range map[string]time.Duration{"recent": time.Minute, "old": month} {
		for writeCount, isFinished := int64(0), false; !isFinished && !t.Failed(); writeCount++ {
			runWithFixture(t, fmt.Sprintf("%s, crash after %d writes", description, writeCount), func(t *testing.T, f *fixture) {
				f.pushBranch(web, "main")
				f.addLFSObject(web)
				f.renameRepository(web, temporary)
				for _, branch := range []string{"second", "third", "fourth"} {
					f.pushBranch(temporary, branch)
				}
				f.renameRepository(temporary, site)
				time.Sleep(age)
				f.pushBranch(other, "main")
				f.removeLog(temporary)

				_, isFinished = f.crashRecovery(recovery.Options{DiscardsMissingLogs: true}, writeCount)
				f.discardMissingLogs()

				require.Equal(t, repostate.Redirected, f.Sync(temporary).Status)
				f.requireSuccessor(web, site)
				f.requireBranches(site, "main", "second", "third", "fourth")
				require.Empty(t, f.collectForADay(web, temporary, site))
				f.requireSuccessor(web, site)
				for _, name := range []reponame.Name{web, temporary, site} {
					maintenancetest.RequireIntact(t, f.store, name)
				}
			})
		}
	}
}

func TestRedirectLeadsThroughARecoveredMiddleNameThatIsUsedAgain(t *testing.T) {
	runWithFixture(t, "in place", func(t *testing.T, f *fixture) {
		f.pushBranch(web, "main")
		f.renameRepository(web, temporary)
		f.pushBranch(temporary, "second")
		f.renameRepository(temporary, site)
		f.removeLog(temporary)
		f.discardMissingLogs()

		_, err := f.Node.Admin.Fork(t.Context(), "tester", site, temporary)
		require.NoError(t, err)

		f.requireSuccessor(web, site)
		f.repackRepository(site)
		require.Empty(t, f.collectForADay(web, temporary, site))
		f.requireSuccessor(web, site)
		f.requireBranches(site, "main", "second")
	})
}

func TestMiddleNameIsNoRedirectToAnotherRepository(t *testing.T) {
	for description, createOther := range map[string]func(*fixture){
		"unrelated": func(f *fixture) { f.pushBranch(temporary, "unrelated") },
		"a fork": func(f *fixture) {
			_, err := f.Node.Admin.Fork(f.t.Context(), "tester", other, temporary)
			require.NoError(f.t, err)
		},
	} {
		runWithFixture(t, description, func(t *testing.T, f *fixture) {
			f.pushBranch(web, "main")
			f.Fork(web, other)
			f.renameRepository(web, temporary)
			_, err := f.Node.Admin.Delete(t.Context(), "tester", temporary)
			require.NoError(t, err)
			createOther(f)
			f.renameRepository(temporary, site)
			f.removeLog(temporary)

			f.discardMissingLogs()

			f.requireSuccessor(web, temporary)
			f.requireBranches(temporary, "main")
		})
	}
}

func TestRenameBackToAMiddleNameWithoutALogGetsThatName(t *testing.T) {
	for _, names := range [][3]reponame.Name{{"acme/a", "acme/b", "acme/c"}, {"acme/c", "acme/b", "acme/a"}} {
		first, middle, last := names[0], names[1], names[2]
		for writeCount, isFinished := int64(0), false; !isFinished && !t.Failed(); writeCount++ {
			runWithFixture(t, fmt.Sprintf("from %s, crash after %d writes", first, writeCount), func(t *testing.T, f *fixture) {
				f.pushBranch(first, "main")
				f.renameRepository(first, middle)
				f.pushBranch(middle, "second")
				f.renameRepository(middle, last)
				f.pushBranch(last, "third")
				f.renameRepository(last, middle)
				f.removeLog(middle)

				_, isFinished = f.crashRecovery(recovery.Options{DiscardsMissingLogs: true}, writeCount)
				f.discardMissingLogs()

				require.Empty(t, maintenancetest.ListKeys(t, f.store, keys.GetSlotsPrefix(middle+"-recovered-1")))
				f.requireSuccessor(first, middle)
				f.requireSuccessor(last, middle)
				require.Empty(t, f.collectForADay(first, middle, last))
				f.requireBranches(middle, "main", "second", "third")
			})
		}
	}
}

// renameAndSettle renames web to site, and sweeps until site has released the packs of web. It returns their keys, which are still stored.
func (f *fixture) renameAndSettle() (packKeys []string) {
	packKeys = slices.Collect(maps.Keys(repostate.NewKeySet(f.Sync(web).Packs)))
	contents := f.readBucket()
	f.renameRepository(web, site)
	f.pushBranch(site, "later")
	f.sweepBucket(func() {})
	require.False(f.t, slices.ContainsFunc(f.Sync(web).Pins, func(pin repostate.Pin) bool { return !pin.IsLFSOnly }))
	for _, key := range packKeys {
		require.NoError(f.t, f.store.Put(f.t.Context(), key, objstore.NewBody(contents[key])))
	}
	return packKeys
}

// targetOmissions holds the prefixes of the keys of site that a copy lacks.
var targetOmissions = map[string][]string{
	"every key":  {keys.GetPrefix(keys.LogRoot, site), keys.GetPrefix(keys.UploadsRoot, site), keys.GetPrefix(keys.PacksRoot, site), keys.GetPrefix(keys.HintsRoot, site)},
	"log":        {keys.GetPrefix(keys.LogRoot, site)},
	"first slot": {keys.GetSlotKey(site, 1), keys.GetCheckpointsPrefix(site), keys.GetLatestKey(site)},
}

func TestRenameWhosePinWasReleasedIsRestoredFromTheOldName(t *testing.T) {
	for description, prefixes := range targetOmissions {
		for _, hasLFSObject := range []bool{false, true} { // It keeps the pin, without the packs.
			runWithFixture(t, fmt.Sprintf("%s, Git LFS: %t", description, hasLFSObject), func(t *testing.T, f *fixture) {
				f.pushBranch(web, "main")
				if time.Sleep(month); hasLFSObject {
					f.addLFSObject(web)
				}
				f.pushBranch(web, "topic")
				f.renameAndSettle()
				f.deleteKeys(prefixes...)

				f.requireUnchangedByRecovery(site)
				require.Contains(t, f.collectForADay(web, site), web)
				f.discardMissingLogs()

				f.requireSuccessor(web, site)
				f.requireBranches(site, "main", "topic")
			})
		}
	}
}

func TestRenameWithoutACompleteVersionIsPrintedAndSaved(t *testing.T) {
	for description, prefixes := range targetOmissions {
		runWithFixture(t, description, func(t *testing.T, f *fixture) {
			firstKey := f.pushBranch(web, "main")
			time.Sleep(month)
			secondKey := f.pushBranch(web, "topic")
			f.renameAndSettle()
			f.deleteKeys(append(prefixes, firstKey)...)

			f.requireUnchangedByRecovery(site)
			require.Subset(t, f.discardMissingLogs(), []string{"refs/heads/main", "refs/heads/topic"})

			require.Empty(t, f.collectForADay(web, site))
			f.requireMoved(secondKey)
		})
	}
}
