package webhook_test

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logevent"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const storeLatency = 200 * time.Millisecond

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
	ctx, cancel := context.WithTimeout(f.t.Context(), 10*time.Second)
	f.t.Cleanup(cancel)
	go func() {
		_, _ = writer.Open(project).Log.Submit(ctx, repostate.Operation{ValidatedAt: 1, Delete: &repostate.Delete{}}, nil)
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
	for name, listKinds := range map[string]func(*fixture, *maintenancetest.Instance, *repostate.State) []string{
		"prompt delivery": func(*fixture, *maintenancetest.Instance, *repostate.State) []string { return nil },
		"sweep": func(f *fixture, server *maintenancetest.Instance, state *repostate.State) []string {
			_, _ = server.Node.Webhooks.CatchUp(f.t.Context(), server.Open(project), state.Slot)
			return nil
		},
		"feed": func(f *fixture, server *maintenancetest.Instance, state *repostate.State) (kinds []string) {
			page, _ := logevent.ReadPage(f.t.Context(), server.Open(project).Log, logevent.GetEndOfSlot(1), state, 10)
			for _, event := range page.Events {
				kinds = append(kinds, event.Kind)
			}
			return kinds
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				writer, reader := f.startInstancesOnMinIO()
				f.overwriteSecondSlot(writer, reader)
				state := reader.Sync(project)
				require.Equal(t, repostate.Deleted, state.Status)
				kinds := listKinds(f, reader, state)
				time.Sleep(20 * time.Second)
				f.runSweeps(f.startServer(), 1)
				for _, received := range f.deliveries {
					for _, event := range received.Events {
						kinds = append(kinds, event.Kind)
					}
				}
				assert.NotContains(t, kinds, "delete")
				assert.Contains(t, f.listDeliveredSlots(), uint64(2))
			})
		})
	}
}

func TestReadOfRefsShowsNoSlotThatIsThenOverwritten(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, store: objstore.NewMemory(), messageIDs: map[uint64]string{}}
		f.setStatus(http.StatusNoContent)
		writer, reader := f.startInstancesOnMinIO()
		f.overwriteSecondSlot(writer, reader)
		if reader.Sync(project).Status == repostate.Deleted {
			violation = errors.New("a read shows a change that is never applied")
		}
		time.Sleep(20 * time.Second)
	})
	knownbug.ExpectFailure(t, violation, "never applied")
}
