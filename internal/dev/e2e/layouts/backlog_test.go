package layouts

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	backlogSegmentObjectCount = 200
	stepsPerBacklog           = 6
)

// The repository has a backlog and promoted segments at the start of every few random steps.
func TestRandomLayoutsWithPromotionsMatchGit(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			s := startSchedule(t, seed)
			s.hasBacklogs = true
			s.history.addCommits("main", "", pickElement(s.random, 5, 40, 150))
			s.pushRefs()
			promotionCount := 0
			for index := range *stepCount / 2 {
				if index%stepsPerBacklog == 0 && s.promoteBesideBacklog() {
					promotionCount++
				}
				s.runRandomStep()
			}
			require.Positive(t, promotionCount)
			s.finishSchedule()
		})
	}
}

// promoteBesideBacklog pushes branches faster than they are repacked, and merges some. It leaves the last merge unpromoted.
// A paused pruning prevents the promotion.
func (s *schedule) promoteBesideBacklog() (isPromoted bool) {
	s.segmentObjectCount = backlogSegmentObjectCount
	s.stopBackgroundJobs()
	s.disableCompaction()
	job := s.newNode(s.store, false)
	defer job.Close()
	for index := range 8 {
		s.history.addCommits(fmt.Sprint("topic", index%4), s.history.getDefaultBranch(), 12)
		s.pushRefs()
		if index%2 == 1 {
			require.NoError(s.t, job.Maintainer.Compact(s.t.Context(), s.name))
			s.mergeBranch()
		}
	}
	return !s.readState().GetPromotedCommit().IsZero()
}
