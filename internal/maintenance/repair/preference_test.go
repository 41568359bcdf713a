package repair_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// Each agent pushes its commit to its own branch, and then to main. Only the push of the winner to main is accepted.
func TestPreferenceSelectsAmongPushesOfOneCommit(t *testing.T) {
	for _, hasWinnerBranch := range []bool{false, true} {
		runOnFixture(t, fmt.Sprint(hasWinnerBranch), func(t *testing.T, f *fixture) {
			f.pushCommits(1)
			loser, winner := maintenancetest.NewCommit("loser", f.commits[1]), maintenancetest.NewCommit("winner", f.commits[1])
			f.Push(project, "loser", maintenancetest.Commit{}, loser)
			preferences := []string{loser.ID.String(), winner.ID.String()}
			if hasWinnerBranch {
				f.Push(project, "winner", maintenancetest.Commit{}, winner)
				preferences = append(preferences, "refs/heads/main="+winner.ID.String()[:7])
			}
			crashing := maintenancetest.StartInstance(t, f.store)
			crashing.PauseBefore(func(request objstore.Request) bool { return request.Kind == objstore.KindCreate })
			go crashing.TryPush(t.Context(), project, "main", f.commits[1], loser) //nolint:errcheck // It never ends.
			time.Sleep(10 * time.Minute)
			crashing.Stop()
			lastSlot := f.Push(project, "main", f.commits[1], winner).Slot
			f.Stop()
			for slot := uint64(2); slot <= lastSlot; slot++ {
				require.NoError(t, f.store.Put(t.Context(), keys.GetSlotKey(project, slot), objstore.NewBody(nil)))
			}

			plan, err := f.planRepair(preferences...)

			require.NoError(t, err)
			assert.False(t, plan.IsAmbiguous())
			require.NoError(t, plan.Execute(t.Context()))
			assert.Equal(t, winner.ID, maintenancetest.StartInstance(t, f.store).Sync(project).GetHeadID())
		})
	}
}

func TestPreferenceThatMatchesNoPushIsRefused(t *testing.T) {
	runOnGeneratedLog(t, func(t *testing.T, g *generatedLog) {
		earlier := g.uploadCommit("main")
		g.writeSlot(earlier)
		winner := g.uploadCommit("main")
		g.writeSlot(winner, g.uploadCommit("main"))
		g.commitToBranches("other")
		g.loseSlotRange(2, 2)
		for _, preference := range []string{"1234567", "refs/heads/other=" + getNewID(winner).String()} {
			_, err := g.planRepair(preference)
			require.ErrorContains(t, err, "matches --prefer "+preference)
		}
		g.requireOriginalContent(getNewID(earlier).String(), getNewID(winner).String())
	})
}
