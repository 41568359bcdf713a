package layouts

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
)

// Routing runs cover the backlog at the start of every few random steps. In every second case, most of it is then sealed.
func TestRandomLayoutsWithRoutingRunsMatchGit(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+(*seedCount+1)/2; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			s := startSchedule(t, seed)
			s.hasBacklogs = true
			s.history.addCommits("main", "", pickElement(s.random, 5, 40, 150))
			s.pushRefs()
			runCount, cohortCount := 0, 0
			for index := range *stepCount / 3 {
				if index%stepsPerBacklog == 0 {
					s.promoteBesideBacklog()
					s.promoteBesideBacklog()
					if runCount += s.coverBacklog(); index/stepsPerBacklog%2 == int(seed%2) {
						cohortCount += s.sealBacklog()
					}
				}
				s.runRandomStep()
			}
			require.Positive(t, runCount)
			require.Positive(t, cohortCount)
			s.finishSchedule()
		})
	}
}

// sealBacklog returns the number of cohorts.
func (s *schedule) sealBacklog() int {
	job := s.newNode(s.store, false)
	defer job.Close()
	job.Maintainer.Cohorts = maintenancetest.SmallCohorts
	require.NoError(s.t, job.Maintainer.UpdateRoutingIndex(s.t.Context(), s.name))
	return len(s.readState().ListCollapsedCohorts())
}

// coverBacklog returns the number of runs.
func (s *schedule) coverBacklog() int {
	job := s.newNode(s.store, false)
	defer job.Close()
	require.NoError(s.t, job.Maintainer.UpdateRoutingIndex(s.t.Context(), s.name))
	return len(s.readState().RoutingRuns)
}
