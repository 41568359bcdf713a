package recovery_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/recovery"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/protection"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// recoveredCopy compares the result of recovering a copy with the randomHistory from which it was taken.
type recoveredCopy struct {
	*randomHistory
	startedAt time.Time
	// copied holds the keys before the first run, and reports the output of all runs.
	copied  map[string][]byte
	reports []recovery.Report
	// wasProtected holds the keys that some state has protected after a run. A repack may replace them.
	wasProtected map[string]bool
}

func TestRecoveryKeepsEverythingThatARandomCopyCanRestore(t *testing.T) {
	lossSeeds := []uint64{590, 822, 1208, 1385, 2403} // Each has found a loss.
	recoverRandomCopies(t, append(listSeeds(100), lossSeeds...), lifecycleActions, (*recoveredCopy).reportThenDiscard)
}

// The manual has the operator find the flags with dry runs, so the first run that writes usually has them.
func TestFirstRecoveryWithTheFlagKeepsEverythingThatARandomCopyCanRestore(t *testing.T) {
	recoverRandomCopies(t, append(listSeeds(40), 88, 442), slices.Concat(lifecycleActions, version4Actions), func(c *recoveredCopy) {
		c.discardMissingSlots()
		c.requireNothingIsDestroyed()
	})
}

func TestRecoveryKeepsEverythingThatARandomCopyWithRefFilesCanRestore(t *testing.T) {
	recoverRandomCopies(t, listSeeds(30), append(slices.Repeat([]string{"fork with a ref file"}, 4), lifecycleActions...), (*recoveredCopy).reportThenDiscard)
}

// listSeeds returns seedCount seeds, or three times as many with TEST_LONG.
func listSeeds(seedCount uint64) (seeds []uint64) {
	if os.Getenv("TEST_LONG") != "" {
		seedCount *= 3
	}
	for seed := range seedCount {
		seeds = append(seeds, seed)
	}
	return seeds
}

// recoverRandomCopies calls recoverCopy on a copy of a history of actions for each of seeds, and checks the result.
func recoverRandomCopies(t *testing.T, seeds []uint64, actions []string, recoverCopy func(*recoveredCopy)) {
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			runWithFixture(t, "copy", func(t *testing.T, f *fixture) {
				c := &recoveredCopy{startedAt: time.Now(), wasProtected: map[string]bool{}}
				c.randomHistory = newRandomHistory(f, rand.New(rand.NewPCG(seed, 0)), actions)
				c.copied = c.replaceWithCopy()

				recoverCopy(c)
				require.Empty(t, maintenancetest.RequireRecover(t, c.store, recovery.Options{DryRun: true}))

				kept := c.readKeptVersions()
				c.sweepBucket(func() {})
				c.readKeptVersions()
				for _, repository := range slices.DeleteFunc(c.repositories, c.isDeleted) {
					c.requireNewestRestorableVersion(repository, kept)
					c.requireLossesArePrintedAndSaved(repository, kept)
				}
			})
		})
	}
}

// reportThenDiscard recovers without flags, and again with them if that leaves a name damaged.
func (c *recoveredCopy) reportThenDiscard() {
	damagedNames := c.recoverWithInterruption(recovery.Options{})
	c.requireExactlyGapsAreReported(damagedNames)
	c.requireNothingIsDestroyed()
	if len(damagedNames) > 0 {
		if !slices.ContainsFunc(damagedNames, c.permitsCollection) {
			c.sweepBucket(func() {})
		}
		c.discardMissingSlots()
	}
}

// discardMissingSlots requires that no name stays damaged. It raises MaxLag only if the history is older than the default.
func (c *recoveredCopy) discardMissingSlots() {
	options := recovery.Options{DiscardsMissingLogs: true}
	if time.Since(c.startedAt) > recovery.DefaultMaxLag {
		options.MaxLag = 100 * month
	}
	require.Empty(c.t, c.recoverWithInterruption(options))
}

// recoverWithInterruption requires that a dry run changes nothing, and that an interrupted run does not change which names are damaged.
func (c *recoveredCopy) recoverWithInterruption(options recovery.Options) (damagedNames []reponame.Name) {
	c.Stop()
	dryRun, expected := options, c.readBucket()
	dryRun.DryRun = true
	expectedNames := listDamagedNames(maintenancetest.RequireRecover(c.t, c.store, dryRun))
	require.Equal(c.t, expected, c.readBucket())

	interrupted, _ := maintenancetest.RecoverUntilCrash(c.t, c.store, options, c.random.Int64N(60))
	finished := maintenancetest.RequireRecover(c.t, c.store, options)
	c.reports = slices.Concat(c.reports, interrupted, finished)
	for _, report := range slices.Concat(interrupted, finished) {
		c.t.Logf("%s keeps %d of %d slots: %s %q", report.Repository, report.KeptSlot, report.LastKnownSlot, report.Damage, report.Actions)
	}
	c.Instance = maintenancetest.StartInstance(c.t, c.store)
	require.Equal(c.t, expectedNames, listDamagedNames(finished))
	for _, name := range c.listNames() {
		if !slices.Contains(expectedNames, name) {
			state := c.SyncExpanded(name)
			attachments, lostLists, err := protection.ListAttachments(c.t.Context(), c.store, state.ListLiveAndPinnedPacks())
			require.NoError(c.t, err)
			require.Empty(c.t, lostLists)
			maps.Copy(c.wasProtected, protection.NewKeySet(append(protection.ListNamedFiles(state), attachments...)))
		}
	}
	return expectedNames
}

func listDamagedNames(reports []recovery.Report) (names []reponame.Name) {
	for _, report := range reports {
		if report.Damage != "" {
			names = append(names, report.Repository)
		}
	}
	return names
}

func (c *recoveredCopy) hasKey(key string) bool {
	_, isCopied := c.copied[key]
	return isCopied
}

// countSlots returns the length of the copied log of name before its first missing slot.
func (c *recoveredCopy) countSlots(name reponame.Name) (slotCount uint64) {
	for c.hasKey(keys.GetSlotKey(name, slotCount+1)) {
		slotCount++
	}
	return slotCount
}

// permitsCollection reports whether sweeps still change name. They then delete the packs of its earlier states, as they do in the original.
func (c *recoveredCopy) permitsCollection(name reponame.Name) bool {
	return len(maintenancetest.ListKeys(c.t, c.store, keys.NewUncheckedLink(name, name).GetKey())) == 0
}

// isDeleted also reports a repository whose restore the copy lacks, if a run has reported the loss of the deleted one.
func (c *recoveredCopy) isDeleted(repository *recordedRepository) bool {
	return repository.isDeleted || slices.ContainsFunc(repository.restores, func(restore recordedRestore) bool {
		action := fmt.Sprintf("lose the repository that was deleted in slot %d:", restore.deletedSlot)
		return !c.hasKey(keys.GetSlotKey(restore.name, restore.slot)) && slices.ContainsFunc(c.reports, func(report recovery.Report) bool {
			return report.Repository == restore.name && strings.Contains(strings.Join(report.Actions, "\n"), action)
		})
	})
}

// requireExactlyGapsAreReported requires that each gap is damage, and that only a log that lacks a slot needs --discard-missing-logs.
func (c *recoveredCopy) requireExactlyGapsAreReported(damagedNames []reponame.Name) {
	for _, report := range c.reports {
		if strings.Contains(report.Damage, "--discard-missing-logs") {
			require.Contains(c.t, c.contents, keys.GetSlotKey(report.Repository, c.countSlots(report.Repository)+1), report.Damage)
		}
	}
	for key := range c.copied {
		name, _ := keys.ParseRepository(key)
		if slot, isSlot := keys.ParseSlotKey(key); isSlot && slot > c.countSlots(name) {
			require.Contains(c.t, damagedNames, name)
		}
	}
}

// isSaved reports whether some run has stored the copied content of key under keys.LostRoot.
func (c *recoveredCopy) isSaved(bucket map[string][]byte, key string) bool {
	shortKey, _ := keys.CutManifest(key)
	for lostKey, content := range bucket {
		if originalKey, _ := keys.ParseLostKey(lostKey); originalKey == shortKey && bytes.Equal(content, c.copied[key]) {
			return true
		}
	}
	return false
}

func (c *recoveredCopy) requireNothingIsDestroyed() {
	bucket := c.readBucket()
	for key, content := range c.copied {
		if _, isSlot := keys.ParseSlotKey(key); isSlot || keys.IsContentKey(key) && !strings.HasPrefix(key, keys.DerivedRoot) {
			stored, isStored := bucket[key]
			require.True(c.t, isStored && bytes.Equal(stored, content) || c.isSaved(bucket, key), "%s is destroyed", key)
		}
	}
}

func (c *recoveredCopy) listNames() (names []reponame.Name) {
	for prefix, err := range repository.ListPrefixes(c.t.Context(), c.store, keys.LogRoot, "") {
		require.NoError(c.t, err)
		name, _ := keys.ParseRepository(prefix)
		names = append(names, name)
	}
	return names
}

// readKeptVersions requires every name to be intact, and returns the existing and the restorable repositories.
func (c *recoveredCopy) readKeptVersions() (kept []recordedVersion) {
	for _, name := range c.listNames() {
		state := c.loadState(name)
		maintenancetest.RequireIntact(c.t, c.store, name)
		if state.Exists() {
			kept = append(kept, newRecordedVersion(name, state))
		}
		for _, pin := range state.Pins {
			if pin.Holder == "" {
				deleted, err := c.Open(name).Log.History.LoadStateAt(c.t.Context(), pin.Slot-1)
				require.NoError(c.t, err)
				refs, err := c.Open(name).Log.Refs.LoadAllRefs(c.t.Context(), deleted)
				require.NoError(c.t, err)
				kept = append(kept, newRecordedVersion(name, refs.State))
			}
		}
	}
	return kept
}

// isKept reports whether one of kept has a name of r, and all of contents that r has never removed.
func (r *recordedRepository) isKept(kept []recordedVersion, contents ...string) bool {
	return slices.ContainsFunc(kept, func(version recordedVersion) bool {
		name, _, _ := strings.Cut(string(version.name), "-recovered-")
		return slices.Contains(r.names, reponame.Name(name)) &&
			!slices.ContainsFunc(contents, func(content string) bool { return !version.hasContent(content) && r.removalSteps[content] == 0 })
	})
}

// requireNewestRestorableVersion takes a version as restorable if the copy has its slots and its files. What that version had removed must not return.
func (c *recoveredCopy) requireNewestRestorableVersion(repository *recordedRepository, kept []recordedVersion) {
	for _, version := range slices.Backward(repository.versions) {
		lacksFile := slices.ContainsFunc(version.fileKeys, func(key string) bool { return !c.hasKey(key) })
		if !lacksFile && version.slot <= c.countSlots(version.name) {
			kept = slices.DeleteFunc(slices.Clone(kept), func(other recordedVersion) bool {
				return slices.ContainsFunc(other.contents, func(content string) bool {
					step, isRemoved := repository.removalSteps[content]
					return isRemoved && step <= version.step
				})
			})
			require.True(c.t, repository.isKept(kept, version.contents...), "the copy has slot %d of %s with %v, but only %v are kept", version.slot, version.name, version.contents, kept)
			return
		}
	}
}

func (c *recoveredCopy) requireLossesArePrintedAndSaved(repository *recordedRepository, kept []recordedVersion) {
	isPrinted, bucket := make(map[string]bool), c.readBucket()
	for _, report := range c.reports {
		for _, event := range slices.Concat(report.Lost, report.PossiblyLost) {
			for _, update := range event.Updates {
				isPrinted[update.Ref] = true
			}
		}
	}
	for _, push := range repository.pushes {
		if !repository.isKept(kept, push.ref) && (c.hasKey(push.slotKey) || c.hasKey(push.uploadKey)) {
			require.True(c.t, isPrinted[push.ref], "the loss of %s is not printed", push.ref)
		}
	}
	for _, version := range repository.versions {
		for _, key := range version.fileKeys {
			if !repository.isKept(kept, version.contents...) && c.hasKey(key) && !c.wasProtected[key] && !c.wasProtected[path.Dir(key)+"/"] && bucket[key] == nil {
				require.True(c.t, c.isSaved(bucket, key), "collection has deleted %s of the dropped slot %d of %s", key, version.slot, version.name)
			}
		}
	}
}
