package maintenance_test

import (
	"context"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

func TestCreationDuringAnErasureSucceeds(t *testing.T) {
	const name = "acme/app"
	var violation error
	synctest.Test(t, func(t *testing.T) {
		store := objstore.NewMemory()
		operator := maintenancetest.StartInstance(t, store)
		operator.Push(name, "main", maintenancetest.Commit{}, maintenancetest.NewCommit("main"))
		operator.Submit(name, repostate.Operation{Delete: &repostate.Delete{}})
		operator.RequireCollect(name, maintenance.Policy{Exhaustive: true})
		eraseLog := sync.OnceValue(func() error { return operator.EraseLog(t.Context(), name) })
		creator := maintenancetest.StartInstance(t, objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if request.Kind == objstore.KindPut && strings.HasPrefix(request.Key, keys.UploadsRoot) {
				assert.NoError(t, eraseLog())
			}
			return send(ctx)
		}))
		_, violation = creator.Node.Admin.Create(t.Context(), "admin", name, repoadmin.CreateOptions{})
		require.Equal(t, violation == nil, operator.Sync(name).Exists())
	})
	knownbug.ExpectFailure(t, violation, "took the name")
}
