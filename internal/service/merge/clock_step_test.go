package merge_test

import (
	"bytes"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
)

// startInstanceAtOffset steps the clock of skewed to offset, and starts an instance.
func startInstanceAtOffset(t *testing.T, skewed *storetest.SkewedStore, offset time.Duration) *maintenancetest.Instance {
	skewed.SetOffset(offset)
	store, clock := skewed.Connect()
	return maintenancetest.StartInstanceWithOptions(t, store, node.Options{Clock: clock})
}

// mergeAndRollBack sends the keyed request, and returns the earlier value of main, which it restores.
func mergeAndRollBack(t *testing.T, instance *maintenancetest.Instance) maintenancetest.Commit {
	instance.Fork(testRepository, testFork)
	base := readMain(instance)
	_, err := sendKeyedRequest(t, instance)
	require.NoError(t, err)
	instance.Push(testRepository, "main", readMain(instance), base)
	return base
}

// requireKeyIsValid sends a copy after mergeAndRollBack has returned base.
func requireKeyIsValid(t *testing.T, instance *maintenancetest.Instance, base maintenancetest.Commit) {
	_, err := sendKeyedRequest(t, instance)
	require.ErrorIs(t, err, commit.ErrChangedAgain)
	require.Equal(t, base, readMain(instance))
}

func requireKeysAreCollected(t *testing.T, collector *maintenancetest.Instance) {
	collector.RequireCollect(testRepository, maintenance.Policy{})
	require.Zero(t, collector.Sync(testRepository).RequestKeys.Len())
}

func TestKeyLastsAnHourIfTheStoreClockWasBehind(t *testing.T) {
	newStore := exportBranches(t, newAgentHistory(1).createRepository(t))
	for _, offsets := range [][2]time.Duration{{-2 * time.Hour, 0}, {-55 * time.Minute, 0}, {-40 * 24 * time.Hour, 0}, {-2 * time.Hour, -2 * time.Hour}} {
		t.Run(fmt.Sprint(offsets), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := storetest.NewSkewedStore(objstore.WithProfile(newStore(t), objstore.VersityProfile))
				base := mergeAndRollBack(t, startInstanceAtOffset(t, store, offsets[0]))

				time.Sleep(maintenance.DefaultGrace - time.Minute)
				collector := startInstanceAtOffset(t, store, offsets[1])
				collector.RequireCollect(testRepository, maintenance.Policy{})
				requireKeyIsValid(t, collector, base)

				time.Sleep(3 * time.Minute)
				requireKeysAreCollected(t, collector)
			})
		})
	}
}

func TestInstanceThatHasSeenAForwardStepOfTheStoreClockKeepsTheKeyForAnHour(t *testing.T) {
	newStore := exportBranches(t, newAgentHistory(1).createRepository(t))
	synctest.Test(t, func(t *testing.T) {
		store := storetest.NewSkewedStore(newStore(t))
		instance := startInstanceAtOffset(t, store, 0)
		base := mergeAndRollBack(t, instance)
		store.SetOffset(2 * time.Hour)
		instance.RequireCollect(testRepository, maintenance.Policy{})
		requireKeyIsValid(t, instance, base)

		time.Sleep(maintenance.DefaultGrace + 2*time.Minute)
		requireKeysAreCollected(t, instance)
	})
}

func TestCollectorThatStartsWhileTheStoreClockIsAheadKeepsTheKey(t *testing.T) {
	newStore := exportBranches(t, newAgentHistory(1).createRepository(t))
	const step = 5 * time.Hour
	for _, lastOffset := range []time.Duration{step, 0} {
		synctest.Test(t, func(t *testing.T) {
			store := storetest.NewSkewedStore(newStore(t))
			instance := startInstanceAtOffset(t, store, 0)
			base := mergeAndRollBack(t, instance)
			for _, delay := range []time.Duration{0, time.Minute, maintenance.DefaultGrace - 2*time.Minute} {
				time.Sleep(delay)
				collector := startInstanceAtOffset(t, store, step)
				collector.RequireCollect(testRepository, maintenance.Policy{})
				requireKeyIsValid(t, collector, base)
				requireKeyIsValid(t, instance, base)
			}

			time.Sleep(3 * time.Minute)
			requireKeysAreCollected(t, startInstanceAtOffset(t, store, lastOffset))
		})
	}
}

// See journal/bugs/clock-step-repeats-keyed-merge.md.
func TestCollectorsThatStartAfterTwoForwardStepsOfTheStoreClockKeepTheKey(t *testing.T) {
	newStore := exportBranches(t, newAgentHistory(1).createRepository(t))
	synctest.Test(t, func(t *testing.T) {
		store := storetest.NewSkewedStore(newStore(t))
		instance := startInstanceAtOffset(t, store, 0)
		base := mergeAndRollBack(t, instance)
		for _, offset := range []time.Duration{2 * time.Hour, 4 * time.Hour} {
			startInstanceAtOffset(t, store, offset).RequireCollect(testRepository, maintenance.Policy{})
		}
		requireKeyIsValid(t, instance, base)
	})
}

// measurePush returns the duration of a push to main through the ingester of instance, which has its clock.
func measurePush(t *testing.T, instance *maintenancetest.Instance, content string) time.Duration {
	startedAt, tip := time.Now(), readMain(instance)
	child := maintenancetest.NewCommit(content, tip)
	request := ingest.Request{Updates: []repostate.RefUpdate{{Name: mainRef, Old: tip.ID, New: child.ID}}, Pack: bytes.NewReader(child.Pack)}
	_, err := instance.Node.Ingester.Push(t.Context(), instance.Open(testRepository), request)
	require.NoError(t, err)
	return time.Since(startedAt)
}

func TestLeaseWithoutRenewalsEndsAfterABackwardStepOfTheStoreClock(t *testing.T) {
	t.Parallel()
	newStore := exportBranches(t, newAgentHistory(1).createRepository(t))
	for _, test := range []struct {
		step, expectedDelay time.Duration
		lifetimeSeconds     uint16
		laterSlotCount      int
	}{
		{time.Hour, 10 * time.Second, 10, 0},
		{time.Hour, 10 * time.Second, 10, 1},
		{3 * time.Minute, 10 * time.Second, 10, 20},
		{time.Hour, 30 * time.Second, 10, 100},
		{time.Hour, 5 * time.Minute, 300, 1},
		{0, 5 * time.Minute, 300, 1},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := storetest.NewSkewedStore(newStore(t))
				reserve := &repostate.ReserveRef{Ref: mainRef, Holder: repostate.MergeRequestID{1}, LifetimeSeconds: test.lifetimeSeconds}
				startInstanceAtOffset(t, store, 0).Submit(testRepository, repostate.Operation{ReserveRef: reserve})
				instance := startInstanceAtOffset(t, store, -test.step)
				for range test.laterSlotCount {
					instance.Submit(testRepository, repostate.Operation{Fence: &repostate.Fence{}})
				}
				assert.InDelta(t, test.expectedDelay.Seconds(), measurePush(t, instance, "first").Seconds(), 3)
				assert.Less(t, measurePush(t, instance, "second"), 2*time.Second)
			})
		})
	}
}
