package maintenance_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/logwriter"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestSweepsFindAPausedOperationOfTheGroupStrategy(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		validatedAt := c.Push(project, "topic", noCommit, topicCommit).Slot
		c.runSweeps(4 * time.Hour)
		author := c.startInstance()
		pause := author.PauseBefore(func(request objstore.Request) bool { return request.Kind == objstore.KindCreate })
		logs := repolog.NewClient(author.Recorder, repolog.Options{Strategy: logwriter.Group})
		defer logs.Close()
		var submitErr error
		deletion := startTask(t, func(ctx context.Context) {
			_, submitErr = logs.Open(project).Submit(ctx, repostate.Operation{ValidatedAt: validatedAt, Delete: &repostate.Delete{}}, nil)
		})
		<-pause.Reached
		c.runSweeps(4 * time.Hour)
		pause.Resume()
		<-deletion.done
		require.NoError(t, submitErr)
		require.False(t, c.Sync(project).Exists())
		c.runSweeps(maintenance.DefaultRetention * 3 / 2)
		require.Empty(t, c.listPacksWithSecret())
	})
}
