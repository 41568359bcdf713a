package webhook_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/recovery"
	"github.com/veltrane/packlog/internal/maintenance/repair"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/transport/webhook"
)

const (
	project, sweepInterval = "acme/app", 15 * time.Minute
	oldSecret, newSecret   = "whsec_AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA", "whsec_BBBBBBBBBBBBBBBBBBBBBBBBBBBBBBBB"
	// statusNever makes the receiver hang.
	statusNever = 0
)

var defaultPolicy = maintenance.Policy{Grace: maintenance.DefaultGrace, Retention: maintenance.DefaultRetention}

type delivery struct {
	Slot      uint64
	Events    []struct{ Kind string }
	Truncated bool
}

// fixture is a bucket and a receiver, in virtual time.
type fixture struct {
	t     *testing.T
	store objstore.Store

	mutex      sync.Mutex
	getStatus  func(slot uint64) int
	deliveries []delivery
	messageIDs map[uint64]string
	pushCount  int
}

func runWithFixture(t *testing.T, test func(*testing.T, *fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, store: objstore.NewMemory(), messageIDs: map[uint64]string{}}
		f.setStatus(http.StatusNoContent)
		test(t, f)
	})
}

func (f *fixture) setStatus(status int) { f.setResponder(func(uint64) int { return status }) }

func (f *fixture) setResponder(getStatus func(slot uint64) int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.getStatus = getStatus
}

func (f *fixture) RoundTrip(request *http.Request) (*http.Response, error) {
	body, _ := io.ReadAll(request.Body)
	for _, secret := range []string{oldSecret, newSecret} {
		verifier, _ := standardwebhooks.NewWebhook(secret)
		assert.NoError(f.t, verifier.Verify(body, request.Header))
	}
	assert.NotContains(f.t, string(body), overwrittenRef)
	var received delivery
	assert.NoError(f.t, json.Unmarshal(body, &received))
	status := f.recordAttempt(received, request.Header.Get("Webhook-Id"))
	if status == statusNever {
		<-request.Context().Done()
		return nil, request.Context().Err()
	}
	return &http.Response{StatusCode: status, Header: http.Header{"Location": {"/elsewhere"}}, Body: http.NoBody}, nil
}

func (f *fixture) recordAttempt(received delivery, id string) (status int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for slot, knownID := range f.messageIDs {
		assert.Equal(f.t, slot == received.Slot, knownID == id, "the IDs of slots %d and %d", slot, received.Slot)
	}
	if f.messageIDs[received.Slot], status = id, f.getStatus(received.Slot); status == http.StatusNoContent {
		f.deliveries = append(f.deliveries, received)
	}
	return status
}

func (f *fixture) listDeliveredSlots() (slots []uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, received := range f.deliveries {
		slots = append(slots, received.Slot)
	}
	slices.Sort(slots)
	return slots
}

func (f *fixture) startServerOn(store objstore.Store) *maintenancetest.Instance {
	endpoint, err := webhook.NewEndpoint("https://receiver.invalid/hook", oldSecret+"\r\n"+newSecret+"\r\n")
	require.NoError(f.t, err)
	endpoint.SetTransport(f)
	return maintenancetest.StartInstanceWithOptions(f.t, store, node.Options{Webhooks: &webhook.Options{Endpoint: endpoint}})
}

func (f *fixture) startServer() *maintenancetest.Instance {
	server := f.startServerOn(f.store)
	require.NoError(f.t, server.Node.Webhooks.Subscribe(f.t.Context()))
	return server
}

// startCommand returns a process without an endpoint. Its slots look like those of a server that died at once.
func (f *fixture) startCommand() *maintenancetest.Instance {
	return maintenancetest.StartInstanceWithOptions(f.t, f.store, node.Options{Webhooks: &webhook.Options{}})
}

func (f *fixture) pushBranches(instance *maintenancetest.Instance, count int) (slots []uint64) {
	for range count {
		f.pushCount++
		branch := fmt.Sprint("branch", f.pushCount)
		instance.Push(project, branch, maintenancetest.Commit{}, maintenancetest.NewCommit(branch))
		slots = append(slots, instance.Sync(project).Slot)
	}
	return slots
}

func (f *fixture) runSweeps(server *maintenancetest.Instance, count int) {
	for range count {
		time.Sleep(sweepInterval)
		require.NoError(f.t, server.Sweep(f.t.Context(), defaultPolicy, sweepInterval))
	}
}

func (f *fixture) requireIdle(server *maintenancetest.Instance) {
	f.runSweeps(server, 24)
	require.Empty(f.t, maintenancetest.ListKeys(f.t, f.store, keys.DueRoot))
	require.Empty(f.t, maintenancetest.ListKeys(f.t, f.store, keys.UploadsRoot))
	require.LessOrEqual(f.t, len(maintenancetest.ListKeys(f.t, f.store, keys.WebhooksRoot)), 2)
}

func TestWriterDeliversPromptlyAndSweepsRepeatNothing(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.pushBranches(f.startCommand(), 50) // These precede the subscription.
		time.Sleep(time.Minute)
		slots := slices.Concat(f.pushBranches(f.startServer(), 10), f.pushBranches(f.startServer(), 10))
		require.Equal(t, slots, f.listDeliveredSlots())
		f.requireIdle(f.startServer())
		require.Equal(t, slots, f.listDeliveredSlots())
	})
}

func TestNextSweepDeliversForADeadWriter(t *testing.T) {
	for _, downtime := range []time.Duration{0, 40 * time.Minute, 3 * time.Hour} {
		t.Run(downtime.String(), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				server := f.startServer()
				f.runSweeps(server, 3)
				slots := slices.Concat(f.pushBranches(f.startCommand(), 9), f.pushBranches(server, 2), f.pushBranches(f.startCommand(), 41))
				time.Sleep(downtime)
				f.runSweeps(f.startServer(), 1)
				require.Equal(t, slots, f.listDeliveredSlots())
			})
		})
	}
}

func TestDeliveryFollowsADayOfOutageAndAnyCollection(t *testing.T) {
	for _, status := range []int{statusNever, http.StatusInternalServerError, http.StatusFound, http.StatusNotFound} {
		t.Run(fmt.Sprint(status), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.setStatus(status)
				server, startedAt := f.startServer(), time.Now()
				slots := f.pushBranches(server, 20)
				require.Less(t, time.Since(startedAt), 20*8*maintenancetest.StoreLatency, "the receiver delayed a push")
				f.startCommand().RequireCollect(project, maintenance.Policy{})
				f.runSweeps(server, 96)
				require.LessOrEqual(t, len(maintenancetest.ListKeys(t, f.store, keys.DueRoot)), 2)
				f.startCommand().RequireCollect(project, maintenance.Policy{})

				f.setStatus(http.StatusNoContent)
				f.runSweeps(server, 1)
				require.Equal(t, slots, f.listDeliveredSlots())
				f.requireIdle(server)
			})
		})
	}
}

func TestWriterRetriesAShortOutage(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.setStatus(http.StatusServiceUnavailable)
		slots := f.pushBranches(f.startServer(), 1)
		time.Sleep(3 * time.Second)
		f.setStatus(http.StatusNoContent)
		time.Sleep(5 * time.Second)
		require.Equal(t, slots, f.listDeliveredSlots())
	})
}

func TestRefusedMessageBlocksNoOtherUntilTheSubscriptionEnds(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		server := f.startServer()
		slots := f.pushBranches(f.startCommand(), 30)
		f.setResponder(func(slot uint64) int {
			return map[bool]int{true: http.StatusBadRequest, false: http.StatusNoContent}[slot == slots[29]]
		})
		f.runSweeps(server, 24)
		require.Equal(t, slots[:29], f.listDeliveredSlots())
		require.NotEmpty(t, maintenancetest.ListKeys(t, f.store, keys.DueRoot))
		require.NoError(t, webhook.Unsubscribe(t.Context(), f.store))
		f.requireIdle(f.startCommand())
	})
}

func TestCollectorThatDiesAtAnyRequestLosesNoEvent(t *testing.T) {
	for requestCount := range int64(70) {
		t.Run(fmt.Sprint(requestCount), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				server := f.startServer()
				slots := slices.Concat(f.pushBranches(server, 1), f.pushBranches(f.startCommand(), 2), f.pushBranches(server, 1))
				time.Sleep(2 * time.Hour)
				ctx, kill := context.WithCancel(t.Context())
				defer kill()
				var sentCount atomic.Int64
				dying := objstore.Intercept(f.store, func(ctx context.Context, _ objstore.Request, send objstore.Sender) (objstore.Response, error) {
					if sentCount.Add(1) > requestCount {
						kill()
						return objstore.Response{}, errors.New("killed")
					}
					return send(ctx)
				})
				_ = f.startServerOn(dying).Sweep(ctx, defaultPolicy, sweepInterval)
				f.runSweeps(server, 2)
				require.Equal(t, slots, slices.Compact(f.listDeliveredSlots()))
			})
		})
	}
}

func TestOversizedSlotIsAnnouncedWithoutItsEvents(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		server, commit := f.startServer(), maintenancetest.NewCommit("main")
		server.Push(project, "main", maintenancetest.Commit{}, commit)
		for _, refCount := range []int{7000, 9000} {
			push := new(repostate.Push)
			for index := range refCount {
				push.Updates = append(push.Updates, repostate.RefUpdate{Name: fmt.Sprintf("refs/tags/%d-%04d", refCount, index), New: commit.ID})
			}
			server.Submit(project, repostate.Operation{Push: push, ValidatedAt: server.Sync(project).Slot})
		}
		synctest.Wait()
		require.Len(t, f.deliveries[1].Events, 1)
		require.Equal(t, delivery{Slot: 3, Events: []struct{ Kind string }{}, Truncated: true}, f.deliveries[2])
	})
}

func TestReceiptOfASlotThatAReplicaLostCoversNoNewSlot(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.startServer()
		f.pushBranches(f.startCommand(), 1)
		require.NoError(t, f.store.Put(t.Context(), keys.FleetReceipts.GetKey(project, 1, 5), objstore.NewBody(nil)))
		maintenancetest.RequireRecover(t, f.store, recovery.Options{DiscardsMissingLogs: true})
		f.pushBranches(f.startCommand(), 1)
		f.runSweeps(f.startServer(), 1)
		require.Equal(t, []uint64{1, 2}, f.listDeliveredSlots())
	})
}

func TestRepairOfAnIdleRepositoryIsDelivered(t *testing.T) {
	for _, hasReceiptOfLostSlot := range []bool{false, true} {
		t.Run(fmt.Sprint(hasReceiptOfLostSlot), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				server := f.startServer()
				f.pushBranches(server, 3)
				f.requireIdle(server)
				head := server.Sync(project).Slot
				if hasReceiptOfLostSlot {
					require.NoError(t, f.store.Put(t.Context(), keys.FleetReceipts.GetKey(project, head+1, head+1), objstore.NewBody(nil)))
				}
				require.NoError(t, f.store.Put(t.Context(), keys.GetSlotKey(project, 2), objstore.NewBody([]byte("damaged"))))
				logs := repolog.NewClient(f.store, repolog.Options{})
				defer logs.Close()
				_, err := repair.NewPlan(t.Context(), f.store, logs, project, nil)
				var lost *repair.LostHistoryError
				require.ErrorAs(t, err, &lost)
				require.NoError(t, lost.Plan.Execute(t.Context()))

				f.runSweeps(server, 1)
				require.Equal(t, []uint64{1, 2, 3, lost.Plan.ResetSlot}, f.listDeliveredSlots())
				require.Equal(t, "reset", f.deliveries[3].Events[0].Kind)
				f.requireIdle(server)
			})
		})
	}
}

func TestReceiverThatNeverAnswersDelaysNoPush(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		server, durations := f.startServer(), map[int]time.Duration{}
		slots := f.pushBranches(server, 1)
		for _, status := range []int{http.StatusNoContent, statusNever} {
			f.setStatus(status)
			startedAt := time.Now()
			slots = append(slots, f.pushBranches(server, 20)...)
			durations[status] = time.Since(startedAt)
		}
		require.Equal(t, durations[http.StatusNoContent], durations[statusNever], "virtual time")
		f.setStatus(http.StatusNoContent)
		time.Sleep(time.Minute)
		require.Equal(t, slots, f.listDeliveredSlots())
	})
}
