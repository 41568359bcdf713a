package merge_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
	"github.com/veltrane/packlog/internal/service/merge"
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

func listFirstCopyKeys(t *testing.T, instance *maintenancetest.Instance) []string {
	return maintenancetest.ListKeys(t, instance.Recorder, keys.GetDerivedKey(testRepository, keys.FirstMergeRequest, ""))
}

func TestFirstCopyLastsAnHourIfTheStoreClockWasBehind(t *testing.T) {
	newStore := exportBranches(t, newAgentHistory(1).createRepository(t))
	for _, offsets := range [][2]time.Duration{{-2 * time.Hour, 0}, {-55 * time.Minute, 0}, {-40 * 24 * time.Hour, 0}, {-2 * time.Hour, -2 * time.Hour}} {
		t.Run(fmt.Sprint(offsets), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := storetest.NewSkewedStore(objstore.WithProfile(newStore(t), objstore.VersityProfile))
				writer := startInstanceAtOffset(t, store, offsets[0])
				base, storedKeys := mergeAndRollBack(t, writer), listFirstCopyKeys(t, writer)

				time.Sleep(maintenance.DefaultGrace - time.Minute)
				collector := startInstanceAtOffset(t, store, offsets[1])
				collector.RequireCollect(testRepository, maintenance.Policy{})
				assert.Equal(t, storedKeys, listFirstCopyKeys(t, collector))
				_, err := sendKeyedRequest(t, collector)
				require.ErrorIs(t, err, commit.ErrChangedAgain)
				assert.Equal(t, base, readMain(collector))

				time.Sleep(3 * time.Minute)
				collector.RequireCollect(testRepository, maintenance.Policy{})
				assert.NotContains(t, listFirstCopyKeys(t, collector), keys.GetDerivedKey(testRepository, keys.FirstMergeRequest, fmt.Sprintf("%016x", 1)))
				time.Sleep(maintenance.DefaultGrace)
				collector.RequireCollect(testRepository, maintenance.Policy{})
				assert.Empty(t, listFirstCopyKeys(t, collector))
			})
		})
	}
}

// A store may allow only one write a second per key.
func TestKeyedMergesOfAnInstanceWithAFastClockWriteDistinctClockMarkers(t *testing.T) {
	newStore := exportBranches(t, newAgentHistory(1).createRepository(t))
	synctest.Test(t, func(t *testing.T) {
		instance := startInstanceAtOffset(t, storetest.NewSkewedStore(newStore(t)), -2*time.Minute)
		instance.Fork(testRepository, testFork)
		const requestCount = 5
		for index := range repostate.RequestID(requestCount) {
			sources := []merge.Source{{Repository: instance.Open(testFork), Revision: "0"}}
			request := merge.Request{Actor: "agent", Ref: mainRef, Method: repostate.BySquash, Sources: sources, ID: index + 1}
			_, err := instance.Node.Merger.MergeSources(t.Context(), instance.Open(testRepository), request)
			require.NoError(t, err)
		}
		assert.Len(t, slices.DeleteFunc(listFirstCopyKeys(t, instance), func(key string) bool {
			_, isMarker := keys.ParseClockMarkerKey(key)
			return !isMarker
		}), requestCount)
	})
}

func TestInstanceThatHasSeenAForwardStepOfTheStoreClockKeepsTheFirstCopyForAnHour(t *testing.T) {
	newStore := exportBranches(t, newAgentHistory(1).createRepository(t))
	synctest.Test(t, func(t *testing.T) {
		store := storetest.NewSkewedStore(newStore(t))
		instance := startInstanceAtOffset(t, store, 0)
		base := mergeAndRollBack(t, instance)
		store.SetOffset(2 * time.Hour)
		instance.RequireCollect(testRepository, maintenance.Policy{})
		_, err := sendKeyedRequest(t, instance)
		require.ErrorIs(t, err, commit.ErrChangedAgain)
		assert.Equal(t, base, readMain(instance))

		time.Sleep(maintenance.DefaultGrace + time.Minute)
		instance.RequireCollect(testRepository, maintenance.Policy{})
		assert.Empty(t, listFirstCopyKeys(t, instance))
	})
}

func TestCollectorThatStartsWhileTheStoreClockIsAheadKeepsTheFirstCopy(t *testing.T) {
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
				for _, receiver := range []*maintenancetest.Instance{collector, instance} {
					_, err := sendKeyedRequest(t, receiver)
					require.ErrorIs(t, err, commit.ErrChangedAgain)
					assert.Equal(t, base, readMain(receiver))
				}
			}

			time.Sleep(2 * time.Minute)
			collector := startInstanceAtOffset(t, store, lastOffset)
			collector.RequireCollect(testRepository, maintenance.Policy{})
			assert.NotContains(t, listFirstCopyKeys(t, collector), keys.GetDerivedKey(testRepository, keys.FirstMergeRequest, fmt.Sprintf("%016x", 1)))
			for range 2 { // The copies have stored claims.
				time.Sleep(maintenance.DefaultGrace + step - lastOffset)
				collector = startInstanceAtOffset(t, store, lastOffset)
				collector.RequireCollect(testRepository, maintenance.Policy{})
			}
			assert.Empty(t, listFirstCopyKeys(t, collector), lastOffset)
		})
	}
}

// The second collector reads the same as one that runs two hours later. See journal/bugs/clock-step-repeats-keyed-merge.md.
func TestCollectorsThatStartAfterTwoForwardStepsOfTheStoreClockKeepTheFirstCopy(t *testing.T) {
	newStore := exportBranches(t, newAgentHistory(1).createRepository(t))
	var violation error
	synctest.Test(t, func(t *testing.T) {
		store := storetest.NewSkewedStore(newStore(t))
		instance := startInstanceAtOffset(t, store, 0)
		base := mergeAndRollBack(t, instance)
		for _, offset := range []time.Duration{2 * time.Hour, 4 * time.Hour} {
			startInstanceAtOffset(t, store, offset).RequireCollect(testRepository, maintenance.Policy{})
		}
		if _, err := sendKeyedRequest(t, instance); err == nil && readMain(instance).ID != base.ID {
			violation = errors.New("the copy has merged again")
		}
	})
	knownbug.ExpectFailure(t, violation, "merged again")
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
