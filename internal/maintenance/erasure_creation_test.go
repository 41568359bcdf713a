package maintenance_test

import (
	"context"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

// runDuringErasure erases the log of the purged name fork before the first upload of admin. With isReused, another repository has had the name by then.
func runDuringErasure(t *testing.T, isReused bool, test func(t *testing.T, operator *maintenancetest.Instance, admin *repoadmin.Service)) {
	synctest.Test(t, func(t *testing.T) {
		store := objstore.NewMemory()
		operator := maintenancetest.StartInstance(t, store)
		operator.Push(project, "main", noCommit, baseCommit)
		createAndPurge := func() {
			operator.Push(fork, "main", noCommit, maintenancetest.NewCommit("main"))
			operator.Submit(fork, repostate.Operation{Delete: &repostate.Delete{}})
			operator.RequireCollect(fork, maintenance.Policy{Exhaustive: true})
		}
		createAndPurge()
		eraseLog := sync.OnceValue(func() error {
			if isReused {
				createAndPurge()
			}
			return operator.EraseLog(t.Context(), fork)
		})
		creator := maintenancetest.StartInstance(t, objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if request.Kind == objstore.KindPut && strings.HasPrefix(request.Key, keys.UploadsRoot) {
				assert.NoError(t, eraseLog())
			}
			return send(ctx)
		}))
		test(t, operator, creator.Node.Admin)
	})
}

func TestCreationDuringAnErasureSucceeds(t *testing.T) {
	t.Parallel()
	runDuringErasure(t, false, func(t *testing.T, operator *maintenancetest.Instance, admin *repoadmin.Service) {
		_, err := admin.Create(t.Context(), "admin", fork, repoadmin.CreateOptions{})
		require.NoError(t, err)
		require.True(t, operator.Sync(fork).Exists())
	})
}

func TestRequestThatAnErasureRejectsDoesNotReportAnotherRepository(t *testing.T) {
	t.Parallel()
	create := func(ctx context.Context, admin *repoadmin.Service) (*repoadmin.Description, error) {
		return admin.Create(ctx, "admin", fork, repoadmin.CreateOptions{})
	}
	for description, sendRequest := range map[string]func(context.Context, *repoadmin.Service) (*repoadmin.Description, error){
		"creation after a reuse": create,
		"creation":               create,
		"fork": func(ctx context.Context, admin *repoadmin.Service) (*repoadmin.Description, error) {
			return admin.Fork(ctx, "admin", project, fork)
		},
		"rename": func(ctx context.Context, admin *repoadmin.Service) (*repoadmin.Description, error) {
			return admin.Rename(ctx, "admin", project, fork)
		},
	} {
		t.Run(description, func(t *testing.T) {
			isReused := description == "creation after a reuse"
			runDuringErasure(t, isReused, func(t *testing.T, operator *maintenancetest.Instance, admin *repoadmin.Service) {
				sender, copyCount := admin, 1
				if !isReused && description != "rename" { // The copy of a canceled rename has an unknown outcome.
					sender, copyCount = admin.WithRequest(commit.Request{ID: 7}), 2
				}
				for range copyCount {
					_, err := sendRequest(t.Context(), sender)
					var rejection *repoadmin.RejectionError
					require.ErrorAs(t, err, &rejection)
					require.Equal(t, repostate.Stale, rejection.Verdict.Code, rejection.Verdict.Message)
					require.False(t, operator.Sync(fork).Exists())
				}
				_, err := sendRequest(t.Context(), admin)
				require.NoError(t, err)
			})
		})
	}
}
