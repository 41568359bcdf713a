package repair_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/layout"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repair"
	"github.com/veltrane/packlog/internal/repolog"
	"github.com/veltrane/packlog/internal/reponame"
	"github.com/veltrane/packlog/internal/repostate"
)

const project reponame.Name = "team/project"

// fixture is a repository in which slot n moves main to commits[n].
type fixture struct {
	*maintenancetest.Instance
	t       *testing.T
	store   objstore.Store
	commits []maintenancetest.Commit
	// uploadKeys holds the upload of each slot.
	uploadKeys map[uint64]string
}

func runOnFixture(t *testing.T, name string, test func(t *testing.T, f *fixture)) {
	t.Run(name, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			f := &fixture{t: t, store: objstore.NewMemory(), commits: []maintenancetest.Commit{{}}, uploadKeys: map[uint64]string{}}
			f.Instance = maintenancetest.StartInstance(t, f.store)
			test(t, f)
		})
	})
}

func (f *fixture) pushCommits(count int) {
	for range count {
		previous := f.commits[len(f.commits)-1]
		next := maintenancetest.NewCommit(fmt.Sprint(len(f.commits)), f.commits[1:][max(0, len(f.commits)-2):]...)
		result := f.Push(project, "main", previous, next)
		f.commits, f.uploadKeys[result.Slot] = append(f.commits, next), result.UploadKey
		time.Sleep(time.Second)
	}
}

// abandonPush leaves the upload of a push to branch whose instance crashed before it wrote a slot.
func (f *fixture) abandonPush(branch string, from maintenancetest.Commit) {
	crashing := maintenancetest.StartInstance(f.t, f.store)
	crashing.PauseBefore(func(request objstore.Request) bool { return request.Kind == objstore.KindCreate })
	go crashing.TryPush(f.t.Context(), project, branch, from, maintenancetest.NewCommit("abandoned")) //nolint:errcheck // It never ends.
	time.Sleep(10 * time.Minute)
	crashing.Stop()
}

func (f *fixture) loseSlots(slots ...uint64) {
	for _, slot := range slots {
		require.NoError(f.t, f.store.Delete(f.t.Context(), layout.GetSlotKey(project, slot)))
	}
}

func (f *fixture) planRepair() (*repair.Plan, error) {
	logs := repolog.NewClient(f.store, repolog.Options{})
	defer logs.Close()
	return repair.NewPlan(f.t.Context(), f.store, logs, project)
}

// requireRepaired repairs the log, and returns the state that a new instance then reads.
func (f *fixture) requireRepaired(expectedSlotCount int) *repostate.State {
	plan, err := f.planRepair()
	require.NoError(f.t, err)
	require.Len(f.t, plan.Records, expectedSlotCount)
	require.NoError(f.t, plan.Execute(f.t.Context()))
	maintenancetest.RequireIntact(f.t, f.store, project)
	state := maintenancetest.StartInstance(f.t, f.store).Sync(project)
	assert.Equal(f.t, f.commits[len(f.commits)-1].ID, state.GetHeadID())
	return state
}

func TestRepairRebuildsLostSlotsFromTheirUploads(t *testing.T) {
	for _, lostSlots := range [][]uint64{{}, {1}, {3}, {2, 3}, {2, 4, 11}, {8}, {9, 10, 11}} {
		runOnFixture(t, fmt.Sprint(lostSlots), func(t *testing.T, f *fixture) {
			f.pushCommits(12)
			f.loseSlots(lostSlots...)
			assert.Len(t, f.requireRepaired(len(lostSlots)).Packs, 12)
		})
	}
}

func TestRepairOmitsAnAbandonedPushThatLaterSlotsContradict(t *testing.T) {
	for _, laterCount := range []int{2, 8} { // The second has a checkpoint after the gap.
		runOnFixture(t, fmt.Sprint(laterCount), func(t *testing.T, f *fixture) {
			f.pushCommits(2)
			f.abandonPush("main", f.commits[2])
			f.pushCommits(laterCount)
			f.loseSlots(3)
			assert.Len(t, f.requireRepaired(1).Packs, 2+laterCount)
		})
	}
}

func TestRepairKeepsTheRefsThatACheckpointHasServed(t *testing.T) {
	runOnFixture(t, "abandoned branch", func(t *testing.T, f *fixture) {
		f.pushCommits(2)
		f.abandonPush("topic", maintenancetest.Commit{})
		f.pushCommits(8)
		f.loseSlots(3)
		assert.Equal(t, 1, f.requireRepaired(1).Refs.Len())
	})
}

func TestRepairRefusesWhatTheUploadsDoNotExplain(t *testing.T) {
	runOnFixture(t, "upload is lost too", func(t *testing.T, f *fixture) {
		f.pushCommits(4)
		f.loseSlots(3)
		require.NoError(t, f.store.Delete(t.Context(), f.uploadKeys[3]))
		_, err := f.planRepair()
		require.ErrorIs(t, err, repair.ErrUnrepairable)
	})
	runOnFixture(t, "later fork", func(t *testing.T, f *fixture) {
		f.pushCommits(4)
		f.Fork(project, "team/fork")
		f.loseSlots(3)
		_, err := f.planRepair()
		require.ErrorIs(t, err, repair.ErrUnrepairable)
	})
	runOnFixture(t, "pin was decided after a younger upload", func(t *testing.T, f *fixture) {
		f.pushCommits(2)
		forking := maintenancetest.StartInstance(t, f.store)
		pause := forking.PauseBefore(func(request objstore.Request) bool { return request.Kind == objstore.KindCreate })
		go forking.Fork(project, "team/fork")
		time.Sleep(10 * time.Minute)
		f.pushCommits(1)
		pause.Resume()
		time.Sleep(time.Minute)
		f.pushCommits(6)
		f.loseSlots(3, 4)
		_, err := f.planRepair()
		require.ErrorIs(t, err, repair.ErrUnrepairable, "the fork would lose its pin")
	})
	runOnFixture(t, "no log", func(t *testing.T, f *fixture) {
		_, err := f.planRepair()
		require.ErrorIs(t, err, repair.ErrNotFound)
	})
}
