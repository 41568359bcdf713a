package repair_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/repair"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository/repolog"
)

// repairBesideWriters repairs a lost slot while instanceCount instances push, with pauses of up to maxPause.
func (f *fixture) repairBesideWriters(seed uint64, instanceCount int, maxPause time.Duration) {
	const maxAttemptCount = 5
	t := f.t
	f.pushCommits(20)
	f.loseSlots(3)
	store := storetest.NewRecorder(storetest.IgnoreWriteConditions(objstore.WithProfile(f.store, objstore.CephProfile)), 40*time.Millisecond)
	load, stopLoad := context.WithTimeout(t.Context(), time.Minute)
	defer stopLoad()
	var pushers sync.WaitGroup
	acknowledgedBranches := make([][]string, instanceCount)
	for index := range instanceCount {
		instance, random := maintenancetest.StartInstance(t, store), rand.New(rand.NewPCG(seed, uint64(index)))
		pushers.Go(func() {
			for pushCount := 0; load.Err() == nil; pushCount++ {
				time.Sleep(time.Duration(random.Int64N(int64(maxPause))))
				branch := fmt.Sprint(index, "-", pushCount)
				// The outcome of a push whose slot is overwritten is unknown.
				if result, err := instance.TryPush(t.Context(), project, branch, maintenancetest.Commit{}, maintenancetest.NewCommit(branch)); err == nil && result.Verdict.IsAccepted() {
					acknowledgedBranches[index] = append(acknowledgedBranches[index], branch)
				}
			}
		})
	}
	time.Sleep(2 * time.Second)
	runRepair := func() error {
		logs := repolog.NewClient(store, repolog.Options{})
		defer logs.Close()
		plan, err := repair.NewPlan(t.Context(), store, logs, project, nil)
		if err != nil {
			return err
		}
		return plan.Execute(t.Context())
	}
	err := runRepair()
	for attemptCount := 1; err != nil && attemptCount < maxAttemptCount; attemptCount++ {
		t.Log("repeating the repair after:", err)
		err = runRepair()
	}
	time.Sleep(time.Second)
	stopLoad()
	pushers.Wait()
	require.NoError(t, err)
	time.Sleep(time.Minute)
	refs := f.readColdState().MustViewRefs()
	for _, branches := range acknowledgedBranches {
		for _, branch := range branches {
			_, isFound := refs.Get("refs/heads/" + branch)
			assert.True(t, isFound, "the acknowledged branch %s is lost", branch)
		}
	}
	maintenancetest.RequireIntact(t, f.store, project)
}

// The store ignores every condition. Short pauses keep a combiner in its exclusive period, and long ones cause direct writes.
func TestRepairBesideWritersOnAnOverwritingStoreLosesNoAcknowledgedPush(t *testing.T) {
	t.Parallel()
	for maxPause, seedCount := range map[time.Duration]uint64{200 * time.Millisecond: 2, 3 * time.Second: 15} {
		for seed := range seedCount {
			runOnFixture(t, fmt.Sprint(maxPause, " seed ", seed), func(_ *testing.T, f *fixture) { f.repairBesideWriters(seed, 3, maxPause) })
		}
	}
}
