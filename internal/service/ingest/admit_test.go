package ingest_test

import (
	"context"
	"crypto/rand"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/service/ingest"
)

func TestSmallEditOfALargeFileLosesItsPriority(t *testing.T) {
	t.Parallel()
	runWithStore(t, func(t *testing.T, store objstore.Store) {
		server := startInstance(t, store, ingest.Options{})
		large, small := newBlob(strings.Repeat("0123456789\n", 1<<20)), newBlob(strings.Repeat("0123456789\n", 100))
		server.updateRef("refs/tags/large", zeroID, large.id, large)
		server.updateRef("refs/tags/small", zeroID, small.id, small)
		budget := admission.NewBudget(admission.BudgetOptions{Pools: map[admission.Resource]admission.PoolOptions{
			admission.Memory: {Capacity: 1 << 30, Reserved: 1 << 29}, admission.Disk: {Capacity: 1 << 30},
		}})
		clones, err := budget.GetPools()[admission.Memory].Acquire(budget.NewContext(t.Context(), "acme/app", admission.Low), 1<<29)
		require.NoError(t, err)
		pushEdit := func(base testObject) error {
			ctx, cancel := context.WithTimeout(budget.NewContext(t.Context(), "acme/app", admission.High), time.Minute)
			defer cancel()
			edited := newBlob(string(base.content) + "appended").withDeltaBase(base)
			result, err := server.service.Push(ctx, server.repo, newRequest(t, "refs/tags/"+edited.id.String()[:8], zeroID, edited.id, edited))
			assert.True(t, result.Verdict.IsAccepted())
			return err
		}

		require.NoError(t, pushEdit(small))
		require.ErrorIs(t, pushEdit(large), context.DeadlineExceeded)
		clones.Release()
		require.NoError(t, pushEdit(large))

		for resource, pool := range budget.GetPools() {
			assert.Zero(t, pool.GetUsage().RunningCount, resource)
		}
	})
}

func TestPushOfAHugeCommitWaitsForTheMemoryOfItsCopies(t *testing.T) {
	t.Parallel()
	runWithStore(t, func(t *testing.T, store objstore.Store) {
		server := startInstance(t, store, ingest.Options{})
		const capacity = 1 << 30
		budget := admission.NewBudget(admission.BudgetOptions{Pools: map[admission.Resource]admission.PoolOptions{admission.Memory: {Capacity: capacity}}})
		freeSize := 3 * server.service.GetLimits().MaxParsedObjectSize
		other, err := budget.GetPools()[admission.Memory].Acquire(budget.NewContext(t.Context(), "other/app", admission.Low), capacity-freeSize)
		require.NoError(t, err)
		pushCommit := func(messageSize int) error {
			ctx, cancel := context.WithTimeout(budget.NewContext(t.Context(), "acme/app", admission.High), time.Minute)
			defer cancel()
			tree := newTree()
			commit := newObject(object.TypeCommit, append(newCommit(tree).content, strings.Repeat("a", messageSize)...))
			result, err := server.service.Push(ctx, server.repo, newRequest(t, "refs/tags/"+commit.id.String()[:8], zeroID, commit.id, commit, tree))
			assert.True(t, result.Verdict.IsAccepted())
			return err
		}

		require.NoError(t, pushCommit(3<<20))
		require.ErrorIs(t, pushCommit(17<<20), context.DeadlineExceeded)
		other.Release()
		require.NoError(t, pushCommit(17<<20))
	})
}

// newMemoryBudget returns a Budget that limits only the memory, and that Pool.
func newMemoryBudget(options admission.PoolOptions) (*admission.Budget, *admission.Pool) {
	budget := admission.NewBudget(admission.BudgetOptions{Pools: map[admission.Resource]admission.PoolOptions{admission.Memory: options}})
	return budget, budget.GetPools()[admission.Memory]
}

func (i *instance) pushBlobWithinBudget(t *testing.T, budget *admission.Budget, content string) error {
	ctx, cancel := context.WithTimeout(budget.NewContext(t.Context(), "acme/app", admission.High), time.Minute)
	defer cancel()
	blob := newBlob(content)
	_, err := i.service.Push(ctx, i.repo, newRequest(t, "refs/tags/"+blob.id.String()[:8], zeroID, blob.id, blob))
	return err
}

func TestSmallPushReservesWhatItInflates(t *testing.T) {
	runWithStore(t, func(t *testing.T, store objstore.Store) {
		server := startInstance(t, store, ingest.Options{})
		const capacity = 64 << 20
		budget, memory := newMemoryBudget(admission.PoolOptions{Capacity: capacity})
		other, err := memory.Acquire(budget.NewContext(t.Context(), "other/app", admission.High), capacity-8<<20)
		require.NoError(t, err)

		require.NoError(t, server.pushBlobWithinBudget(t, budget, strings.Repeat("a", 1<<20)))
		require.ErrorIs(t, server.pushBlobWithinBudget(t, budget, strings.Repeat("a", 9<<20)), context.DeadlineExceeded)
		other.Release()
		require.NoError(t, server.pushBlobWithinBudget(t, budget, strings.Repeat("a", 9<<20)))
	})
}

func TestLargePushOvertakesTheQueuedClonesOfItsRepository(t *testing.T) {
	runWithStore(t, func(t *testing.T, store objstore.Store) {
		server := startInstance(t, store, ingest.Options{})
		const capacity = 1 << 30
		budget, memory := newMemoryBudget(admission.PoolOptions{Capacity: capacity})
		cloneContext := budget.NewContext(t.Context(), "acme/app", admission.Low)
		running, err := memory.Acquire(cloneContext, capacity)
		require.NoError(t, err)
		go func() { _, _ = memory.Acquire(cloneContext, capacity) }() // This clone never releases its memory.
		synctest.Wait()
		time.AfterFunc(30*time.Second, running.Release)
		incompressible := make([]byte, 2*admission.MaxSmallRequestSize)
		_, _ = rand.Read(incompressible)

		require.NoError(t, server.pushBlobWithinBudget(t, budget, string(incompressible)))
	})
}
