package repair_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/repair"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
)

const recoveredBranch = "recovered"

// planBranchRecovery returns a repair that creates recoveredBranch, which the state of the fixture's instance lacks.
func (f *fixture) planBranchRecovery() *repair.Plan {
	f.pushCommits(1)
	f.abandonPush(recoveredBranch, maintenancetest.Commit{})
	f.pushCommits(20)
	f.loseSlots(2)
	checkpointKeys := maintenancetest.ListKeys(f.t, f.store, keys.GetCheckpointsPrefix(project))
	f.Sync(project)
	require.NoError(f.t, f.store.Delete(f.t.Context(), append(checkpointKeys, keys.GetLatestKey(project))...))
	plan, err := f.planRepair()
	require.NoError(f.t, err)
	require.Len(f.t, plan.Records[0].Decisions, 2)
	return plan
}

// executeDuringReads executes plan while the fixture's instance syncs too often to list the log.
func (f *fixture) executeDuringReads(plan *repair.Plan) {
	var reader sync.WaitGroup
	defer reader.Wait()
	ctx, cancel := context.WithCancel(f.t.Context())
	defer cancel()
	reader.Go(func() {
		for ctxtime.Sleep(ctx, time.Millisecond) {
			_, _ = f.Open(project).Log.ReadState(ctx, repolog.Fresh) // A read that detects the repair may fail.
		}
	})
	require.NoError(f.t, plan.Execute(ctx))
}

// checkConflictingPush creates recoveredBranch through instance, calls afterPush, and returns the problems that verify then reports.
func (f *fixture) checkConflictingPush(instance *maintenancetest.Instance, afterPush func()) error {
	result, pushErr := instance.TryPush(f.t.Context(), project, recoveredBranch, maintenancetest.Commit{}, maintenancetest.NewCommit("conflicting"))
	afterPush()
	report, err := maintenancetest.StartInstance(f.t, f.store).Verify(project)
	require.NoError(f.t, err)
	if len(report.Problems) > 0 {
		return fmt.Errorf("push accepted: %v, verify reports %v", pushErr == nil && result.Verdict.IsAccepted(), report.Problems)
	}
	return nil
}

const formerStateSymptom = "push accepted: true, verify reports .*verdict"

func TestInstanceThatIsStoppedForARepairDecidesOnTheRepairedState(t *testing.T) {
	runOnFixture(t, "slot 2", func(t *testing.T, f *fixture) {
		plan := f.planBranchRecovery()
		f.Stop()
		require.NoError(t, plan.Execute(t.Context()))
		restarted := maintenancetest.StartInstance(t, f.store)
		require.NoError(t, f.checkConflictingPush(restarted, func() {}))
		restarted.Push(project, "topic", maintenancetest.Commit{}, maintenancetest.NewCommit("topic"))
	})
}

func TestBusyInstanceDecidesOnTheRepairedState(t *testing.T) {
	var violation error
	runOnFixture(t, "slot 2", func(_ *testing.T, f *fixture) {
		f.executeDuringReads(f.planBranchRecovery())
		violation = f.checkConflictingPush(f.Instance, func() {})
	})
	knownbug.ExpectFailure(t, violation, formerStateSymptom)
}

func TestRepairAgreesWithAPushThatFollowsItsPlan(t *testing.T) {
	var violation error
	runOnFixture(t, "slot 2", func(t *testing.T, f *fixture) {
		plan := f.planBranchRecovery()
		violation = f.checkConflictingPush(f.Instance, func() { t.Log("Execute returned", plan.Execute(t.Context())) })
	})
	knownbug.ExpectFailure(t, violation, formerStateSymptom)
}
