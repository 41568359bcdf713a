package layers_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack/packtest"
	"github.com/veltrane/packlog/internal/maintenance/layers"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/repack"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/admission/admissiontest"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const fileCount, directoryDepth = 2000, 100

// newDeepCommit has fileCount files, whose paths have 50 MB together.
func newDeepCommit() maintenancetest.Commit {
	var builder packtest.Builder
	addObject := func(objectType object.Type, content []byte) object.ID {
		builder.AddObject(objectType, content)
		return object.SHA1.HashObject(objectType, content)
	}
	var entries []object.TreeEntry
	for index := range fileCount {
		name := fmt.Appendf(nil, "%04d", index)
		entries = append(entries, object.TreeEntry{Name: name, Mode: object.ModeFile, ID: addObject(object.TypeBlob, name)})
	}
	for range directoryDepth {
		entries = []object.TreeEntry{{Name: []byte(strings.Repeat("d", 250)), Mode: object.ModeTree, ID: addObject(object.TypeTree, object.EncodeTree(entries))}}
	}
	signature := []byte("Test <test@example.com> 1700000000 +0000")
	id := addObject(object.TypeCommit, object.EncodeCommit(object.Commit{Tree: entries[0].ID, Author: signature, Committer: signature}))
	return maintenancetest.Commit{ID: id, Pack: builder.BuildPack()}
}

func measureLiveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestBuildWithLongPathsStaysWithinItsReservation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const name = "acme/app"
		instance, commit := maintenancetest.StartInstance(t, objstore.NewMemory()), newDeepCommit()
		state := instance.Push(name, "main", maintenancetest.Commit{}, commit).State
		ctx, pool := admissiontest.NewContext(t, admission.Memory, 1<<30)
		options := layers.Options{Options: repack.Options{Concurrency: 1, MemoryLimit: 16 << 20}, MaxBytes: 1 << 30, MaxPackBytes: 64 << 10}
		initialBytes, storedCount := measureLiveHeap(), 0

		err := layers.Build(ctx, instance.Open(name).OpenObjects(state), &layers.Plan{Layer: repostate.Layer{Commit: commit.ID}}, options, func(output *repack.Result) error {
			assert.Less(t, measureLiveHeap()-initialBytes, pool.GetUsage().Held)
			storedCount += int(output.Pack.ObjectCount)
			return nil
		})

		require.NoError(t, err)
		assert.Equal(t, fileCount+directoryDepth+1, storedCount)
	})
}

// A repack holds disk space while it waits for memory.
func TestBuildHoldsNoMemoryWhileItWaitsForDiskSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const name, capacity = "acme/app", 1 << 30
		instance, commit := maintenancetest.StartInstance(t, objstore.NewMemory()), maintenancetest.NewCommit("content")
		state := instance.Push(name, "main", maintenancetest.Commit{}, commit).State
		pools := map[admission.Resource]admission.PoolOptions{admission.Memory: {Capacity: capacity}, admission.Disk: {Capacity: capacity}}
		ctx := admission.NewBudget(admission.BudgetOptions{Pools: pools}).NewContext(t.Context(), "", admission.High)
		disk, err := admission.Reserve(ctx, admission.Disk, capacity)
		require.NoError(t, err)
		options := layers.Options{Options: repack.Options{Concurrency: 1, MemoryLimit: 16 << 20}, MaxBytes: capacity, MaxPackBytes: 64 << 10}
		done := make(chan error, 1)
		go func() {
			done <- layers.Build(ctx, instance.Open(name).OpenObjects(state), &layers.Plan{Layer: repostate.Layer{Commit: commit.ID}}, options, func(*repack.Result) error { return nil })
		}()
		time.Sleep(time.Second)

		assert.Empty(t, done)
		assert.Zero(t, admission.GetUsage(ctx, admission.Memory).Held)
		disk.Release()
		require.NoError(t, <-done)
	})
}

func TestLayerThatExceedsTheMemoryOfOneJobIsTooLarge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const name = "acme/app"
		instance, commit := maintenancetest.StartInstance(t, objstore.NewMemory()), maintenancetest.NewCommit("content")
		objects := instance.Open(name).OpenObjects(instance.Push(name, "main", maintenancetest.Commit{}, commit).State)
		options := layers.Options{Options: repack.Options{Concurrency: 1, MemoryLimit: 16 << 20}, MaxBytes: 1 << 30, MaxPackBytes: 1 << 30}
		for limit, expected := range map[int64]error{options.MemoryLimit: layers.ErrTooLarge, options.MemoryLimit + 4<<10: nil} {
			budget := admission.NewBudget(admission.BudgetOptions{Pools: map[admission.Resource]admission.PoolOptions{admission.Memory: {Capacity: 1 << 30}}, MaxRequestMemory: limit})
			err := layers.Build(budget.NewContext(t.Context(), "", admission.Low), objects, &layers.Plan{Layer: repostate.Layer{Commit: commit.ID}}, options, func(*repack.Result) error { return nil })
			assert.ErrorIs(t, err, expected)
		}
	})
}
