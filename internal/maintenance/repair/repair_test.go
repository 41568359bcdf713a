package repair_test

import (
	"encoding/binary"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/repair"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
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
func (f *fixture) abandonPush(branch string, from maintenancetest.Commit) maintenancetest.Commit {
	crashing, commit := maintenancetest.StartInstance(f.t, f.store), maintenancetest.NewCommit(fmt.Sprint("abandoned at ", time.Now()))
	crashing.PauseBefore(func(request objstore.Request) bool { return request.Kind == objstore.KindCreate })
	go crashing.TryPush(f.t.Context(), project, branch, from, commit) //nolint:errcheck // It never ends.
	time.Sleep(10 * time.Minute)
	crashing.Stop()
	return commit
}

func (f *fixture) loseSlots(slots ...uint64) {
	for _, slot := range slots {
		require.NoError(f.t, f.store.Delete(f.t.Context(), keys.GetSlotKey(project, slot)))
	}
}

// removeDigest stores the newest slot without the digest of accepted uploads, which earlier format versions lack.
func (f *fixture) removeDigest(slot uint64) {
	record, err := f.Open(project).Log.History.ReadRecord(f.t.Context(), slot)
	require.NoError(f.t, err)
	f.Stop()
	record.AcceptedDigest = repostate.UploadDigest{}
	require.NoError(f.t, f.store.Put(f.t.Context(), keys.GetSlotKey(project, slot), objstore.NewBody(record.Encode())))
}

func (f *fixture) planRepair(preferredIDs ...string) (*repair.Plan, error) {
	logs := repolog.NewClient(f.store, repolog.Options{})
	defer logs.Close()
	return repair.NewPlan(f.t.Context(), f.store, logs, project, preferredIDs)
}

// requireRepaired repairs the log, and returns the state that a new instance then reads.
func (f *fixture) requireRepaired(expectedSlotCount int, preferredIDs ...string) *repostate.State {
	plan, err := f.planRepair(preferredIDs...)
	require.NoError(f.t, err)
	require.Len(f.t, plan.Records, expectedSlotCount)
	require.Empty(f.t, plan.Ambiguous)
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

func TestRepairOmitsAbandonedPushesThatLaterSlotsContradict(t *testing.T) {
	for _, laterCount := range []int{2, 8} { // The second has a checkpoint after the gap.
		runOnFixture(t, fmt.Sprint(laterCount), func(t *testing.T, f *fixture) {
			f.pushCommits(2)
			for range 3 {
				f.abandonPush("main", f.commits[2])
			}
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

func TestRepairReportsConflictingPushesThatNothingDecides(t *testing.T) {
	runOnFixture(t, "two pushes of main", func(t *testing.T, f *fixture) {
		f.pushCommits(2)
		abandoned := f.abandonPush("main", f.commits[2])
		f.pushCommits(1)
		f.Push(project, "topic", maintenancetest.Commit{}, maintenancetest.NewCommit("topic"))
		f.removeDigest(4)
		f.loseSlots(3)
		plan, err := f.planRepair()
		require.NoError(t, err)
		decisions := plan.Records[0].Decisions
		assert.Equal(t, abandoned.ID, decisions[0].Operation.Push.Updates[0].New)
		assert.Equal(t, []repostate.UploadID{decisions[1].ID}, plan.Ambiguous)

		f.requireRepaired(1, f.commits[3].ID.String()[:7])
	})
}

// storeTail stores the copy of the slots through lastSlot that a combiner would.
func (f *fixture) storeTail(lastSlot uint64) {
	tail := binary.AppendUvarint([]byte("PLTL\x01"+project+"\x00"), lastSlot)
	for slot := lastSlot; slot > 0; slot-- {
		frame, err := f.store.Get(f.t.Context(), keys.GetSlotKey(project, slot), objstore.Range{})
		require.NoError(f.t, err)
		tail = append(binary.AppendUvarint(tail, uint64(len(frame))), frame...)
	}
	require.NoError(f.t, f.store.Put(f.t.Context(), keys.GetTailKey(project), objstore.NewBody(tail)))
}

func TestPushersAndReadersAgreeAfterARepair(t *testing.T) {
	runOnFixture(t, "the tail holds the lost slot", func(t *testing.T, f *fixture) {
		f.pushCommits(2)
		f.abandonPush("main", f.commits[2])
		f.pushCommits(1)
		f.Push(project, "topic", maintenancetest.Commit{}, maintenancetest.NewCommit("topic"))
		f.storeTail(4)
		f.loseSlots(3)
		plan, err := f.planRepair()
		require.NoError(t, err)
		require.NoError(t, plan.Execute(t.Context()))

		pusherState, err := maintenancetest.StartInstance(t, f.store).Open(project).SyncForPush(t.Context())
		require.NoError(t, err)
		assert.Equal(t, maintenancetest.StartInstance(t, f.store).Sync(project).GetHeadID().String(), pusherState.GetHeadID().String())
	})
}

func TestRepairKeepsThePinOfAFork(t *testing.T) {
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
		f.requireRepaired(2)
		maintenancetest.RequireIntact(t, f.store, "team/fork")
	})
	for _, lostSlots := range [][]uint64{{3}, {3, 4}, {3, 4, 5}} {
		runOnFixture(t, fmt.Sprint(lostSlots), func(t *testing.T, f *fixture) {
			f.pushCommits(2)
			f.abandonPush("topic", maintenancetest.Commit{})
			f.pushCommits(1)
			f.Fork(project, "team/fork")
			f.pushCommits(2)
			f.loseSlots(lostSlots...)
			f.requireRepaired(len(lostSlots))
			maintenancetest.RequireIntact(t, f.store, "team/fork")
		})
	}
}

func TestRepairRebuildsTheNewestSlotsUpToACheckpoint(t *testing.T) {
	runOnFixture(t, "checkpoint of slot 8", func(_ *testing.T, f *fixture) {
		f.pushCommits(8)
		f.loseSlots(7, 8)
		f.requireRepaired(2)
	})
}

func TestRepairDoesNotShortenTheRetentionOfADeletedRepository(t *testing.T) {
	runOnFixture(t, "idle for 30 days before", func(t *testing.T, f *fixture) {
		f.pushCommits(2)
		time.Sleep(30 * 24 * time.Hour)
		deletedAt := time.Now()
		deletion := f.Submit(project, repostate.Operation{Delete: &repostate.Delete{}})
		f.Submit(project, repostate.Operation{Fence: &repostate.Fence{}})
		f.loseSlots(deletion.Slot)
		plan, err := f.planRepair()
		require.NoError(t, err)
		assert.NotNil(t, plan.Records[0].Decisions[0].Operation.Delete)
		assert.False(t, plan.Records[0].Time.ToTime().Before(deletedAt))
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
	runOnFixture(t, "a checkpoint between two gaps has a branch whose upload is lost", func(t *testing.T, f *fixture) {
		f.pushCommits(2)
		topic := f.Push(project, "topic", maintenancetest.Commit{}, maintenancetest.NewCommit("topic"))
		f.pushCommits(8)
		f.loseSlots(topic.Slot, 10)
		require.NoError(t, f.store.Delete(t.Context(), topic.UploadKey))
		_, err := f.planRepair()
		require.ErrorIs(t, err, repair.ErrUnrepairable)
	})
	runOnFixture(t, "a later fork has a pack whose upload is lost", func(t *testing.T, f *fixture) {
		f.pushCommits(3)
		f.Fork(project, "team/fork")
		f.loseSlots(3)
		require.NoError(t, f.store.Delete(t.Context(), f.uploadKeys[3]))
		_, err := f.planRepair()
		require.ErrorIs(t, err, repair.ErrUnrepairable)
	})
	runOnFixture(t, "no log", func(t *testing.T, f *fixture) {
		_, err := f.planRepair()
		require.ErrorIs(t, err, repolog.ErrNoLog)
	})
}

func TestDigestShowsWhichOfTwoConflictingPushesWasAccepted(t *testing.T) {
	runOnFixture(t, "two pushes of main", func(_ *testing.T, f *fixture) {
		f.pushCommits(2)
		f.abandonPush("main", f.commits[2])
		f.pushCommits(1)
		f.Push(project, "topic", maintenancetest.Commit{}, maintenancetest.NewCommit("topic"))
		f.Stop()
		f.loseSlots(3)
		f.requireRepaired(1)
	})
}

func TestRepairReportsALostUploadInASlotWithOtherOperations(t *testing.T) {
	runOnGeneratedLog(t, func(t *testing.T, g *generatedLog) {
		g.hasDigests = true
		g.commitToBranches("main")
		lost := g.uploadCommit("lost")
		g.writeSlot(g.uploadCommit("kept"), lost)
		g.commitToBranches("main")
		g.loseSlotRange(2, 2)
		g.loseUpload(lost)
		plan, err := g.planRepair()
		require.NoError(t, err)
		assert.Equal(t, []uint64{2}, plan.UnexplainedSlots)
	})
}
