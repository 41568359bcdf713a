package recovery_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/buildqueue"
	"github.com/veltrane/packlog/internal/maintenance/inventory"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/purge"
	"github.com/veltrane/packlog/internal/repository/logstore"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// version4Actions adds the mechanisms of format version 4 to each kind of lifecycleActions.
var version4Actions = slices.Concat(slices.Compact(slices.Clone(lifecycleActions)), []string{
	"promote", "promote", "deduplicate", "deduplicate", "lfs", "remove lfs", "remove lfs", "delete tags", "supersede merges",
})

func TestRecoveryKeepsEverythingThatARandomCopyOfVersion4CanRestore(t *testing.T) {
	recoverRandomCopies(t, listSeeds(40), version4Actions, (*recoveredCopy).reportThenDiscard)
}

func (h *randomHistory) runVersion4Action(action string, name reponame.Name, step int) {
	label := fmt.Sprint("step-", step)
	switch action {
	case "promote":
		h.advanceDefaultBranch(name, label)
		h.recordKeys(step)
		h.compactBacklog(name)
	case "deduplicate": // The backlog of a repository that is no longer busy is repacked without the promoted objects.
		time.Sleep(3 * time.Minute)
		h.compactBacklog(name)
	case "route":
		h.routeBacklog(name, label, step)
	case "remove lfs":
		h.removeLFSObject(name, step)
	case "delete tags":
		h.deleteTags(name, step)
	case "keyed merge":
		h.mergeWithKeys(name, label, step)
	case "supersede merges":
		h.Submit(name, repostate.Operation{SupersedeMerges: &repostate.SupersedeMerges{}})
	}
}

// advanceDefaultBranch pushes a backlog of branches, and moves the default branch to the first.
func (h *randomHistory) advanceDefaultBranch(name reponame.Name, label string) {
	state := h.Sync(name)
	head := maintenancetest.Commit{ID: state.GetHeadID()}
	merged := maintenancetest.NewCommit(label, head)
	h.Push(name, label, maintenancetest.Commit{}, merged)
	h.pushRecordedBranch(name, label+"-open")
	h.Push(name, strings.TrimPrefix(state.Head, "refs/heads/"), head, maintenancetest.Commit{ID: merged.ID})
}

// newBacklogMaintainer uses segments of two commits, so that three pushes form a backlog.
func (f *fixture) newBacklogMaintainer() *maintenance.Maintainer {
	return maintenance.New(maintenance.Options{Store: f.Recorder, OpenRepository: f.Open, ThreadCount: 1, MemoryLimit: buildqueue.GetMemoryLimit(6)})
}

func (f *fixture) compactBacklog(name reponame.Name) {
	maintainer := f.newBacklogMaintainer()
	defer maintainer.Close()
	require.NoError(f.t, maintainer.Compact(f.t.Context(), name))
}

// removeLFSObject purges the first Git LFS object of name, if it has one. Later uploads have the floor in their keys.
func (h *randomHistory) removeLFSObject(name reponame.Name, step int) {
	for lfsObject := range h.Sync(name).LFSObjects.All() {
		request := purge.Request{LFSObjectIDs: []object.ID{inventory.ParseLFSObjectID(lfsObject.OID)}, KeepsOtherObjects: true}
		_, err := h.RunPurge(h.t.Context(), name, request, maintenance.Observer{})
		require.NoError(h.t, err)
		h.byName[name].removalSteps[lfsObject.OID] = step
		return
	}
}

// deletedTagCount exceeds the tombstones of a state, so that a delta checkpoint needs its own deletions.
const deletedTagCount = 520

// deleteTags deletes some tags, after it has added enough of them for a delta checkpoint. The deletion of the first records its request ID as a ref lookup.
func (h *randomHistory) deleteTags(name reponame.Name, step int) {
	var creations, deletions []repostate.RefUpdate
	headID := h.Sync(name).GetHeadID()
	for index := range 5 * deletedTagCount {
		creations = append(creations, repostate.RefUpdate{Name: fmt.Sprintf("refs/tags/%d-%d", step, index), New: headID})
	}
	for _, created := range creations[:deletedTagCount] {
		deletions, h.byName[name].removalSteps[created.Name] = append(deletions, repostate.RefUpdate{Name: created.Name, Old: created.New}), step
	}
	for index, updates := range [][]repostate.RefUpdate{creations, deletions} {
		h.Submit(name, repostate.Operation{Push: &repostate.Push{Updates: updates}, RequestID: repostate.RequestID(2*step + index)})
		for !logstore.IsCheckpointDue(h.Sync(name)) {
			h.Submit(name, repostate.Operation{SupersedeMerges: &repostate.SupersedeMerges{}})
		}
		require.NoError(h.t, h.Open(name).Log.Settle(h.t.Context()))
	}
}

// TestRecoveryKeepsEverythingBesideARoutingIndex copies repositories whose lookups depend on runs that the copy may lack.
func TestRecoveryKeepsEverythingBesideARoutingIndex(t *testing.T) {
	recoverRandomCopies(t, listSeeds(15), slices.Concat(version4Actions, slices.Repeat([]string{"route"}, 6)), (*recoveredCopy).reportThenDiscard)
}

// routeBacklog pushes enough branches for a run, and covers them. In every second step, it also seals them.
func (h *randomHistory) routeBacklog(name reponame.Name, label string, step int) {
	for index := range 8 {
		h.pushRecordedBranch(name, fmt.Sprint(label, "-", index))
	}
	h.recordKeys(step)
	maintainer := h.newBacklogMaintainer()
	defer maintainer.Close()
	require.NoError(h.t, maintainer.UpdateRoutingIndex(h.t.Context(), name))
	require.NotEmpty(h.t, h.Sync(name).RoutingRuns)
	if step%2 == 0 {
		h.recordKeys(step)
		h.SealPacks(name)
	}
}
