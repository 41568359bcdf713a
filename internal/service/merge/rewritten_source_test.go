package merge_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
	"github.com/veltrane/packlog/internal/service/merge"
)

// sourceChange gives the branch 0 the commits of other branches in turn. "" deletes it.
type sourceChange struct {
	branches  []string
	isRewrite bool
}

var sourceChanges = map[string]sourceChange{
	"rewritten":                   {[]string{"amended"}, true},
	"created again":               {[]string{"", "amended"}, true},
	"advanced and then rewritten": {[]string{"descendant", "amended"}, true},
	"advanced":                    {[]string{"descendant"}, false},
}

func (c sourceChange) applyChange(t *testing.T, instance *maintenancetest.Instance, name reponame.Name) {
	tip := readBranch(t, instance, "0")
	for _, branch := range c.branches {
		next := readBranch(t, instance, branch)
		instance.Push(name, "0", tip, next)
		tip = next
	}
}

func TestSourceThatWasRewrittenAfterTheStatedSlotIsNotMerged(t *testing.T) {
	newStore := exportWithdrawalHistory(t)
	for name, change := range sourceChanges {
		synctest.Test(t, func(t *testing.T) {
			instance := maintenancetest.StartInstance(t, newStore(t))
			base, request := readMain(instance), newRequest(instance, repostate.BySquash, "1", "0")
			request.Precondition = commit.AtSlot(instance.Sync(testRepository).Slot)
			change.applyChange(t, instance, testRepository)
			for _, request.IsDryRun = range []bool{true, false} {
				_, err := sendRequest(t.Context(), instance, request)
				assert.Equal(t, change.isRewrite, getVerdictCode(err) == repostate.Stale, "%s: %v", name, err)
			}
			require.Equal(t, change.isRewrite, readMain(instance).ID == base.ID, name)
			request.Precondition = commit.AtSlot(instance.Sync(testRepository).Slot)
			requireResults(t, instance, request)
		})
	}
}

func TestSourceThatWasCreatedAfterTheStatedSlotIsMerged(t *testing.T) {
	newStore := exportWithdrawalHistory(t)
	synctest.Test(t, func(t *testing.T) {
		instance := maintenancetest.StartInstance(t, newStore(t))
		request := newRequest(instance, repostate.BySquash, "new")
		request.Precondition = commit.AtSlot(instance.Sync(testRepository).Slot)
		instance.Push(testRepository, "new", maintenancetest.Commit{}, readBranch(t, instance, "0"))
		assert.Equal(t, repostate.Merged, requireResults(t, instance, request)[0].Status)
	})
}

func TestPausedCallMergesOnlyASourceThatWasRewrittenBeforeItsArrival(t *testing.T) {
	const pauseDuration = 8 * time.Second
	newStore := exportWithdrawalHistory(t)
	for name, change := range sourceChanges {
		for _, origin := range []reponame.Name{testRepository, testFork} {
			for _, isChangedFirst := range []bool{false, true} {
				synctest.Test(t, func(t *testing.T) {
					store := newStore(t)
					other, paused := maintenancetest.StartInstance(t, store), maintenancetest.StartInstance(t, store)
					other.Fork(testRepository, testFork)
					paused.Node.Clock.AddSample(time.Now().Truncate(time.Second), time.Now())
					base, request := readMain(paused), newRequest(paused, repostate.BySquash)
					request.Sources = []merge.Source{{Repository: paused.Open(origin), Revision: "0"}}
					request.Precondition.PausedAt = time.Now()
					time.Sleep(pauseDuration / 2)
					if isChangedFirst {
						change.applyChange(t, other, origin)
					}
					request.Precondition.SentAt = time.Now()
					if time.Sleep(100 * time.Millisecond); !isChangedFirst {
						change.applyChange(t, other, origin)
					}
					time.Sleep(pauseDuration / 2)
					_, err := sendRequest(t.Context(), paused, request)
					if change.isRewrite && !isChangedFirst {
						assert.ErrorIs(t, err, commit.ErrUnorderedChange, "%s in %s", name, origin)
						assert.Equal(t, base, readMain(other))
					} else {
						assert.NoError(t, err, "%s in %s", name, origin)
					}
				})
			}
		}
	}
}

func TestIndirectSourceThatChangedAfterTheStatedSlotIsNotMerged(t *testing.T) {
	newStore := exportWithdrawalHistory(t)
	rewrite := func(t *testing.T, instance *maintenancetest.Instance) {
		sourceChanges["rewritten"].applyChange(t, instance, testRepository)
	}
	for revision, change := range map[string]func(*testing.T, *maintenancetest.Instance){
		"0^{commit}": rewrite, "0~0": rewrite, "HEAD": rewrite,
		"@": func(_ *testing.T, instance *maintenancetest.Instance) {
			configureRepository(instance, repostate.Configure{Head: "refs/heads/amended"})
		},
		"1": func(t *testing.T, instance *maintenancetest.Instance) {
			updateRef(t, instance, repostate.RefUpdate{Name: "refs/tags/1", New: readBranch(t, instance, "amended").ID})
			instance.Push(testRepository, "1", readBranch(t, instance, "1"), maintenancetest.Commit{})
		},
		"v1": func(t *testing.T, instance *maintenancetest.Instance) {
			instance.Push(testRepository, "v1", maintenancetest.Commit{}, readBranch(t, instance, "amended"))
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			instance := maintenancetest.StartInstance(t, newStore(t))
			configureRepository(instance, repostate.Configure{Head: "refs/heads/0"})
			updateRef(t, instance, repostate.RefUpdate{Name: "refs/tags/v1", New: readBranch(t, instance, "0").ID})
			request := newRequest(instance, repostate.BySquash, revision)
			request.Precondition = commit.AtSlot(instance.Sync(testRepository).Slot)
			change(t, instance)
			_, err := sendRequest(t.Context(), instance, request)
			assert.Equal(t, repostate.Stale, getVerdictCode(err), revision)
			request.Precondition = commit.AtSlot(instance.Sync(testRepository).Slot)
			requireResults(t, instance, request)
		})
	}
}

func TestBranchOfAnIndirectSourceIsNotDeleted(t *testing.T) {
	newStore := exportWithdrawalHistory(t)
	synctest.Test(t, func(t *testing.T) {
		instance := maintenancetest.StartInstance(t, newStore(t))
		assert.False(t, requireResults(t, instance, newDeletingRequest(instance, "0^{commit}"))[0].IsSourceDeleted)
		assert.NotZero(t, readBranch(t, instance, "0"))
	})
}

func TestNewBranchIsMergedUnlessItShadowsAnAbbreviatedID(t *testing.T) {
	newStore := exportWithdrawalHistory(t)
	synctest.Test(t, func(t *testing.T) {
		instance := maintenancetest.StartInstance(t, newStore(t))
		sendAfterCreation := func(name string) error {
			request := newRequest(instance, repostate.BySquash, name)
			request.Precondition = commit.AtSlot(instance.Sync(testRepository).Slot)
			instance.Push(testRepository, name, maintenancetest.Commit{}, readBranch(t, instance, "amended"))
			_, err := sendRequest(t.Context(), instance, request)
			return err
		}
		assert.Equal(t, repostate.Stale, getVerdictCode(sendAfterCreation(readBranch(t, instance, "0").ID.String()[:8])))
		assert.NoError(t, sendAfterCreation("20270109"))
	})
}

func TestSameDefaultBranchDoesNotMakeTheSourceHEADStale(t *testing.T) {
	newStore := exportWithdrawalHistory(t)
	for head, expected := range map[string]repostate.VerdictCode{"refs/heads/0": repostate.Accepted, "refs/heads/1": repostate.Stale} {
		synctest.Test(t, func(t *testing.T) {
			instance := maintenancetest.StartInstance(t, newStore(t))
			configureRepository(instance, repostate.Configure{Head: "refs/heads/0"})
			request := newRequest(instance, repostate.BySquash, "HEAD")
			request.Precondition = commit.AtSlot(instance.Sync(testRepository).Slot)
			configureRepository(instance, repostate.Configure{Head: head})
			_, err := sendRequest(t.Context(), instance, request)
			assert.Equal(t, expected, getVerdictCode(err), head)
		})
	}
}

func TestDeletedTagMakesOnlyABranchStaleThatHasReplacedIt(t *testing.T) {
	newStore := exportWithdrawalHistory(t)
	for branch, expected := range map[string]repostate.VerdictCode{"0": repostate.Accepted, "new": repostate.Stale} {
		for _, deletesFirst := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				instance := maintenancetest.StartInstance(t, newStore(t))
				tag := repostate.RefUpdate{Name: "refs/tags/" + branch, New: readBranch(t, instance, "1").ID}
				instance.Submit(testRepository, repostate.Operation{Push: &repostate.Push{Updates: []repostate.RefUpdate{tag}}})
				request := newRequest(instance, repostate.BySquash, branch)
				request.Precondition = commit.AtSlot(instance.Sync(testRepository).Slot)
				for _, isDeletion := range []bool{deletesFirst, !deletesFirst} {
					if isDeletion {
						deletion := &repostate.Push{Updates: []repostate.RefUpdate{{Name: tag.Name, Old: tag.New}}}
						instance.Submit(testRepository, repostate.Operation{ValidatedAt: instance.Sync(testRepository).Slot, Push: deletion})
					} else {
						instance.Push(testRepository, branch, readBranch(t, instance, branch), readBranch(t, instance, "descendant"))
					}
				}
				_, err := sendRequest(t.Context(), instance, request)
				assert.Equal(t, expected, getVerdictCode(err), "%s: %v", branch, err)
			})
		}
	}
}

func TestDeletionOfTheImplicitDefaultBranchMakesTheSourceHEADStale(t *testing.T) {
	base := maintenancetest.NewCommit("base")
	branches := map[string]maintenancetest.Commit{"dev": maintenancetest.NewCommit("reviewed", base), "main": maintenancetest.NewCommit("other", base), "topic": base, "release": base}
	for _, isSetAfterwards := range []bool{false, true} {
		for deletedBranch, expected := range map[string]repostate.VerdictCode{"dev": repostate.Stale, "topic": repostate.Accepted} {
			synctest.Test(t, func(t *testing.T) {
				instance := maintenancetest.StartInstance(t, objstore.NewMemory())
				instance.Push(testRepository, "dev", maintenancetest.Commit{}, base)
				instance.Push(testRepository, "dev", base, branches["dev"])
				for _, name := range []string{"main", "topic", "release"} {
					instance.Push(testRepository, name, maintenancetest.Commit{}, branches[name])
				}
				request := newRequest(instance, repostate.BySquash, "HEAD")
				request.Ref, request.Precondition = "refs/heads/release", commit.AtSlot(instance.Sync(testRepository).Slot)
				deletion := &repostate.Push{Updates: []repostate.RefUpdate{{Name: "refs/heads/" + deletedBranch, Old: branches[deletedBranch].ID}}}
				instance.Submit(testRepository, repostate.Operation{ValidatedAt: instance.Sync(testRepository).Slot, Push: deletion})
				if isSetAfterwards {
					configureRepository(instance, repostate.Configure{Head: instance.Sync(testRepository).Head})
				}
				if _, err := sendRequest(t.Context(), instance, request); expected == repostate.Accepted {
					assert.NoError(t, err)
				} else {
					assert.Equal(t, expected, getVerdictCode(err), "set afterwards: %t", isSetAfterwards)
				}
			})
		}
	}
}

func TestStalledMergeOfHEADFailsOnlyIfTheImplicitDefaultBranchWasDeletedAfterItsArrival(t *testing.T) {
	base := maintenancetest.NewCommit("base")
	branches := map[string]maintenancetest.Commit{"dev": maintenancetest.NewCommit("dev", base), "main": maintenancetest.NewCommit("main", base), "topic": base, "release": base}
	// The default branch is dev, and main after its deletion.
	for _, test := range []struct {
		deletedBefore, deletedAfter string
		expected                    error
	}{{"", "dev", commit.ErrUnorderedChange}, {"topic", "dev", commit.ErrUnorderedChange}, {"", "topic", nil}, {"", "main", nil}, {"dev", "topic", nil}} {
		for _, origin := range []reponame.Name{testRepository, testFork} {
			for _, stallDuration := range []time.Duration{1500 * time.Millisecond, 8 * time.Second} {
				synctest.Test(t, func(t *testing.T) {
					store := objstore.NewMemory()
					writer, stalled := maintenancetest.StartInstance(t, store), maintenancetest.StartInstance(t, store)
					deleteBranch := func(name string) {
						deletion := &repostate.Push{Updates: []repostate.RefUpdate{{Name: "refs/heads/" + name, Old: branches[name].ID}}}
						writer.Submit(origin, repostate.Operation{ValidatedAt: writer.Sync(origin).Slot, Push: deletion})
					}
					writer.Push(testRepository, "dev", maintenancetest.Commit{}, base)
					writer.Push(testRepository, "dev", base, branches["dev"])
					for _, name := range []string{"main", "topic", "release"} {
						writer.Push(testRepository, name, maintenancetest.Commit{}, branches[name])
					}
					fork := writer.StartFork(testRepository, testFork)
					fork.Create.Settings.Head = "refs/heads/dev"
					writer.Submit(testFork, fork)
					stalled.Node.Clock.AddSample(time.Now().Truncate(time.Second), time.Now())
					stalled.Sync(origin)
					request := newRequest(stalled, repostate.BySquash)
					request.Ref, request.Sources = "refs/heads/release", []merge.Source{{Repository: stalled.Open(origin), Revision: "HEAD"}}
					time.Sleep(10 * time.Second)
					pausedAt := time.Now()
					if test.deletedBefore != "" {
						deleteBranch(test.deletedBefore)
					}
					time.Sleep(100 * time.Millisecond)
					if stallDuration < 2*time.Second {
						request.Precondition = stalled.Open(testRepository).Committer.BindPrecondition(t.Context(), commit.Precondition{})
					} else {
						request.Precondition = commit.Precondition{PausedAt: pausedAt, SentAt: time.Now()}
					}
					time.Sleep(100 * time.Millisecond)
					deleteBranch(test.deletedAfter)
					time.Sleep(time.Until(pausedAt.Add(stallDuration)))
					_, err := sendRequest(t.Context(), stalled, request)
					assert.ErrorIs(t, err, test.expected, "%+v in %s, stall of %s", test, origin, stallDuration)
				})
			}
		}
	}
}

func TestStalledMergeOfHEADDoesNotReplayTheLog(t *testing.T) {
	t.Parallel()
	const slotCount = 600
	synctest.Test(t, func(t *testing.T) {
		store, base := objstore.NewMemory(), maintenancetest.NewCommit("base")
		recorder := storetest.NewRecorder(store, 0)
		writer, stalled := maintenancetest.StartInstance(t, store), maintenancetest.StartInstance(t, recorder)
		for _, name := range []string{"dev", "topic", "release"} {
			writer.Push(testRepository, name, maintenancetest.Commit{}, base)
		}
		appendSlots(t, writer.Node, base.ID, 4*slotCount)
		stalled.Node.Clock.AddSample(time.Now().Truncate(time.Second), time.Now())
		stalled.Sync(testRepository)
		request := newRequest(stalled, repostate.BySquash)
		request.Ref, request.Sources = "refs/heads/release", []merge.Source{{Repository: stalled.Open(testRepository), Revision: "HEAD"}}
		time.Sleep(10 * time.Second)
		request.Precondition = commit.Precondition{PausedAt: time.Now(), SentAt: time.Now()}
		time.Sleep(2 * time.Second)
		pushUpdates(t, writer.Node, ingest.Request{Updates: []repostate.RefUpdate{{Name: "refs/heads/topic", Old: base.ID}}})
		appendSlots(t, writer.Node, base.ID, slotCount)
		time.Sleep(6 * time.Second)
		recorder.Reset()
		_, err := sendRequest(t.Context(), stalled, request)
		assert.ErrorIs(t, err, commit.ErrUnorderedChange, "no checkpoint shows that topic was not the default branch")
		assert.Less(t, len(recorder.GetStats().Requests), 3*slotCount)

		request.Precondition = commit.Precondition{}
		_, err = sendRequest(t.Context(), stalled, request)
		assert.NoError(t, err)
	})
}
