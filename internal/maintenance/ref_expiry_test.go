package maintenance_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

const expiringName = "acme/expiring"

func startWithExpiringBranches(t *testing.T, store objstore.Store, branches ...string) *maintenancetest.Instance {
	instance := maintenancetest.StartInstance(t, store)
	for _, branch := range branches {
		instance.Push(expiringName, branch, maintenancetest.Commit{}, maintenancetest.NewCommit(branch))
	}
	changes := repoadmin.Changes{Protect: []string{"protected"}, RefRules: []repostate.RefRule{{Pattern: "*", ExpireAfterSeconds: 24 * 60 * 60}}}
	_, err := instance.Node.Admin.Configure(t.Context(), "operator", expiringName, changes)
	require.NoError(t, err)
	return instance
}

func listExpiringBranches(instance *maintenancetest.Instance) (names []string) {
	for ref := range instance.Sync(expiringName).MustViewRefs().All() {
		names = append(names, strings.TrimPrefix(ref.Name, "refs/heads/"))
	}
	return names
}

func TestSweepsExpireRefsRestorablyAndThenLeaveTheRepositoryIdle(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		store := objstore.NewMemory()
		instance := startWithExpiringBranches(t, store, "main", "protected", "abandoned", "updated")
		slot := instance.Sync(expiringName).Slot
		sweepFor := func(hourCount int) {
			for range hourCount {
				time.Sleep(time.Hour)
				require.NoError(t, instance.Sweep(t.Context(), maintenance.Policy{Grace: time.Hour, Retention: 48 * time.Hour}, time.Hour))
			}
		}
		sweepFor(23)
		require.Len(t, listExpiringBranches(instance), 4)
		previous := maintenancetest.NewCommit("updated")
		instance.Push(expiringName, "updated", previous, maintenancetest.NewCommit("again", previous))
		sweepFor(2)
		require.Equal(t, []string{"main", "protected", "updated"}, listExpiringBranches(instance))

		_, err := instance.Node.Admin.RestoreRef(t.Context(), "operator", expiringName, repoadmin.RestoreRefOptions{Ref: "abandoned", Slot: slot})
		require.NoError(t, err)
		sweepFor(23)
		require.Equal(t, []string{"abandoned", "main", "protected"}, listExpiringBranches(instance))
		sweepFor(150)
		require.Equal(t, []string{"main", "protected"}, listExpiringBranches(instance))
		require.Empty(t, maintenancetest.ListKeys(t, store, keys.DueRoot))
		maintenancetest.RequireIntact(t, store, expiringName)
	})
}

func TestExpiryBesideManyRefsReadsOnlyTheBlockOfTheExpiredOne(t *testing.T) {
	t.Parallel()
	for _, branchCount := range []int{17_000, 170_000} {
		synctest.Test(t, func(t *testing.T) {
			store, policy := objstore.NewMemory(), maintenance.Policy{Grace: time.Hour, Retention: 48 * time.Hour}
			instance := startWithExpiringBranches(t, store, "main", "abandoned")
			time.Sleep(12 * time.Hour)
			var creation repostate.Push
			headID := instance.Sync(expiringName).GetHeadID()
			for index := range branchCount {
				creation.Updates = append(creation.Updates, repostate.RefUpdate{Name: fmt.Sprint("refs/heads/agent/", index), New: headID})
			}
			instance.Submit(expiringName, repostate.Operation{Push: &creation})
			time.Sleep(2 * time.Hour)
			instance.RequireCollect(expiringName, policy)
			time.Sleep(11 * time.Hour)

			collector := maintenancetest.StartInstance(t, store)
			collector.RequireCollect(expiringName, policy)
			require.Equal(t, 1+branchCount, collector.Sync(expiringName).Refs.Len())
			tableRequests := slices.DeleteFunc(collector.Recorder.GetStats().Requests, func(request objstore.Request) bool {
				_, isTable := keys.ParseRefTableKey(request.Key)
				return !isTable
			})
			require.Len(t, tableRequests, 1)
			require.Less(t, tableRequests[0].Size, int64(16<<10))
		})
	}
}

func TestPausedExpiryYieldsToAnUpdateAndToARemovedRule(t *testing.T) {
	t.Parallel()
	for _, removesRule := range []bool{false, true} {
		t.Run(fmt.Sprint(removesRule), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := objstore.NewMemory()
				instance, collector := startWithExpiringBranches(t, store, "main", "topic"), maintenancetest.StartInstance(t, store)
				time.Sleep(25 * time.Hour)
				pause := collector.PauseBefore(func(request objstore.Request) bool { return request.Kind == objstore.KindPut })
				go func() {
					_, _ = collector.TryCollect(t.Context(), expiringName, maintenance.Policy{Grace: time.Hour, Retention: time.Hour})
				}()
				time.Sleep(time.Second)
				if removesRule {
					_, err := instance.Node.Admin.Configure(t.Context(), "operator", expiringName, repoadmin.Changes{RefRules: []repostate.RefRule{{Pattern: "*"}}})
					require.NoError(t, err)
				} else {
					original, other := maintenancetest.NewCommit("topic"), maintenancetest.NewCommit("other")
					instance.Push(expiringName, "topic", original, other)
					instance.Push(expiringName, "topic", other, original)
				}
				pause.Resume()
				time.Sleep(time.Minute)
				require.Equal(t, []string{"main", "topic"}, listExpiringBranches(instance))
			})
		})
	}
}

func TestSlowStoreClockDuringAnUpdateDoesNotExpireItsRef(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		instance := startWithExpiringBranches(t, c.store, "main", "updated")
		previous := maintenancetest.NewCommit("updated")
		c.startInstanceWithClockSamples(-48*time.Hour).Push(expiringName, "updated", previous, maintenancetest.NewCommit("again", previous))
		time.Sleep(12 * time.Hour)

		report := instance.RequireCollect(expiringName, defaultPolicy)
		require.Equal(t, []string{"main", "updated"}, listExpiringBranches(instance))
		require.Greater(t, time.Until(report.DueAt), 30*time.Minute)

		time.Sleep(13 * time.Hour)
		instance.RequireCollect(expiringName, defaultPolicy)
		require.Equal(t, []string{"main"}, listExpiringBranches(instance))
	})
}
