package mergequeue_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/repository/logevent"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestRevertLandsOnlyAfterTheChecksOfItsCandidate(t *testing.T) {
	runWithQueue(t, func(t *testing.T, s *server) {
		s.reportCandidates("success", s.queueBranch("mistake"))
		landed := s.readRef(mainRef)
		earlier := s.queueBranch("earlier")
		request := s.newRequest("main")
		request.Method, request.Actor = repostate.ByRevert, "operator"
		revert := s.addEntry(request)
		s.reportCandidates("success", earlier)
		require.Equal(t, []string{"merged", "testing"}, s.listStates(earlier, revert))

		s.reportCandidates("success", revert)
		require.Equal(t, []string{"merged"}, s.listStates(revert))
		assert.Equal(t, []string{"earlier", "file"}, s.listFiles(s.readRef(mainRef)))
		assert.Contains(t, string(s.readCommit(s.readRef(mainRef)).Message), "This reverts commit "+landed.String())
		ref, _ := s.Sync(s.name).MustViewRefs().Get(mainRef)
		record, err := s.Open(s.name).Log.History.ReadRecord(t.Context(), ref.Slot)
		require.NoError(t, err)
		expected := logevent.Merge{ID: ref.ID.String(), Actor: "operator", SourceID: landed.String(), Reverted: true}
		assert.Equal(t, []logevent.Merge{expected}, logevent.ListEvents(record)[0].Merges)
	})
}

func TestRevertOfACandidateThatFailsEndsWithAConflict(t *testing.T) {
	runWithQueue(t, func(t *testing.T, s *server) {
		failing := s.queueBranch("failing")
		request := s.newRequest(s.getEntry(failing).Candidate)
		request.Method = repostate.ByRevert
		revert := s.addEntry(request)
		s.reportCandidates("failure", failing)
		assert.Equal(t, []string{"failed", "conflict"}, s.listStates(failing, revert))
		assert.Equal(t, newRootCommit().ID, s.readRef(mainRef))
	})
}
