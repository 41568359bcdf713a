package ingest_test

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository/odb/odbtest"
	"github.com/veltrane/packlog/internal/service/ingest"
)

func newWideTree(mode object.Mode, children []testObject) testObject {
	entries := make([]object.TreeEntry, len(children))
	for index, child := range children {
		entries[index] = object.TreeEntry{Name: fmt.Appendf(nil, "%06d", index), Mode: mode, ID: child.id}
	}
	return newObject(object.TypeTree, object.EncodeTree(entries))
}

func newContextWithRequestLimit(t *testing.T, memoryLimit int64) context.Context {
	return admission.NewBudget(admission.BudgetOptions{
		Pools: map[admission.Resource]admission.PoolOptions{admission.Memory: {Capacity: 1 << 30}}, MaxRequestMemory: memoryLimit,
	}).NewContext(t.Context(), "acme/app", admission.High)
}

func TestPushReservesMemoryForItsReferences(t *testing.T) {
	t.Parallel()
	blobs := make([]testObject, 36_000)
	for index := range blobs {
		blobs[index] = newBlob(fmt.Sprint(index))
	}
	tree := newWideTree(object.ModeFile, blobs)
	runWithStore(t, func(t *testing.T, store objstore.Store) {
		server := startInstance(t, store, ingest.Options{})
		pushWithLimit := func(memoryLimit int64) (string, error) {
			result, err := server.service.Push(newContextWithRequestLimit(t, memoryLimit), server.repo, newRequest(t, "refs/tags/tree", zeroID, tree.id, tree))
			return result.Verdict.Message, err
		}

		_, err := pushWithLimit(9 << 20)
		require.ErrorIs(t, err, admission.ErrTooLarge)
		message, err := pushWithLimit(12 << 20)
		require.NoError(t, err)
		require.Contains(t, message, "missing necessary objects")
	})
}

func TestPushWithManyStoredReferencesIsAccepted(t *testing.T) {
	t.Parallel()
	blobs := make([]testObject, 20_000)
	for index := range blobs {
		blobs[index] = newBlob(fmt.Sprint(index))
	}
	first, second := newWideTree(object.ModeFile, blobs), newWideTree(object.ModeFile, blobs[1:])
	runWithStore(t, func(t *testing.T, store objstore.Store) {
		server := startInstance(t, store, ingest.Options{})
		server.updateRef("refs/tags/first", zeroID, first.id, append([]testObject{first}, blobs...)...)
		server.updateRef("refs/tags/second", zeroID, second.id, second)
		requireObjects(t, store, second)

		// The references are looked up in batches, in an arbitrary order.
		for index := range 3 {
			incomplete := newWideTree(object.ModeFile, append([]testObject{newBlob(fmt.Sprint("absent", index))}, blobs...))
			require.Contains(t, server.push(newRequest(t, "refs/tags/third", zeroID, incomplete.id, incomplete)).Verdict.Message, "missing necessary objects")
		}
	})
}

func TestSmallDeltasOnWideTreeNeedLittleMemory(t *testing.T) {
	subtrees := slices.Repeat([]testObject{newTree()}, 10_000)
	wide := newWideTree(object.ModeTree, subtrees)
	objects := []testObject{wide, subtrees[0]}
	for count := range 100 {
		objects = append(objects, newWideTree(object.ModeTree, subtrees[:count+1]).withDeltaBase(wide))
	}
	runWithStore(t, func(t *testing.T, store objstore.Store) {
		server, request := startInstance(t, store, ingest.Options{}), newRequest(t, "refs/tags/tree", zeroID, wide.id, objects...)

		allocatedBytes := odbtest.MeasureAllocation(func() { require.True(t, server.push(request).Verdict.IsAccepted()) })

		require.Less(t, allocatedBytes, int64(32<<20))
	})
}

func TestPushReservesMemoryForItsParents(t *testing.T) {
	t.Parallel()
	root := newSnapshot("content")
	merge := newCommit(root[1], slices.Repeat(root[:1], 60_000)...)
	runWithStore(t, func(t *testing.T, store objstore.Store) {
		server := startInstance(t, store, ingest.Options{})
		pushWithLimit := func(memoryLimit int64) (isAccepted bool, _ error) {
			result, err := server.service.Push(newContextWithRequestLimit(t, memoryLimit), server.repo, newRequest(t, mainBranch, zeroID, merge.id, append(root, merge)...))
			return result.Verdict.IsAccepted(), err
		}

		_, err := pushWithLimit(24 << 20)
		require.ErrorIs(t, err, admission.ErrTooLarge)
		isAccepted, err := pushWithLimit(128 << 20)
		require.NoError(t, err)
		require.True(t, isAccepted)
	})
}

func TestLargestLimitsRefuseNoPush(t *testing.T) {
	t.Parallel()
	tree := newTree()
	commit := newObject(object.TypeCommit, append(newCommit(tree).content, slices.Repeat([]byte("a"), 17<<20)...))
	runWithStore(t, func(t *testing.T, store objstore.Store) {
		server := startInstance(t, store, ingest.Options{Limits: ingest.Limits{Limits: pack.NoLimits}})
		budget, _ := newMemoryBudget(admission.PoolOptions{Capacity: 1 << 30})
		result, err := server.service.Push(budget.NewContext(t.Context(), "acme/app", admission.High), server.repo, newRequest(t, mainBranch, zeroID, commit.id, commit, tree))
		require.NoError(t, err)
		require.True(t, result.Verdict.IsAccepted())
	})
}
