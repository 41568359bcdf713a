package backup_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/recovery"
	"github.com/veltrane/packlog/internal/maintenance/repair"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logstore"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

// deletionScenario is a repository with a detached ref table, and the refs that it must have.
type deletionScenario struct {
	*fixture
	name         reponame.Name
	random       *rand.Rand
	commitID     object.ID
	expectedRefs map[string]object.ID
	createdCount int
}

func (s *deletionScenario) restartInstance() {
	s.Stop()
	s.Instance = maintenancetest.StartInstanceWithOptions(s.t, s.source, node.Options{Logs: repolog.Options{MaxInlineRefCount: 100}})
}

// pushUpdates creates and deletes branches in one keyed push, which marks its first ref.
func (s *deletionScenario) pushUpdates(creationCount, deletionCount int) {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(s.expectedRefs)), func(name string) bool { return name == repostate.DefaultHead })
	var push repostate.Push
	for range creationCount {
		s.createdCount++
		name := fmt.Sprint("refs/heads/agent-", s.random.IntN(100), "/", s.createdCount)
		push.Updates, s.expectedRefs[name] = append(push.Updates, repostate.RefUpdate{Name: name, New: s.commitID}), s.commitID
	}
	for _, index := range s.random.Perm(len(names))[:deletionCount] {
		push.Updates = append(push.Updates, repostate.RefUpdate{Name: names[index], Old: s.commitID})
		delete(s.expectedRefs, names[index])
	}
	s.Submit(s.name, repostate.Operation{Push: &push, RequestID: repostate.RequestID(s.random.Uint64())})
}

// deleteBranchesIntoDelta leaves a delta with more deletions than tombstones, and slots with deletions after it.
func (s *deletionScenario) deleteBranchesIntoDelta() {
	s.pushUpdates(3500-len(s.expectedRefs), 0)
	require.NoError(s.t, s.Open(s.name).Log.Settle(s.t.Context()))
	s.restartInstance()
	s.pushUpdates(1, 600)
	for extraCount := 0; extraCount < 3 || s.Sync(s.name).Slot%logstore.CheckpointInterval != 2; extraCount++ {
		s.pushUpdates(s.random.IntN(2), 1+s.random.IntN(5))
	}
	time.Sleep(time.Second)
	log := s.Open(s.name).Log
	listing, err := log.Store.ReadListing(s.t.Context())
	require.NoError(s.t, err)
	delta, err := log.History.Checkpoints.ReadCheckpoint(s.t.Context(), listing.FindNewestCheckpoint())
	require.NoError(s.t, err)
	require.NotEmpty(s.t, delta.Deletions)
}

// requireExpectedRefs requires that a cold instance has the expected refs, and that verify finds its checkpoints equal to a replay.
func (s *deletionScenario) requireExpectedRefs(store objstore.Store, name reponame.Name) {
	cold := maintenancetest.StartInstance(s.t, store)
	refs, err := cold.Open(name).Log.Refs.LoadAllRefs(s.t.Context(), cold.Sync(name))
	require.NoError(s.t, err)
	require.True(s.t, maps.Equal(s.expectedRefs, listRefs(refs.State)), "%s has %d refs, expected %d", name, refs.Refs.Len(), len(s.expectedRefs))
	maintenancetest.RequireIntact(s.t, store, name)
}

func (s *deletionScenario) repairLostSlot() {
	lostSlot := s.Sync(s.name).Slot - 1 - s.random.Uint64N(3)
	require.NoError(s.t, s.source.Delete(s.t.Context(), keys.GetSlotKey(s.name, lostSlot)))
	s.restartInstance()
	plan, err := repair.NewPlan(s.t.Context(), s.Node.Store, s.Node.Logs, s.name, nil)
	require.NoError(s.t, err)
	require.NoError(s.t, plan.Execute(s.t.Context()))
	s.restartInstance()
}

func TestRefDeletionsSurviveEveryOperatorCommand(t *testing.T) {
	commands := []func(*deletionScenario){
		(*deletionScenario).repairLostSlot,
		func(s *deletionScenario) {
			s.createSnapshot()
			s.requireExpectedRefs(s.restoreSnapshot(0), s.name)
		},
		func(s *deletionScenario) {
			maintenancetest.RequireRecover(s.t, s.source, recovery.Options{})
			s.restartInstance()
		},
		func(s *deletionScenario) {
			s.forkRepository(s.name, fork)
			s.requireExpectedRefs(s.source, fork)
		},
		func(s *deletionScenario) {
			s.renameRepository(s.name, other)
			s.name = other
		},
		func(s *deletionScenario) {
			s.deleteRepository(s.name)
			_, err := s.Node.Admin.Restore(s.t.Context(), "tester", s.name, repoadmin.RestoreOptions{})
			require.NoError(s.t, err)
		},
	}
	for seed := range uint64(2) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				s := &deletionScenario{fixture: newFixture(t, objstore.NewMemory(), objstore.NewMemory()), name: project, random: rand.New(rand.NewPCG(seed, 0))}
				s.restartInstance()
				s.commitID = s.pushBranch(project, "main").ID
				s.expectedRefs = map[string]object.ID{repostate.DefaultHead: s.commitID}
				s.Submit(project, repostate.Operation{Configure: &repostate.Configure{RefRules: []repostate.RefRule{{Pattern: "refs/heads/*", ExpireAfterSeconds: 1 << 20}}}})
				for _, index := range s.random.Perm(len(commands)) {
					s.deleteBranchesIntoDelta()
					s.requireExpectedRefs(s.source, s.name)
					commands[index](s)
				}
				s.requireExpectedRefs(s.source, s.name)
			})
		})
	}
}
