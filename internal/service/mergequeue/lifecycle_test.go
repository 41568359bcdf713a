package mergequeue_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

func TestRenameKeepsEntriesAndChecks(t *testing.T) {
	runWithQueue(t, func(t *testing.T, s *server) {
		first, second := s.queueBranch("a"), s.queueBranch("b")
		s.reportCandidates("success", second)
		_, err := s.Node.Admin.Rename(t.Context(), "admin", s.name, "acme/renamed")
		require.NoError(t, err)
		s.name = "acme/renamed"
		time.Sleep(settleTime)
		events := s.listEvents()
		require.Len(t, events[len(events)-1].Queue, 2, "CI learns of the candidates under the new name")
		s.reportCandidates("success", first)
		require.Equal(t, []string{"merged", "merged"}, s.listStates(first, second))
		maintenancetest.RequireIntact(t, s.store, s.name)
	})
}

func TestForkAndRestoredRepositoryHaveNoEntriesOrChecks(t *testing.T) {
	runWithQueue(t, func(t *testing.T, s *server) {
		s.reportCandidates("pending", s.queueBranch("a"))
		_, forkErr := s.Node.Admin.Fork(t.Context(), "admin", s.name, "acme/fork")
		_, deletionErr := s.Node.Admin.Delete(t.Context(), "admin", s.name)
		_, restoreErr := s.Node.Admin.Restore(t.Context(), "admin", s.name, repoadmin.RestoreOptions{})
		require.Equal(t, []error{nil, nil, nil}, []error{forkErr, deletionErr, restoreErr})
		for _, state := range []*repostate.State{s.Sync(s.name), s.Sync("acme/fork")} {
			assert.Empty(t, state.Queues)
			assert.Zero(t, state.CountExpiringRecords())
			assert.Equal(t, 2, state.Refs.Len())
		}
		s.reportCandidates("success", s.addEntry(s.newRequest("a")))
		require.Equal(t, []string{"a", "file"}, s.listFiles(s.readRef(mainRef)))
	})
}

func TestPruningKeepsSourcesAndCandidatesOnlyWhileTheyAreQueued(t *testing.T) {
	runWithQueue(t, func(t *testing.T, s *server) {
		source := s.pushBranch("a", "a")
		request := s.newRequest(source.ID.String())
		request.Method = repostate.BySquash
		id := s.addEntry(request)
		candidate, err := object.SHA1.ParseID(s.getEntry(id).Candidate)
		require.NoError(t, err)
		s.Push(s.name, "a", source, maintenancetest.Commit{})
		s.RequireCollect(s.name, maintenance.Policy{Exhaustive: true})
		require.Equal(t, []bool{true, true}, []bool{s.HasObject(s.name, source.ID), s.HasObject(s.name, candidate)})

		s.reportCandidates("failure", id)
		s.RequireCollect(s.name, maintenance.Policy{Exhaustive: true})
		require.Equal(t, []bool{false, false}, []bool{s.HasObject(s.name, source.ID), s.HasObject(s.name, candidate)})
		maintenancetest.RequireIntact(t, s.store, s.name)
	})
}

func TestEachSweepAdvancesAQueueThatEarlierOnesLeftOpen(t *testing.T) {
	runWithQueue(t, func(t *testing.T, s *server) {
		ids := []string{s.queueBranch("a"), s.queueBranch("b"), s.queueBranch("c")}
		s.Node.Queues.Close()
		for _, id := range ids {
			s.reportCandidates("success", id)
			time.Sleep(maintenance.DefaultSweepInterval)
			sweeper := startServer(t, s.store)
			require.NoError(t, sweeper.Sweep(t.Context(), maintenance.Policy{Grace: maintenance.DefaultGrace, Retention: time.Hour}, maintenance.DefaultSweepInterval))
			sweeper.Stop()
			require.Equal(t, []string{"merged"}, s.listStates(id))
		}
	})
}

func TestShortLivedProcessAdvancesTheQueuesOfItsWritesBeforeItExits(t *testing.T) {
	runWithQueue(t, func(t *testing.T, s *server) {
		id := s.queueBranch("a")
		s.Node.Queues.Close()
		runCommand := func(run func(*server)) {
			command := *s
			command.Instance = maintenancetest.StartInstanceWithOptions(t, s.store, node.Options{Logs: repolog.Options{IsShortLived: true}})
			run(&command)
			command.Stop()
		}
		runCommand(func(command *server) {
			_, err := command.Node.Admin.Rename(t.Context(), "admin", s.name, "acme/renamed")
			require.NoError(t, err)
		})
		s.name = "acme/renamed"
		require.Equal(t, []string{"testing"}, s.listStates(id))
		runCommand(func(command *server) { command.setRule(repostate.RefRule{Pattern: mainRef}) })
		require.Equal(t, []string{"canceled"}, s.listStates(id))
	})
}

func TestSweepsLandAnEntryAfterACrashAndThenExpireItsRecords(t *testing.T) {
	runWithQueue(t, func(t *testing.T, s *server) {
		id := s.queueBranch("a")
		s.Node.Queues.Close()
		s.reportCandidates("success", id)
		require.Equal(t, []string{"testing"}, s.listStates(id))

		sweeper := startServer(t, s.store)
		sweepAfter := func(delay time.Duration) {
			time.Sleep(delay)
			policy := maintenance.Policy{Grace: maintenance.DefaultGrace, Retention: time.Hour}
			require.NoError(t, sweeper.Sweep(t.Context(), policy, maintenance.DefaultSweepInterval))
		}
		sweepAfter(maintenance.DefaultSweepInterval)
		require.Equal(t, []string{"merged"}, s.listStates(id))
		for range 6 {
			sweepAfter(24 * time.Hour)
		}
		require.Equal(t, 2, s.Sync(s.name).CountExpiringRecords())
		for range 4 {
			sweepAfter(24 * time.Hour)
		}
		require.Zero(t, s.Sync(s.name).CountExpiringRecords())
		require.Empty(t, maintenancetest.ListKeys(t, s.store, keys.DueRoot))
	})
}
