package mergequeue_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/buildqueue"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestPartialPruningKeepsTheSourceAndCandidateOfAnEntryForTheRetentionPeriodAfterItsEnd(t *testing.T) {
	runWithQueue(t, func(t *testing.T, s *server) {
		const retention, segmentObjectCount = time.Minute, 12
		source := s.pushBranch("a", "a")
		request := s.newRequest(source.ID.String())
		request.Method = repostate.BySquash
		id := s.addEntry(request)
		candidate, err := object.SHA1.ParseID(s.getEntry(id).Candidate)
		require.NoError(t, err)
		s.Push(s.name, "a", source, maintenancetest.Commit{})
		sweeper := maintenance.New(maintenance.Options{Store: s.Recorder, OpenRepository: s.Open, ThreadCount: 1, MemoryLimit: buildqueue.GetMemoryLimit(segmentObjectCount)})
		defer sweeper.Close()

		for _, phase := range []string{"queued", "retained", "expired"} {
			time.Sleep(3 * retention)
			if phase == "retained" {
				s.reportCandidates("failure", id)
			}
			for index := range segmentObjectCount / 2 {
				s.Push(s.name, fmt.Sprint(phase, index), maintenancetest.Commit{}, maintenancetest.NewCommit(fmt.Sprint(phase, index)))
			}
			startSlot := s.Sync(s.name).Slot
			_, err := sweeper.Collect(t.Context(), s.name, maintenance.Policy{Grace: maintenance.DefaultGrace, Retention: retention}, maintenance.Observer{})

			require.NoError(t, err)
			require.Greater(t, s.Sync(s.name).LastDiscardSlot, startSlot, "only a partial condemn counts as a discard")
			isKept := phase != "expired"
			require.Equal(t, []bool{isKept, isKept}, []bool{s.HasObject(s.name, source.ID), s.HasObject(s.name, candidate)}, phase)
			maintenancetest.RequireIntact(t, s.store, s.name)
		}
	})
}
