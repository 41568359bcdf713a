package maintenance_test

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

func TestPanicFailsOneBackgroundMerge(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		maintainer := maintenance.New(maintenance.Options{
			Logger: slog.New(slog.DiscardHandler), OpenRepository: func(reponame.Name) *repository.Repository { panic("injected") },
		})
		defer maintainer.Close()
		for index := range 8 {
			branch := fmt.Sprint("branch-", index)
			result, err := c.TryPush(t.Context(), project, branch, noCommit, maintenancetest.NewCommit(branch, baseCommit))
			require.NoError(t, err)
			maintainer.ObserveResult(project, result)
		}
		time.Sleep(time.Minute)

		require.Positive(t, maintainer.GetStats().FailureCount)
		require.Zero(t, maintainer.GetStats().PendingPackCount)
	})
}
