package backup_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/buildqueue"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// segmentCommitCount is the number of commits of three objects that fit a segment.
	segmentCommitCount = 4
	// discardListSlotCount exceeds the slots of the smallest discard list.
	discardListSlotCount = 260
)

// crossedActions run while a partial pruning is paused, or after it has crashed.
var crossedActions = []struct {
	name string
	run  func(h *attachmentHistory, name, freeName reponame.Name)
	// stopsInstances means that the action requires a bucket without running instances.
	stopsInstances bool
}{
	{"pack merge", (*attachmentHistory).attach, false},
	{"fork", (*attachmentHistory).forkRepository, false},
	{"rename", (*attachmentHistory).renameRepository, false},
	{"deletion and restore", (*attachmentHistory).deleteAndRestore, false},
	{"zero grace", (*attachmentHistory).collectWithZeroGrace, false},
	{"purge", (*attachmentHistory).purgeBlob, false},
	{"restore from a backup", (*attachmentHistory).restoreAs, false},
	{"restore of the bucket", (*attachmentHistory).restoreBucket, false},
	{"repair", (*attachmentHistory).repairLostSlot, true},
	{"recover", (*attachmentHistory).recoverBucket, true},
}

// prunedHistory adds partial prunings to an attachmentHistory.
type prunedHistory struct {
	*attachmentHistory
	// expiredID must be dropped. keptIDs are in old packs too, and only a discarded value or a recent pack leads to each.
	expiredID object.ID
	keptIDs   []object.ID
}

// BACKUP_SEEDS sets the number of seeds. Each seed starts with another action.
func TestPartialPruningsSurviveRandomMaintenance(t *testing.T) {
	seedCount, _ := strconv.Atoi(os.Getenv("BACKUP_SEEDS"))
	for seed := range max(seedCount, len(crossedActions)) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			runWithFixture(t, func(t *testing.T, f *fixture) {
				h := &prunedHistory{attachmentHistory: &attachmentHistory{fixture: f, random: rand.New(rand.NewPCG(uint64(seed), 0))}}
				name := randomNames[0]
				f.pushBranch(name, "main")
				for step, actionIndex := range []int{seed % len(crossedActions), h.random.IntN(len(crossedActions))} {
					h.label = fmt.Sprint("step", step)
					h.prepareBusyRepository(name, step == 0)
					freeName := randomNames[step+1]
					h.crossPruning(actionIndex, name, freeName)
					names := slices.DeleteFunc([]reponame.Name{name, freeName}, func(name reponame.Name) bool { return !h.Sync(name).Exists() })
					for _, existing := range names {
						h.requireKeptObjectsAfterSweep(existing)
					}
					requireAllIntact(t, f.source)
					h.requireEventualDrop(names[0])
					name = names[len(names)-1]
				}
				f.createSnapshot()
				f.requireCurrentSnapshot()
				h.requireNoGarbage()
			})
		})
	}
}

func (h *prunedHistory) prepareBusyRepository(name reponame.Name, hasDiscardList bool) {
	expired, revived, retained := h.pushBranch(name, h.label+"-expired"), h.pushBranch(name, h.label+"-revived"), h.pushBranch(name, h.label+"-retained")
	h.Push(name, h.label+"-expired", expired, noCommit)
	h.Push(name, h.label+"-revived", revived, noCommit)
	time.Sleep(maintenance.DefaultRetention * 9 / 4)
	h.Push(name, h.label+"-child", noCommit, maintenancetest.NewCommit("child of "+h.label, revived))
	h.Push(name, h.label+"-retained", retained, noCommit)
	h.expiredID, h.keptIDs = expired.BlobID, []object.ID{revived.BlobID, retained.BlobID}
	var last maintenancetest.Commit
	for index := range segmentCommitCount + 1 {
		last = h.pushBranch(name, fmt.Sprint(h.label, "-recent-", index))
	}
	for index := 0; hasDiscardList && index < discardListSlotCount/2; index++ {
		for _, update := range []repostate.RefUpdate{{Name: "refs/heads/agent", New: last.ID}, {Name: "refs/heads/agent", Old: last.ID}} {
			h.Submit(name, repostate.Operation{Push: &repostate.Push{Updates: []repostate.RefUpdate{update}}})
		}
	}
}

// crossPruning runs an action at a random request of a sweep, after that has planned its pruning.
func (h *prunedHistory) crossPruning(actionIndex int, name, freeName reponame.Name) {
	action, sweeper := crossedActions[actionIndex], maintenancetest.StartInstance(h.t, h.source)
	remainingCount, isPlanned := h.random.IntN(25), false
	crashes := action.stopsInstances || h.random.IntN(2) == 0
	h.t.Logf("%s: %s in %s, %d requests after the plan (crash: %t)", h.label, action.name, name, remainingCount, crashes)
	pause := sweeper.PauseBefore(func(request objstore.Request) bool {
		if isPlanned = isPlanned || request.Kind == objstore.KindPut && strings.HasPrefix(request.Key, keys.PurgesRoot); isPlanned {
			remainingCount--
		}
		return remainingCount < 0
	})
	ctx, cancel := context.WithCancel(h.t.Context())
	defer cancel()
	done := make(chan error, 1)
	go func() { done <- sweepWithSmallSegments(ctx, sweeper, name) }()
	select {
	case <-pause.Reached:
	case err := <-done:
		require.Fail(h.t, "the sweep has ended before its pause", "error: %v", err)
	}
	require.NotEmpty(h.t, maintenancetest.ListKeys(h.t, h.source, keys.GetDerivedKey(name, keys.ReferenceList, "")), "the pruning is partial")
	if crashes {
		cancel()
		h.t.Log("result of the canceled sweep:", <-done)
		sweeper.Stop()
	}
	action.run(h.attachmentHistory, name, freeName)
	if !crashes {
		pause.Resume()
		require.NoError(h.t, <-done)
		sweeper.Stop()
	}
}

func (h *prunedHistory) requireKeptObjectsAfterSweep(name reponame.Name) {
	time.Sleep(maintenance.DefaultGrace) // The claim of a crashed sweep expires.
	require.NoError(h.t, sweepWithSmallSegments(h.t.Context(), h.Instance, name))
	require.False(h.t, h.Sync(name).HasCondemnedPacks())
	for index, id := range h.keptIDs {
		require.True(h.t, h.HasObject(name, id), "kept object %d in %s", index, name)
	}
}

// requireEventualDrop waits for the next pruning, since a restore, a rename or a replaced input postpones the drop.
func (h *prunedHistory) requireEventualDrop(name reponame.Name) {
	time.Sleep(maintenance.DefaultRetention * 5 / 4)
	require.NoError(h.t, sweepWithSmallSegments(h.t.Context(), h.Instance, name))
	require.False(h.t, h.HasObject(name, h.expiredID))
}

func sweepWithSmallSegments(ctx context.Context, instance *maintenancetest.Instance, name reponame.Name) error {
	maintainer := maintenance.New(maintenance.Options{
		Store: instance.Recorder, OpenRepository: instance.Open, ThreadCount: 1, MemoryLimit: buildqueue.GetMemoryLimit(3 * segmentCommitCount),
	})
	defer maintainer.Close()
	_, err := maintainer.Collect(ctx, name, maintenance.Policy{Grace: maintenance.DefaultGrace, Retention: maintenance.DefaultRetention}, maintenance.Observer{})
	return err
}
