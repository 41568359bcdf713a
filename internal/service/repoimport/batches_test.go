package repoimport

import (
	"context"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/repack"
	"github.com/veltrane/packlog/internal/objstore"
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
			_, err = importer.Run(t.Context())
		} else {
			assert.Greater(t, batchCount, 4)
		}
		cancel()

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
