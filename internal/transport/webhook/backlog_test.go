package webhook_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/transport/webhook"
)

// failSlotsFrom makes the receiver answer firstSlot and all later ones with status.
func (f *fixture) failSlotsFrom(firstSlot uint64, status int) {
	f.setResponder(func(slot uint64) int {
		if slot >= firstSlot {
			return status
		}
		return http.StatusNoContent
	})
}

func TestFailingMessagesBlockNoEarlierOne(t *testing.T) {
	for _, test := range []struct{ status, earlierCount, failingCount int }{
		{statusNever, 60, 1}, {statusNever, 60, 12}, {http.StatusServiceUnavailable, 60, 12},
		{http.StatusBadRequest, 1, 200}, {http.StatusInternalServerError, 1, 200},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				server := f.startServer()
				slots := f.pushBranches(f.startCommand(), test.earlierCount+test.failingCount)
				f.failSlotsFrom(slots[test.earlierCount], test.status)
				f.runSweeps(server, 1)
				require.Equal(t, slots[:test.earlierCount], f.listDeliveredSlots())
			})
		})
	}
}

func TestMessageThatTimesOutBlocksNoOtherRepository(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		server, command := f.startServer(), f.startCommand()
		f.pushBranches(command, 2)
		f.failSlotsFrom(2, statusNever)
		for range 2 {
			isComplete, err := server.Node.Webhooks.CatchUp(t.Context(), server.Open(project), 2)
			require.NoError(t, err)
			require.False(t, isComplete)
		}
		command.Push("acme/other", "main", maintenancetest.Commit{}, maintenancetest.NewCommit("other"))
		clear(f.messageIDs)
		isComplete, err := server.Node.Webhooks.CatchUp(t.Context(), server.Open("acme/other"), 1)
		require.NoError(t, err)
		require.True(t, isComplete)
	})
}

func TestUnavailableReceiverGetsFewRequestsPerSweep(t *testing.T) {
	for _, status := range []int{statusNever, http.StatusServiceUnavailable, http.StatusTooManyRequests} {
		t.Run(fmt.Sprint(status), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				server := f.startServer()
				f.pushBranches(f.startCommand(), 100)
				f.setStatus(status)
				f.runSweeps(server, 1)
				require.LessOrEqual(t, len(f.messageIDs), 16)
			})
		})
	}
}

func TestReceiptOfALostSlotCoversNoLaterSlotWithItsNumber(t *testing.T) {
	for _, sweepCount := range []int{0, 1} { // The sweep sees the shortened log.
		t.Run(fmt.Sprint(sweepCount), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				crashed := f.startServer()
				f.pushBranches(crashed, 3)
				time.Sleep(2 * time.Second)
				crashed.Stop()
				lostKeys := []string{keys.GetSlotKey(project, 2), keys.GetSlotKey(project, 3)}
				require.NoError(t, f.store.Delete(t.Context(), lostKeys...))
				clear(f.messageIDs)
				f.deliveries = nil

				server := f.startServer()
				f.runSweeps(server, sweepCount)
				slots := slices.Concat(f.pushBranches(f.startCommand(), 2), f.pushBranches(server, 1))
				f.runSweeps(server, 1)
				require.Subset(t, f.listDeliveredSlots(), slots) // The upload of a lost slot may be committed again.
				require.NotContains(t, f.listDeliveredSlots(), uint64(1))
			})
		})
	}
}

func TestCopyOfOldSlotsRepeatsNoMessage(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		server := f.startServer()
		slots := f.pushBranches(server, 3)
		f.requireIdle(server)
		for _, prefix := range []string{keys.WebhooksRoot, keys.GetSlotsPrefix(project)} {
			time.Sleep(time.Hour)
			for _, key := range maintenancetest.ListKeys(t, f.store, prefix) {
				data, err := f.store.Get(t.Context(), key, objstore.Range{})
				require.NoError(t, err)
				require.NoError(t, f.store.Put(t.Context(), key, objstore.NewBody(data)))
			}
		}
		slots = append(slots, f.pushBranches(server, 1)...)
		f.runSweeps(server, 1)
		require.Equal(t, slots, f.listDeliveredSlots())
	})
}

func TestSubscriptionCoversAWriterWhoseClockIsBehindTheSubscriber(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const skew = objstore.MaxClockSkew - time.Second
		server := f.startServerOn(f.store)
		server.Node.Clock.AddSample(time.Now().Add(-skew), time.Now())
		require.NoError(t, server.Node.Webhooks.Subscribe(t.Context()))
		logs := repolog.Options{ReadWallClock: func() time.Time { return time.Now().Add(-2 * skew) }}
		slots := f.pushBranches(maintenancetest.StartInstanceWithOptions(t, f.store, node.Options{Logs: logs, Webhooks: &webhook.Options{}}), 1)
		f.runSweeps(f.startServer(), 1)
		require.Equal(t, slots, f.listDeliveredSlots())
	})
}

func TestErasedSlotsHaveOneMessage(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		server := f.startServer()
		f.pushBranches(server, 3)
		server.Submit(project, repostate.Operation{Delete: &repostate.Delete{}})
		server.RequireCollect(project, maintenance.Policy{Exhaustive: true})
		time.Sleep(2 * time.Second)
		f.deliveries = nil
		require.NoError(t, server.EraseLog(t.Context(), project))
		expectedSlot := server.Sync(project).Slot
		f.runSweeps(f.startServer(), 1)
		require.Equal(t, []uint64{expectedSlot}, f.listDeliveredSlots())
	})
}

func TestSweepReadsFewLargeSlotsAtOnce(t *testing.T) {
	const slotCount, refCount = 8, 3000
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.startServer()
		command, commit := f.startCommand(), maintenancetest.NewCommit("main")
		command.Push(project, "main", maintenancetest.Commit{}, commit)
		random, name := rand.NewChaCha8([32]byte{}), make([]byte, 200)
		for range slotCount {
			push := new(repostate.Push)
			for range refCount {
				_, _ = random.Read(name)
				push.Updates = append(push.Updates, repostate.RefUpdate{Name: fmt.Sprintf("refs/tags/%x/%x", name[:100], name[100:]), New: commit.ID})
			}
			command.Submit(project, repostate.Operation{Push: push})
		}
		server, startedAt := f.startServer(), time.Now()
		firstReadCount := 0
		f.setResponder(func(slot uint64) int {
			if slot > 1 && time.Since(startedAt) < 10*time.Second {
				firstReadCount++
			}
			return statusNever // Each request keeps its memory until it times out.
		})
		_, err := server.Node.Webhooks.CatchUp(t.Context(), server.Open(project), command.Sync(project).Slot)
		require.NoError(t, err)
		require.Positive(t, firstReadCount)
		require.LessOrEqual(t, firstReadCount, slotCount/2)
	})
}

func TestRepositoriesWhoseMessagesTimeOutBlockNoLaterOne(t *testing.T) {
	// Above 64 repositories the receiver counts as unavailable, and only the first ones of a sweep are tried.
	for _, test := range []struct{ repositoryCount, slotCount, sweepCount int }{{16, 4, 1}, {80, 1, 12}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				var isDelivered atomic.Bool
				endpoint, err := webhook.NewEndpoint("https://receiver.invalid/hook", newSecret)
				require.NoError(t, err)
				endpoint.SetTransport(roundTripFunc(func(request *http.Request) (*http.Response, error) {
					if body, _ := io.ReadAll(request.Body); !bytes.Contains(body, []byte("zeta/app")) {
						<-request.Context().Done()
						return nil, request.Context().Err()
					}
					isDelivered.Store(true)
					return &http.Response{StatusCode: http.StatusNoContent, Body: http.NoBody}, nil
				}))
				server, command := maintenancetest.StartInstanceWithOptions(t, f.store, node.Options{Webhooks: &webhook.Options{Endpoint: endpoint}}), f.startCommand()
				require.NoError(t, server.Node.Webhooks.Subscribe(t.Context()))
				for index := range test.repositoryCount * test.slotCount {
					branch := fmt.Sprint("branch", index)
					command.Push(reponame.Name(fmt.Sprint("acme/app-", index/test.slotCount)), branch, maintenancetest.Commit{}, maintenancetest.NewCommit(branch))
				}
				f.runSweeps(server, 1)
				command.Push("zeta/app", "main", maintenancetest.Commit{}, maintenancetest.NewCommit("main"))
				f.runSweeps(server, test.sweepCount)
				require.True(t, isDelivered.Load())
			})
		})
	}
}

type roundTripFunc func(*http.Request) (*http.Response, error)

func (f roundTripFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }
