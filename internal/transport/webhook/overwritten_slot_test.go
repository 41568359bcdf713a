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

// overwriteSecondSlot lets a push of writer win slot 2, which another push overwrites before the read-back. It returns after the first write.
func (f *fixture) overwriteSecondSlot(writer, reader *maintenancetest.Instance) {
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
	id := maintenancetest.NewCommit("branch1").ID
	ctx, cancel := context.WithTimeout(f.t.Context(), 10*time.Second)
	f.t.Cleanup(cancel)
	go func() {
		_, _ = writer.Open(project).Log.Submit(ctx, repostate.Operation{ValidatedAt: 1, Push: &repostate.Push{Updates: []repostate.RefUpdate{{Name: overwrittenRef, New: id}, {Name: overwrittenRef + "2", New: id}}}}, nil)
	}()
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
			response := httptest.NewRecorder()
			api.NewHandler(api.Options{Authenticator: auth.NewAuthenticator(nil, auth.ScopeRead), Repositories: server.Node.Repositories}).
				ServeHTTP(response, httptest.NewRequestWithContext(ctx, http.MethodGet, api.BasePath+"/repositories/"+project+"/refs", nil))
			return response.Body.String()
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
