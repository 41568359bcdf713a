package mergequeue_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/repository/logevent"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/merge"
	"github.com/veltrane/packlog/internal/service/mergequeue"
	"github.com/veltrane/packlog/internal/transport/auth/revocation"
)

func TestFailureRemovesOnlyItsEntry(t *testing.T) {
	runWithQueue(t, func(t *testing.T, s *server) {
		first, failing, last := s.queueBranch("a"), s.queueBranch("b"), s.queueBranch("c")
		require.Equal(t, s.getEntry(failing).Candidate, s.getEntry(last).Base)
		s.reportCandidates("failure", failing, last)
		require.Equal(t, []string{"testing", "testing", "testing"}, s.listStates(first, failing, last))

		s.reportCandidates("success", first)
		require.Equal(t, []string{"merged", "failed", "testing"}, s.listStates(first, failing, last))
		require.Equal(t, "check ci failed", s.getEntry(failing).Reason)
		s.reportCandidates("success", last)
		require.Equal(t, s.getEntry(last).Candidate, s.readRef(mainRef).String())
		require.Equal(t, []string{"a", "c", "file"}, s.listFiles(s.readRef(mainRef)))

		events := logevent.Filter{Actor: "agent-a", RefPattern: mainRef}.SelectEvents(logevent.Page{Events: s.listEvents()}).Events
		require.Len(t, events, 1)
		expected := logevent.Merge{ID: s.getEntry(first).Candidate, Actor: "agent-a", Source: "refs/heads/a", SourceID: s.readRef("refs/heads/a").String()}
		require.Equal(t, []logevent.Merge{expected}, events[0].Merges)
		maintenancetest.RequireIntact(t, s.store, s.name)
	})
}

func TestConflictWithAFailedCandidateDoesNotCount(t *testing.T) {
	for result, expected := range map[string][]string{"success": {"merged", "conflict"}, "failure": {"failed", "testing"}} {
		runWithQueue(t, func(t *testing.T, s *server) {
			s.pushBranch("a", "shared")
			s.pushBranch("b", "shared")
			first, second := s.addEntry(s.newRequest("a")), s.addEntry(s.newRequest("b"))
			require.Equal(t, []string{"testing", "queued"}, s.listStates(first, second))
			s.reportCandidates(result, first)
			require.Equal(t, expected, s.listStates(first, second))
			if result == "success" {
				require.Equal(t, []string{"shared"}, s.getEntry(second).Paths)
			}
		})
	}
}

func TestSquashKeepsItsMessageOutOfTheLogAndDeletesOnlyAnUnchangedSource(t *testing.T) {
	runWithQueue(t, func(t *testing.T, s *server) {
		s.pushBranch("a", "a")
		continued := s.pushBranch("b", "b")
		var ids []string
		for _, branch := range []string{"a", "b"} {
			request := s.newRequest(branch)
			request.Method, request.Message, request.AuthorizeDeletion = repostate.BySquash, "Private text of "+branch, func(string) error { return nil }
			ids = append(ids, s.addEntry(request))
		}
		s.Push(s.name, "b", continued, maintenancetest.NewCommit("later", continued))
		s.reportCandidates("success", ids[1], ids[0])

		landed := s.readCommit(s.readRef(mainRef))
		assert.Equal(t, "Private text of b\n", string(landed.Message))
		assert.Len(t, landed.Parents, 1)
		assert.Equal(t, []string{"a", "b", "file"}, s.listFiles(s.readRef(mainRef)))
		assert.Zero(t, s.readRef("refs/heads/a"))
		assert.NotZero(t, s.readRef("refs/heads/b"))
		for record, err := range s.Open(s.name).Log.History.ReadRecords(t.Context(), 1, s.Sync(s.name).Slot) {
			require.NoError(t, err)
			assert.NotContains(t, string(record.Encode()), "Private text")
		}
	})
}

func TestSourceThatTheBranchHasEndsWithoutACheck(t *testing.T) {
	runWithQueue(t, func(t *testing.T, s *server) {
		require.Equal(t, []string{"merged"}, s.listStates(s.addEntry(s.newRequest("main"))))
		require.Equal(t, newRootCommit().ID, s.readRef(mainRef))
	})
}

func TestDirectPushOfACheckedCommitRebuildsTheCandidates(t *testing.T) {
	runWithQueue(t, func(t *testing.T, s *server) {
		id, hotfix := s.queueBranch("a"), s.pushBranch("hotfix", "hotfix")
		require.NoError(t, s.tryReport(t.Context(), hotfix.ID.String(), "success"))
		s.Push(s.name, "main", newRootCommit(), hotfix)
		time.Sleep(settleTime)
		s.reportCandidates("success", id)
		require.Equal(t, []string{"a", "file", "hotfix"}, s.listFiles(s.readRef(mainRef)))
	})
}

func TestMergeCallIsRefusedAndItsDryRunIsNot(t *testing.T) {
	runWithQueue(t, func(t *testing.T, s *server) {
		require.NoError(t, s.tryReport(t.Context(), s.pushBranch("a", "a").ID.String(), "success"))
		request := s.newRequest("a")
		_, err := s.Node.Merger.MergeSources(t.Context(), s.Open(s.name), request)
		require.Equal(t, repostate.Protected, merge.GetRefusal(err).Code)
		request.IsDryRun = true
		results, err := s.Node.Merger.MergeSources(t.Context(), s.Open(s.name), request)
		require.NoError(t, err)
		require.Equal(t, repostate.Merged, results[0].Status)
	})
}

func TestEntryEndsWithAReason(t *testing.T) {
	const fork = "agent/fork"
	for _, test := range []struct {
		expectedReason string
		isInFork       bool
		intervene      func(s *server, id string, source maintenancetest.Commit)
	}{
		{"source a was deleted", false, func(s *server, _ string, source maintenancetest.Commit) {
			s.Push(s.name, "a", source, maintenancetest.Commit{})
		}},
		{"source a was rewritten", false, func(s *server, _ string, source maintenancetest.Commit) {
			s.Push(s.name, "a", source, maintenancetest.NewCommit("rewritten", newRootCommit()))
		}},
		{"source agent/fork:a was deleted", true, func(s *server, _ string, source maintenancetest.Commit) {
			s.Push(fork, "a", source, maintenancetest.Commit{})
		}},
		{"were revoked", false, func(s *server, _ string, _ maintenancetest.Commit) {
			require.NoError(s.t, revocation.AddEntry(s.t.Context(), s.store, revocation.NewSubjectTarget("agent-a"), revocation.Entry{RevokedAt: time.Now()}))
			time.Sleep(time.Minute)
		}},
		{"canceled by admin", false, func(s *server, idText string, _ maintenancetest.Commit) {
			id, _ := repostate.ParseQueueEntryID(idText)
			_, err := s.Node.Queues.CancelEntry(s.t.Context(), s.Open(s.name), mergequeue.Cancellation{Actor: "admin", ID: id})
			require.NoError(s.t, err)
		}},
		{"timed out", false, func(*server, string, maintenancetest.Commit) { time.Sleep(time.Hour) }},
	} {
		runWithQueue(t, func(t *testing.T, s *server) {
			sourceServer := *s
			if test.isInFork {
				s.Fork(s.name, fork)
				sourceServer.name = fork
			}
			source, request := sourceServer.pushBranch("a", "a"), sourceServer.newRequest("a")
			request.Credential = repostate.MergeCredential{ExpiresAt: time.Now().Add(24 * time.Hour).Unix()}
			request.CheckCredential = func(context.Context, string, repostate.MergeCredential) error { return nil }
			ended := s.addEntry(request)
			later, candidate := s.queueBranch("b"), s.getEntry(ended).Candidate
			test.intervene(s, ended, source)
			time.Sleep(settleTime)
			require.NoError(t, s.tryReport(t.Context(), candidate, "success"))
			time.Sleep(settleTime)
			require.Contains(t, s.getEntry(ended).Reason, test.expectedReason)
			s.reportCandidates("success", later)
			require.Equal(t, []string{"b", "file"}, s.listFiles(s.readRef(mainRef)), test.expectedReason)
		})
	}
}

func TestRemovalOfTheRuleCancelsTheEntries(t *testing.T) {
	runWithQueue(t, func(t *testing.T, s *server) {
		id := s.queueBranch("a")
		s.setRule(repostate.RefRule{Pattern: mainRef})
		time.Sleep(settleTime)
		require.Equal(t, []string{"canceled"}, s.listStates(id))
		_, err := s.tryAdd(t.Context(), s.newRequest("a"))
		require.ErrorContains(t, err, "no merge queue")
	})
}

func TestDeniedPathRefusesTheEntry(t *testing.T) {
	runWithQueue(t, func(t *testing.T, s *server) {
		s.pushBranch("a", "workflow.yml")
		s.pushBranch("b", "b")
		denied, allowed := s.newRequest("a"), s.newRequest("b")
		denied.Policy.DeniedPaths, allowed.Policy.DeniedPaths = []string{"*.yml"}, []string{"*.yml"}
		_, err := s.tryAdd(t.Context(), denied)
		require.Equal(t, repostate.Restricted, merge.GetRefusal(err).Code)

		// The change of the preceding candidate is not that of the limited entry.
		s.reportCandidates("success", s.addEntry(s.newRequest("a")), s.addEntry(allowed))
		require.Equal(t, []string{"b", "file", "workflow.yml"}, s.listFiles(s.readRef(mainRef)))
	})
}

func TestCopiesOfAKeyedRequestShareOneEntryForAnHour(t *testing.T) {
	runWithQueue(t, func(t *testing.T, s *server) {
		s.pushBranch("a", "a")
		addCopy := func() logevent.QueueEntry {
			cold := startServer(t, s.store)
			request := cold.newRequest("a")
			request.ID = 7
			entry, err := cold.tryAdd(t.Context(), request)
			assert.NoError(t, err)
			return entry
		}
		concurrent := make(chan logevent.QueueEntry)
		go func() { concurrent <- addCopy() }()
		first := addCopy()
		require.Equal(t, first.ID, (<-concurrent).ID)
		time.Sleep(settleTime)
		s.reportCandidates("failure", first.ID)

		time.Sleep(59 * time.Minute)
		require.Equal(t, s.getEntry(first.ID), addCopy())
		time.Sleep(time.Hour)
		require.NotEqual(t, first.ID, addCopy().ID)
	})
}

func TestIdleQueueCostsNoRequest(t *testing.T) {
	runWithQueue(t, func(t *testing.T, s *server) {
		id := s.queueBranch("a")
		time.Sleep(time.Minute)
		s.Recorder.Reset()
		time.Sleep(50 * time.Minute)
		require.Empty(t, s.Recorder.GetStats().Requests, "while an entry waits for CI")

		s.reportCandidates("success", id)
		time.Sleep(time.Hour)
		s.Recorder.Reset()
		time.Sleep(24 * time.Hour)
		require.Empty(t, s.Recorder.GetStats().Requests, "without entries")
	})
}
