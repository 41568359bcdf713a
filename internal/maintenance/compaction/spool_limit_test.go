package compaction

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/buildqueue"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/repack"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/admission/admissiontest"
	"github.com/veltrane/packlog/internal/repository/odb/odbtest"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const testSpoolSize = 16 << 20

func TestPlannedMergesFitTheSpool(t *testing.T) {
	env := job.NewEnvironment(job.Options{Budget: admission.NewBudget(admission.BudgetOptions{
		Pools: map[admission.Resource]admission.PoolOptions{admission.Disk: {Capacity: testSpoolSize}},
	})})
	defer env.Close()
	for _, packSize := range []int64{600 << 10, 3 << 20} {
		var packs []*repostate.Pack
		for index := range uint64(100) {
			packs = append(packs, &repostate.Pack{Key: fmt.Sprint("uploads/", index), Size: packSize, ObjectCount: 3, Slot: 1 + index/20, AddedAt: index})
		}
		settlement, settledCount := planSettlement(packs, true, buildqueue.New(env).MaxSize), 0
		for _, group := range slices.Concat(settlement, partitionPacks(packs, buildqueue.New(env).MaxSize).groups) {
			assert.LessOrEqual(t, 2*job.SumSizes(group.packs), int64(testSpoolSize), "packs of %d bytes", packSize)
		}
		for _, group := range settlement {
			settledCount += len(group.packs)
		}
		assert.Len(t, packs, settledCount)
	}
}

func TestOutputIsChargedToTheSpoolUntilItIsClosed(t *testing.T) {
	ctx, disk := admissiontest.NewContext(t, admission.Disk, testSpoolSize)
	fixture := odbtest.NewFixture(t, object.SHA1, 1, 0)
	commit := fixture.AddRootCommit(1, 1)
	fixture.SetPacks(fixture.AddCompactedPack(commit))
	output, err := buildqueue.New(job.NewEnvironment(job.Options{})).LargeRepacks.BuildPack(ctx, buildqueue.Size{ObjectCount: 1, ByteCount: 1 << 20}, func() (*repack.Result, error) {
		return repack.OptimizeObjects(ctx, fixture.OpenColdView(), fixture.ListReachable([]object.ID{commit}), repack.Options{})
	})
	require.NoError(t, err)
	assert.Equal(t, output.Pack.Size, disk.GetUsage().Held)
	require.NoError(t, output.Close())
	assert.Zero(t, disk.GetUsage().RunningCount)
}
