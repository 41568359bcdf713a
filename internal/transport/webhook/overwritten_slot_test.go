package webhook_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logevent"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/advertise"
	"github.com/veltrane/packlog/internal/service/repoadmin"
	"github.com/veltrane/packlog/internal/transport/api"
	"github.com/veltrane/packlog/internal/transport/auth"
)

const storeLatency, overwrittenRef = 200 * time.Millisecond, "refs/heads/overwritten"

// startInstancesOnMinIO returns two instances whose store answers after storeLatency.
func (f *fixture) startInstancesOnMinIO() (writer, reader *maintenancetest.Instance) {
	f.startServer()
	store := objstore.Intercept(objstore.WithProfile(f.store, objstore.MinIOProfile), func(ctx context.Context, _ objstore.Request, send objstore.Sender) (objstore.Response, error) {
		defer ctxtime.Sleep(ctx, storeLatency)
		return send(ctx)
	})
	return f.startServerOn(store), f.startServerOn(store)
}

// startReaderWithSlowSlots returns an instance on MinIO for which only the GET of a slot takes storeLatency.
func (f *fixture) startReaderWithSlowSlots() *maintenancetest.Instance {
	return f.startServerOn(objstore.Intercept(objstore.WithProfile(f.store, objstore.MinIOProfile), func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		if request.Kind == objstore.KindGet && strings.HasPrefix(request.Key, keys.GetSlotsPrefix(project)) {
			defer ctxtime.Sleep(ctx, storeLatency)
		}
		return send(ctx)
	}))
}

// overwriteSecondSlot lets a push of writer win slot 2, which another push overwrites before the read-back. It returns after the first write.
func (f *fixture) overwriteSecondSlot(writer, reader *maintenancetest.Instance) {
	id := maintenancetest.NewCommit("branch1").ID
	f.overwriteOperation(writer, reader, repostate.Operation{ValidatedAt: 1, Push: &repostate.Push{Updates: []repostate.RefUpdate{{Name: overwrittenRef, New: id}, {Name: overwrittenRef + "2", New: id}}}})
}

// overwriteOperation is overwriteSecondSlot for any operation of writer.
func (f *fixture) overwriteOperation(writer, reader *maintenancetest.Instance, operation repostate.Operation) {
	key := keys.GetSlotKey(project, 2)
	f.pushBranches(f.startCommand(), 1)
	time.Sleep(time.Second)
	reader.Sync(project)
	earlierKeys, competitor, competingWrites := maintenancetest.ListKeys(f.t, f.store, ""), f.startCommand(), map[string][]byte{}
	f.pushBranches(competitor, 1)
	competitor.Stop()
	for _, written := range maintenancetest.ListKeys(f.t, f.store, "") {
		if !slices.Contains(earlierKeys, written) || written == keys.GetLatestKey(project) {
			competingWrites[written], _ = f.store.Get(f.t.Context(), written, objstore.Range{})
			require.NoError(f.t, f.store.Delete(f.t.Context(), written))
		}
	}
	ctx, cancel := context.WithTimeout(f.t.Context(), 10*time.Second)
	f.t.Cleanup(cancel)
	go func() { _, _ = writer.Open(project).Log.Submit(ctx, operation, nil) }()
	for !slices.Contains(maintenancetest.ListKeys(f.t, f.store, keys.GetSlotsPrefix(project)), key) {
		time.Sleep(time.Millisecond)
		require.NoError(f.t, ctx.Err())
	}
	time.AfterFunc(3*storeLatency, func() {
		for written, data := range competingWrites {
			assert.NoError(f.t, f.store.Put(f.t.Context(), written, objstore.NewBody(data)))
		}
	})
}

func TestOverwrittenSlotReachesNoConsumer(t *testing.T) {
	for name, listRefs := range map[string]func(*fixture, *maintenancetest.Instance, *repostate.State) []string{
		"prompt delivery": func(*fixture, *maintenancetest.Instance, *repostate.State) []string { return nil },
		"sweep": func(f *fixture, server *maintenancetest.Instance, state *repostate.State) []string {
			_, _ = server.Node.Webhooks.CatchUp(f.t.Context(), server.Open(project), state.Slot)
			return nil
		},
		"feed": func(f *fixture, server *maintenancetest.Instance, state *repostate.State) (refs []string) {
			page, _ := logevent.ReadPage(f.t.Context(), server.Open(project).Log, logevent.GetEndOfSlot(1), state, 10)
			for _, event := range page.Events {
				refs = append(refs, event.Updates[0].Ref)
			}
			return refs
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				writer, reader := f.startInstancesOnMinIO()
				f.overwriteSecondSlot(writer, reader)
				state := reader.Sync(project)
				require.Equal(t, 3, state.Refs.Len())
				refs := listRefs(f, reader, state)
				time.Sleep(20 * time.Second)
				f.runSweeps(f.startServer(), 1)
				assert.NotContains(t, refs, overwrittenRef)
				assert.Contains(t, f.listDeliveredSlots(), uint64(2)) // The receiver fails the test if a message names overwrittenRef.
			})
		})
	}
}

func sendGet(ctx context.Context, server *maintenancetest.Instance, path string) *httptest.ResponseRecorder {
	response := httptest.NewRecorder()
	api.NewHandler(api.Options{Authenticator: auth.NewAuthenticator(nil, auth.ScopeRead), Repositories: server.Node.Repositories, Admin: server.Node.Admin}).
		ServeHTTP(response, httptest.NewRequestWithContext(ctx, http.MethodGet, api.BasePath+path, nil))
	return response
}

func TestReadOfRefsShowsNoSlotThatIsThenOverwritten(t *testing.T) {
	for name, readRefs := range map[string]func(context.Context, *maintenancetest.Instance) string{
		"advertisement": func(ctx context.Context, server *maintenancetest.Instance) string {
			var output strings.Builder
			if response, err := server.Node.ReceivePack.Advertise(ctx, server.Open(project), advertise.Client{}, nil); err == nil {
				_, _ = response.WriteTo(&output)
			}
			return output.String()
		},
		"API": func(ctx context.Context, server *maintenancetest.Instance) string {
			return sendGet(ctx, server, "/repositories/"+project+"/refs").Body.String()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				writer, reader := f.startInstancesOnMinIO()
				f.overwriteSecondSlot(writer, reader)
				assert.NotContains(t, readRefs(t.Context(), reader), overwrittenRef)
				time.Sleep(20 * time.Second)
				assert.Contains(t, readRefs(t.Context(), reader), "refs/heads/branch2")
			})
		})
	}
}

func TestDescriptionShowsNoSlotThatIsThenOverwritten(t *testing.T) {
	for name, describe := range map[string]func(context.Context, *repoadmin.Service) (*repoadmin.Description, error){
		"repository": func(ctx context.Context, admin *repoadmin.Service) (*repoadmin.Description, error) {
			return admin.Describe(ctx, project)
		},
		"list": func(ctx context.Context, admin *repoadmin.Service) (*repoadmin.Description, error) {
			page, err := admin.List(ctx, repoadmin.ListQuery{Prefixes: []string{""}, Limit: 10})
			if err != nil {
				return nil, err
			}
			return page.Repositories[0], nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				writer, _ := f.startInstancesOnMinIO()
				reader := f.startReaderWithSlowSlots()
				f.overwriteSecondSlot(writer, reader)
				if description, err := describe(t.Context(), reader.Node.Admin); err == nil {
					assert.NotEqual(t, 3, description.RefCount)
				}
				time.Sleep(20 * time.Second)
				description, err := describe(t.Context(), f.startServer().Node.Admin)
				require.NoError(t, err)
				assert.Equal(t, 2, description.RefCount)
			})
		})
	}
}

func TestReadShowsNoDeletionThatIsThenOverwritten(t *testing.T) {
	for name, path := range map[string]string{"repository": "/repositories/" + project, "refs": "/repositories/" + project + "/refs"} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				writer, reader := f.startInstancesOnMinIO()
				f.overwriteOperation(writer, reader, repostate.Operation{ValidatedAt: 1, Delete: &repostate.Delete{}})
				assert.NotEqual(t, http.StatusNotFound, sendGet(t.Context(), reader, path).Code)
				time.Sleep(20 * time.Second)
				assert.Equal(t, http.StatusOK, sendGet(t.Context(), f.startServer(), path).Code)
			})
		})
	}
}

// The receiver fails the test if a message names overwrittenRef.
func TestSweepPostsNoSlotBeforeItsReadBack(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		writer, _ := f.startInstancesOnMinIO()
		reader := f.startReaderWithSlowSlots()
		f.overwriteSecondSlot(writer, reader)
		isComplete, _ := reader.Node.Webhooks.CatchUp(t.Context(), reader.Open(project), 2)
		assert.False(t, isComplete)
		assert.NotContains(t, f.listDeliveredSlots(), uint64(2))
		time.Sleep(20 * time.Second)
		f.runSweeps(f.startServer(), 1)
		assert.Contains(t, f.listDeliveredSlots(), uint64(2))
	})
}
