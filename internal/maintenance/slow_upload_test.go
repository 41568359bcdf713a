package maintenance_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

func TestSlowUploadCommitsWithACollectionDuringEveryAttempt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const repositoryName, maxUploadCount = "team/app", 10
		store, uploadCount := objstore.NewMemory(), 0
		other := maintenancetest.StartInstance(t, store)
		pushAndCollect := func(branch string) maintenance.Report {
			other.Push(repositoryName, branch, maintenancetest.Commit{}, maintenancetest.NewCommit(branch))
			return other.RequireCollect(repositoryName, maintenance.Policy{Retention: time.Hour})
		}
		pushAndCollect("main")
		slow := maintenancetest.StartInstance(t, objstore.Intercept(store, func(ctx context.Context, call objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if upload, _ := keys.ParseUploadKey(call.Key); upload.HasPack && call.Kind == objstore.KindPut && uploadCount < maxUploadCount {
				uploadCount++
				for index := range 3 {
					time.Sleep(time.Minute)
					pushAndCollect(fmt.Sprint("branch-", uploadCount, "-", index))
				}
			}
			return send(ctx)
		}))
		slow.Push(repositoryName, "slow", maintenancetest.Commit{}, maintenancetest.NewCommit("slow"))
		require.Equal(t, 3, uploadCount)
		time.Sleep(time.Second)
		require.Zero(t, pushAndCollect("last").Deferred)
		maintenancetest.RequireIntact(t, store, repositoryName)
	})
}
