package repoimport

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/repack"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository"
)

func TestInterruptedImportResumesAfterItsLastBatch(t *testing.T) {
	git := createWorkTree(t)
	var script strings.Builder
	for index := range 120 {
		fmt.Fprintf(&script, "commit refs/heads/branch-%d\nmark :%d\ncommitter Test <> %d +0000\ndata 0\n", index%3, index+1, 1700000000+index)
		if index%7 == 6 {
			fmt.Fprintf(&script, "merge :%d\n", index)
		}
		for file := range 1 + index/100*8 { // The last commits exceed the estimate of their batch.
			fmt.Fprintf(&script, "M 644 inline file-%d\ndata <<END\nversion %d.%d\nEND\n", index%5+file, index, file)
		}
	}
	git.Run(t, script.String(), "fast-import", "--quiet")
	expectedCount := len(strings.Fields(git.Run(t, "", "rev-list", "--objects", "--all", "--no-object-names")))
	for batchCount, isInterrupted := 1, true; isInterrupted; batchCount++ {
		store := objstore.NewMemory()
		instance := maintenancetest.StartInstance(t, store)
		ctx, cancel := context.WithCancel(t.Context())
		remainingCount := batchCount
		importer := Importer{
			Ingester: instance.Node.Ingester, Repository: instance.Open(name), Progress: io.Discard,
			OpenSource: func() (*Source, error) { return OpenSource(t.Context(), git.Directory) },
			BatchLimit: repack.SegmentLimit{ObjectCount: 100, ByteCount: 1 << 20},
			OnBatch: func(int) {
				if remainingCount--; remainingCount == 0 {
					cancel()
				}
			},
		}

		_, err := importer.Run(ctx)
		if isInterrupted = ctx.Err() != nil; isInterrupted {
			require.Error(t, err)
			assert.Zero(t, instance.Sync(name).Refs.Len())
			_, err = instance.Open(name).SyncExisting(t.Context())
			require.ErrorIs(t, err, repository.ErrNotFound)
			_, err = importer.Run(t.Context())
		} else {
			assert.Greater(t, batchCount, 4)
		}
		cancel()

		require.NoError(t, err)
		_, err = instance.Open(name).SyncExisting(t.Context())
		require.NoError(t, err)
		storedCount := 0
		for _, stored := range instance.Sync(name).Packs {
			assert.LessOrEqual(t, int(stored.ObjectCount), 100)
			storedCount += int(stored.ObjectCount)
		}
		assert.Equal(t, expectedCount, maintenancetest.RequireIntact(t, store, name).ReachableObjectCount)
		assert.LessOrEqual(t, storedCount, expectedCount+20, "only the bases of thin packs are stored twice")
	}
}

// newBundleImporter returns an import of 24 commits that each add 4 KiB, in batches of at most 16 KiB.
func newBundleImporter(t *testing.T, instance *maintenancetest.Instance) *Importer {
	git, random := createWorkTree(t), rand.NewChaCha8([32]byte{})
	var script strings.Builder
	for range 24 {
		content := make([]byte, 4<<10)
		_, _ = random.Read(content)
		fmt.Fprintf(&script, "commit refs/heads/large\ncommitter Test <> 1700000000 +0000\ndata 0\nM 644 inline file\ndata %d\n%s\n", len(content), content)
	}
	git.Run(t, script.String(), "fast-import", "--quiet")
	bundlePath := filepath.Join(t.TempDir(), "bundle")
	git.Run(t, "", "bundle", "create", "--quiet", bundlePath, "large")
	return &Importer{
		Ingester: instance.Node.Ingester, Repository: instance.Open(name), Progress: io.Discard, SpoolDirectory: t.TempDir(),
		OpenSource: func() (*Source, error) { return OpenSource(t.Context(), bundlePath) },
		BatchLimit: repack.SegmentLimit{ObjectCount: 1 << 20, ByteCount: 16 << 10}, OnBatch: func(int) {},
	}
}

func TestBatchesOfABundleAreBoundedByBytes(t *testing.T) {
	store := objstore.NewMemory()
	instance := maintenancetest.StartInstance(t, store)
	importer := newBundleImporter(t, instance)

	_, err := importer.Run(t.Context())

	require.NoError(t, err)
	for _, stored := range instance.Sync(name).Packs {
		assert.LessOrEqual(t, stored.Size, importer.BatchLimit.ByteCount)
	}
	assert.Equal(t, 3*24, maintenancetest.RequireIntact(t, store, name).ReachableObjectCount)
	assert.NoError(t, os.Remove(importer.SpoolDirectory), "the spool directory must be empty")
}

func TestNameOfAnInterruptedImportCanBeDeletedOrPushedTo(t *testing.T) {
	for _, isDeleted := range []bool{false, true} {
		instance := maintenancetest.StartInstance(t, objstore.NewMemory())
		importer := newBundleImporter(t, instance)
		ctx, cancel := context.WithCancel(t.Context())
		importer.OnBatch = func(int) { cancel() }
		_, err := importer.Run(ctx)
		require.Error(t, err)
		_, err = instance.Open(name).SyncExisting(t.Context())
		require.ErrorContains(t, err, "its import has not finished")

		if isDeleted {
			_, err = instance.Node.Admin.Delete(t.Context(), "tester", name)
			require.NoError(t, err)
			assert.False(t, instance.Sync(name).Exists())
		}
		instance.Push(name, "main", maintenancetest.Commit{}, maintenancetest.NewCommit("pushed"))
		_, err = instance.Node.Admin.Describe(t.Context(), name)
		assert.NoError(t, err)
	}
}

func TestImportRemovesOnlyTheDirectoryOfAKilledBundleImport(t *testing.T) {
	running := newBundleImporter(t, maintenancetest.StartInstance(t, objstore.NewMemory()))
	require.NoError(t, os.MkdirAll(filepath.Join(running.SpoolDirectory, "packlog-bundle-killed", "objects"), 0o700))
	next := newBundleImporter(t, maintenancetest.StartInstance(t, objstore.NewMemory()))
	next.SpoolDirectory = running.SpoolDirectory
	runNext := sync.OnceValues(func() (int, error) { return next.Run(t.Context()) })
	running.OnBatch = func(int) {
		_, err := runNext()
		assert.NoError(t, err)
	}

	_, err := running.Run(t.Context())

	require.NoError(t, err)
	assert.NoError(t, os.Remove(running.SpoolDirectory), "the spool directory must be empty")
}
