package merge_test

import (
	"context"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/service/merge"
)

// runWithLFSObjects calls test once branch 0 of testFork adds pointers to objectCount objects. The pointers have an extension.
func runWithLFSObjects(t *testing.T, objectCount, size int, test func(*testing.T, objstore.Store)) {
	history, pointers, padding := &historyWriter{}, files{}, strings.Repeat("x", size)
	for index := range objectCount {
		name := strconv.Itoa(index)
		pointers[name] = "100644:" + strings.Replace(formatPointer(name+padding), "oid", "ext-0-zip sha256:"+strings.Repeat("b", 64)+"\noid", 1)
	}
	history.addCommit("main", nil)
	history.addCommit("0", pointers, "main")
	newStore := exportBranches(t, history.createRepository(t))
	synctest.Test(t, func(t *testing.T) {
		store := newStore(t)
		instance := maintenancetest.StartInstance(t, store)
		instance.Fork(testRepository, testFork)
		for name := range pointers {
			uploadToFork(t, instance, name+padding)
		}
		test(t, store)
		require.Equal(t, objectCount, instance.Sync(testRepository).LFSObjects.Len())
	})
}

func mergeFork(ctx context.Context, instance *maintenancetest.Instance) error {
	sources := []merge.Source{{Repository: instance.Open(testFork), Revision: "0"}}
	_, err := instance.Node.Merger.MergeSources(ctx, instance.Open(testRepository), merge.Request{Actor: "agent", Ref: mainRef, Sources: sources})
	return err
}

func TestRepeatedMergeContinuesItsCopyOfLFSObjects(t *testing.T) {
	t.Parallel()
	const timeout, maxAttemptCount = 5 * time.Second, 8
	for objectCount, putDelay := range map[int]time.Duration{400: 300 * time.Millisecond, 1: 2 * timeout} {
		runWithLFSObjects(t, objectCount, 1, func(t *testing.T, store objstore.Store) {
			instance := maintenancetest.StartInstance(t, objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
				if request.Kind == objstore.KindPut && strings.HasPrefix(request.Key, keys.GetLFSPrefix(testRepository, 1)) {
					ctxtime.Sleep(ctx, putDelay)
				}
				return send(ctx)
			}))
			err := context.DeadlineExceeded
			for attemptCount := 0; err != nil && attemptCount < maxAttemptCount; attemptCount++ {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				err = mergeFork(ctx, instance)
				cancel()
			}
			require.NoError(t, err)
		})
	}
}

func TestCopiesOfOneMergeFitTheSpool(t *testing.T) {
	const objectCount, size = 4, 2 << 20
	runWithLFSObjects(t, objectCount, size, func(t *testing.T, store objstore.Store) {
		budget := admission.NewBudget(admission.BudgetOptions{Pools: map[admission.Resource]admission.PoolOptions{admission.Disk: {Capacity: objectCount * size}}})
		require.NoError(t, mergeFork(budget.NewContext(t.Context(), testRepository, admission.Low), maintenancetest.StartInstance(t, store)))
	})
}

func TestMergeCopiesTheObjectOfAnUntouchedPointerWithAnExtension(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		instance := maintenancetest.StartInstance(t, objstore.NewMemory())
		base := maintenancetest.NewCommit(strings.Replace(formatPointer("model"), "oid", "ext-0-zip sha256:"+strings.Repeat("b", 64)+"\noid", 1))
		instance.Push(testRepository, "main", maintenancetest.Commit{}, base)
		instance.Fork(testRepository, testFork)
		oid := uploadToFork(t, instance, "model")
		instance.Push(testFork, "0", maintenancetest.Commit{}, base)
		require.NoError(t, mergeFork(t.Context(), instance))
		_, isCopied := instance.Sync(testRepository).LFSObjects.Get(oid)
		require.True(t, isCopied)
	})
}
