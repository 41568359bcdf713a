package webhook_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/transport/webhook"
)

// startCommandAtOffset returns a process without an endpoint, for which the store's clock has offset.
func (f *fixture) startCommandAtOffset(offset time.Duration) *maintenancetest.Instance {
	skewed := storetest.NewSkewedStore(f.store)
	skewed.SetOffset(offset)
	store, clock := skewed.Connect()
	return maintenancetest.StartInstanceWithOptions(f.t, store, node.Options{Clock: clock, Webhooks: &webhook.Options{}})
}

func TestSlotThatASlowStoreClockDatesBeforeTheSubscriptionIsDelivered(t *testing.T) {
	for _, offsetAtCollection := range []time.Duration{0, -2 * time.Hour} {
		t.Run(offsetAtCollection.String(), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.pushBranches(f.startCommand(), 1)
				time.Sleep(time.Hour)
				server := f.startServer()
				slots := append(f.pushBranches(f.startCommand(), 1), f.pushBranches(f.startCommandAtOffset(-2*time.Hour), 1)...)
				collector := f.startCommandAtOffset(offsetAtCollection)
				_, err := collector.Node.Webhooks.CatchUp(t.Context(), collector.Open(project), collector.Sync(project).Slot)
				require.NoError(t, err)
				f.runSweeps(server, 1)
				require.Equal(t, slots, f.listDeliveredSlots())
			})
		})
	}
}

func TestEarlierSlotOfAWriterWithAFastClockIsNotDelivered(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		writer := f.startCommand()
		writer.Node.Clock.ObservePastTime(time.Now().Add(24 * time.Hour))
		f.pushBranches(writer, 1)
		time.Sleep(time.Hour)
		server := f.startServer()
		slots := f.pushBranches(writer, 1)
		f.runSweeps(server, 1)
		require.Equal(t, slots, f.listDeliveredSlots())
	})
}

// subscribeAtOffset subscribes from a process for which the store's clock has offset.
func (f *fixture) subscribeAtOffset(offset time.Duration) {
	subscriber := f.startServerOn(f.store)
	subscriber.Node.Clock.AddSample(time.Now().Add(offset), time.Now())
	require.NoError(f.t, subscriber.Node.Webhooks.Subscribe(f.t.Context()))
}

func TestSubscriptionThatBeginsWhileTheStoreClockIsAheadCoversLaterSlots(t *testing.T) {
	for _, delay := range []time.Duration{0, 48 * time.Hour} {
		t.Run(delay.String(), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.pushBranches(f.startCommand(), 1)
				time.Sleep(time.Hour)
				f.subscribeAtOffset(24 * time.Hour)
				slots := f.pushBranches(f.startCommand(), 1)
				time.Sleep(time.Hour)
				server := f.startServer()
				time.Sleep(delay)
				f.runSweeps(server, 1)
				require.Equal(t, slots, f.listDeliveredSlots())

				require.NoError(t, webhook.Unsubscribe(t.Context(), f.store))
				require.Empty(t, maintenancetest.ListKeys(t, f.store, keys.WebhookSubscriptionKey))
			})
		})
	}
}

func TestSweepDirectlyAfterASubscriptionOfAFastStoreClockDeliversTheFirstSlot(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.subscribeAtOffset(24 * time.Hour)
		slots := f.pushBranches(f.startCommand(), 1)
		f.runSweeps(f.startServer(), 1)
		require.Equal(t, slots, f.listDeliveredSlots())
	})
}

func TestSubscriberWithASlowClockDeliversNoEarlierSlot(t *testing.T) {
	const offset = 24 * time.Hour
	runWithFixture(t, func(t *testing.T, f *fixture) {
		writer := f.startCommandAtOffset(offset)
		f.pushBranches(writer, 1)
		time.Sleep(time.Hour)
		f.subscribeAtOffset(offset)
		isComplete, err := writer.Node.Webhooks.CatchUp(t.Context(), writer.Open(project), writer.Sync(project).Slot)
		require.NoError(t, err)
		require.True(t, isComplete)
	})
}

// By then the subscriber reads the same as one whose own clock was behind. See journal/bugs/slow-store-clock-skips-webhooks.md.
func TestSubscriptionOfAFastStoreClockThatIsFirstReadAfterItsStartCoversLaterSlots(t *testing.T) {
	var violation error
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		f.subscribeAtOffset(time.Hour)
		f.pushBranches(f.startCommand(), 1)
		time.Sleep(2 * time.Hour)
		if f.runSweeps(f.startServer(), 1); len(f.listDeliveredSlots()) == 0 {
			violation = errors.New("no sweep posts the slot")
		}
	})
	knownbug.ExpectFailure(t, violation, "no sweep posts")
}
