package maintenance_test

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

func TestPausedPurgeDoesNotApplyToALaterRepository(t *testing.T) {
	laterCommit := maintenancetest.NewCommit("later")
	for _, isDeleted := range []bool{false, true} {
		for packRequestCount, isReached := 0, true; isReached; packRequestCount++ {
			runOnCluster(t, func(t *testing.T, c *cluster) {
				discardCommit := func(commit maintenancetest.Commit) {
					c.Push(project, "topic", noCommit, commit)
					c.Push(project, "topic", commit, noCommit)
					if isDeleted {
						deleteRepository(c, project)
					}
				}
				discardCommit(topicCommit)
				purger, remainingCount := c.startInstance(), packRequestCount
				pause := purger.PauseBefore(func(request objstore.Request) bool {
					if strings.HasSuffix(request.Key, ".pack") {
						remainingCount--
					}
					return remainingCount < 0
				})
				var purgeErr error
				purge := startTask(t, func(ctx context.Context) { _, purgeErr = purger.Purge(ctx, project, nil, maintenance.Observer{}) })
				select {
				case <-pause.Reached:
				case <-purge.done:
					isReached = false
					require.NotZero(t, packRequestCount)
					require.NoError(t, purgeErr)
					return
				}
				if !isDeleted {
					deleteRepository(c, project)
				}
				discardCommit(laterCommit)
				pause.Resume()
				<-purge.done

				assert.ErrorContains(t, purgeErr, "the purge is incomplete")
				if isDeleted {
					_, err := c.Node.Admin.Restore(t.Context(), "tester", project, repoadmin.RestoreOptions{})
					require.NoError(t, err)
				}
				assert.True(t, c.HasObject(project, laterCommit.ID))
			})
		}
	}
}
