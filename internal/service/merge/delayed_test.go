package merge_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/merge"
)

// delayedMerge is a merge of the branch 0 that arrives right after a rewind of main, and reads its first state late.
type delayedMerge struct {
	// The rewind removes a merge of mergedBranch, or a push of pushedBranch.
	mergedBranch, pushedBranch string
	// laterSource, if not empty, is the branch whose commit replaces that of the branch 0 after the rewind.
	laterSource string
	expected    error
}

func exportDelayedMergeHistory(t *testing.T) func(*testing.T) objstore.Store {
	history := newAgentHistory(2)
	history.addCommit("descendant", files{"shared": "base", "agents/0": "work", "more": "work"}, "0")
	history.addCommit("rebased", files{"shared": "base", "agents/0": "work", "agents/1": "work"}, "1")
	history.addCommit("edited", files{"shared": "base", "agents/0": "edited", "agents/1": "work"}, "rebased")
	history.addCommit("amended", files{"shared": "base", "agents/0": "work", "amended": "work"}, "main")
	history.addCommit("picked", files{"shared": "base", "agents/0": "work", "agents/1": "work", "more": "work"}, "1")
	history.addCommit("hotfix", files{"shared": "base", "agents/0": "work", "agents/1": "work"}, "picked")
	history.addCommit("reverted", files{"shared": "base", "agents/1": "work"}, "rebased")
	history.addCommit("renamed", files{"shared": "base", "renamed": "work"}, "0")
	history.addCommit("renamed-edited", files{"shared": "base", "renamed": "work\nedited"}, "0")
	history.addCommit("rewritten", files{"shared": "base", "renamed": "work"}, "main")
	return exportBranches(t, history.createRepository(t))
}

func (d delayedMerge) sendRequest(t *testing.T, store objstore.Store, isSquash bool) error {
	writer, stalled := maintenancetest.StartInstance(t, store), maintenancetest.StartInstance(t, store)
	readBranch := func(branch string) maintenancetest.Commit {
		ref, err := writer.Open(testRepository).Log.Refs.GetRef(t.Context(), writer.Sync(testRepository), "refs/heads/"+branch)
		require.NoError(t, err)
		return maintenancetest.Commit{ID: ref.ID}
	}
	mergeBranch := func(precondition commit.Precondition, instance *maintenancetest.Instance, branch string) error {
		repo := instance.Open(testRepository)
		results, err := instance.Node.Merger.MergeSources(t.Context(), repo, merge.Request{Precondition: precondition, Actor: "agent", Ref: mainRef, Method: map[bool]repostate.MergeMethod{true: repostate.BySquash}[isSquash], Sources: []merge.Source{{Repository: repo, Revision: branch}}})
		require.True(t, err != nil || results[0].Status == repostate.Merged)
		return err
	}
	stalled.Node.Clock.AddSample(time.Now().Truncate(time.Second), time.Now())
	base := readMain(stalled)
	if d.mergedBranch != "" {
		require.NoError(t, mergeBranch(commit.Precondition{}, writer, d.mergedBranch))
	} else {
		writer.Push(testRepository, "main", base, readBranch(d.pushedBranch))
	}
	writer.Push(testRepository, "main", readMain(writer), base)
	if d.laterSource != "" {
		writer.Push(testRepository, "0", readBranch("0"), readBranch(d.laterSource))
	}
	precondition := stalled.Open(testRepository).Committer.BindPrecondition(t.Context(), commit.Precondition{})
	time.Sleep(4 * time.Second)
	err := mergeBranch(precondition, stalled, "0")
	require.Equal(t, err != nil, readMain(writer).ID == base.ID)
	return err
}

func TestDelayedMergeFailsAfterARewind(t *testing.T) {
	newStore := exportDelayedMergeHistory(t)
	for name, test := range map[string]delayedMerge{
		"merge of another source":  {mergedBranch: "1", expected: commit.ErrUnorderedChange},
		"push of another branch":   {pushedBranch: "1", expected: commit.ErrUnorderedChange},
		"repetition":               {mergedBranch: "0", expected: commit.ErrUnorderedChange},
		"push of the source":       {pushedBranch: "0", expected: commit.ErrUnorderedChange},
		"push of an ancestor":      {pushedBranch: "0", laterSource: "descendant", expected: commit.ErrUnorderedChange},
		"merge of rebased source":  {mergedBranch: "rebased", expected: commit.ErrUnorderedChange},
		"edit of rebased source":   {mergedBranch: "edited", expected: commit.ErrUnorderedChange},
		"commit after cherry-pick": {pushedBranch: "rebased", laterSource: "descendant", expected: commit.ErrUnorderedChange},
		"commit after squash":      {mergedBranch: "rebased", laterSource: "descendant", expected: commit.ErrUnorderedChange},
		"partly reverted source":   {pushedBranch: "hotfix", laterSource: "descendant", expected: commit.ErrUnorderedChange},
		"reverted source":          {pushedBranch: "reverted", expected: commit.ErrUnorderedChange},
		"rename after cherry-pick": {pushedBranch: "rebased", laterSource: "renamed", expected: commit.ErrUnorderedChange},
		"rename with an edit":      {mergedBranch: "rebased", laterSource: "renamed-edited", expected: commit.ErrUnorderedChange},
		"rename of another file":   {pushedBranch: "1", laterSource: "renamed", expected: commit.ErrUnorderedChange},
		"amended after repetition": {mergedBranch: "0", laterSource: "amended", expected: commit.ErrUnorderedChange},
	} {
		t.Run(name, func(t *testing.T) {
			for _, isSquash := range []bool{false, true} {
				synctest.Test(t, func(t *testing.T) { require.ErrorIs(t, test.sendRequest(t, newStore(t), isSquash), test.expected) })
			}
		})
	}
}

// See journal/bugs/stall-check-refuses-valid-writes.md.
func TestDelayedDeliberateMergeOfARolledBackSourceIsApplied(t *testing.T) {
	newStore := exportDelayedMergeHistory(t)
	var violation error
	synctest.Test(t, func(t *testing.T) { violation = delayedMerge{mergedBranch: "0"}.sendRequest(t, newStore(t), false) })
	knownbug.ExpectFailure(t, violation, commit.ErrUnorderedChange.Error())
}

func TestDelayedMergeOfARewrittenSourceWithARenamedFileIsRefused(t *testing.T) {
	newStore := exportDelayedMergeHistory(t)
	synctest.Test(t, func(t *testing.T) {
		err := delayedMerge{pushedBranch: "rebased", laterSource: "rewritten"}.sendRequest(t, newStore(t), false)
		require.ErrorIs(t, err, commit.ErrUnorderedChange)
	})
}

func TestDelayedMergeFailsAfterAMergeOnlyIfThatHadItsSource(t *testing.T) {
	newStore := exportDelayedMergeHistory(t)
	for mergedBranch, expected := range map[string]error{"0": commit.ErrUnorderedChange, "1": nil} {
		synctest.Test(t, func(t *testing.T) {
			store := newStore(t)
			writer, stalled := maintenancetest.StartInstance(t, store), maintenancetest.StartInstance(t, store)
			stalled.Node.Clock.AddSample(time.Now().Truncate(time.Second), time.Now())
			stalled.Sync(testRepository)
			requireSquash(t, writer, mergedBranch)
			ref, err := writer.Open(testRepository).Log.Refs.GetRef(t.Context(), writer.Sync(testRepository), "refs/heads/0")
			require.NoError(t, err)
			tip := maintenancetest.Commit{ID: ref.ID} // The source moves, so only its ref identifies it.
			writer.Push(testRepository, "0", tip, maintenancetest.NewCommit("later", tip))

			repo := stalled.Open(testRepository)
			request := merge.Request{Actor: "agent", Ref: mainRef, Method: repostate.BySquash, Sources: []merge.Source{{Repository: repo, Revision: "0"}}}
			request.Precondition = repo.Committer.BindPrecondition(t.Context(), commit.Precondition{})
			time.Sleep(4 * time.Second)
			_, err = stalled.Node.Merger.MergeSources(t.Context(), repo, request)
			require.ErrorIs(t, err, expected)
		})
	}
}

func TestMergeWithAShortStallUndoesNoChangeAfterItsArrival(t *testing.T) {
	newStore := exportDelayedMergeHistory(t)
	for name, change := range map[string]func(*testing.T, *maintenancetest.Instance){
		"rollback": func(t *testing.T, writer *maintenancetest.Instance) {
			base := readMain(writer)
			writer.Push(testRepository, "main", base, readBranch(t, writer, "0"))
			writer.Push(testRepository, "main", readMain(writer), base)
		},
		"rewritten source": func(t *testing.T, writer *maintenancetest.Instance) {
			writer.Push(testRepository, "0", readBranch(t, writer, "0"), readBranch(t, writer, "amended"))
		},
	} {
		for _, isChangedFirst := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				store := newStore(t)
				writer, stalled := maintenancetest.StartInstance(t, store), maintenancetest.StartInstance(t, store)
				if stalled.Sync(testRepository); isChangedFirst {
					change(t, writer)
				}
				request, resumedAt := newRequest(stalled, repostate.BySquash, "0"), time.Now().Add(1500*time.Millisecond)
				if request.Precondition = stalled.Open(testRepository).Committer.BindPrecondition(t.Context(), commit.Precondition{}); !isChangedFirst {
					change(t, writer)
				}
				time.Sleep(time.Until(resumedAt))
				_, err := sendRequest(t.Context(), stalled, request)
				require.ErrorIs(t, err, map[bool]error{false: commit.ErrUnorderedChange}[isChangedFirst], name)
			})
		}
	}
}
