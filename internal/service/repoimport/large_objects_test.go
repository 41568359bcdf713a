package repoimport

import (
	"context"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/lfspointer"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/repack"
	"github.com/veltrane/packlog/internal/objstore"
)

func TestMissingLargeObjectsDoNotDependOnBatchesOrInterruptions(t *testing.T) {
	const commitCount = 12
	for _, hasServerURL := range []bool{false, true} {
		git := createWorkTree(t)
		var script strings.Builder
		var expectedOIDs []string
		for index := range commitCount {
			oid := fmt.Sprintf("%064x", index)
			fmt.Fprintf(&script, "commit refs/heads/models\ncommitter Test <> 1700000000 +0000\ndata 0\nM 644 inline .gitattributes\ndata <<END\n*.bin filter=lfs\nEND\n"+
				"M 644 inline model.%s\ndata <<END\n%sEND\n", []string{"bin", "txt"}[index%2], lfspointer.ListSpellings(oid, 1)[0])
			if index%2 == 0 && !hasServerURL {
				expectedOIDs = append(expectedOIDs, oid)
			}
		}
		if hasServerURL {
			script.WriteString("M 644 inline .lfsconfig\ndata <<END\n[lfs]\nurl = https://lfs.example.com/app\nEND\n")
		}
		git.Run(t, script.String(), "fast-import", "--quiet")
		for _, interruptedCommitCount := range []int{0, 1, commitCount / 2, commitCount + 2} {
			runInBubble(t, fmt.Sprintf("URL %t, interruption after %d commits", hasServerURL, interruptedCommitCount), func(t *testing.T) {
				instance := maintenancetest.StartInstance(t, objstore.NewMemory())
				var actualOIDs []string
				importer := Importer{
					Ingester: instance.Node.Ingester, Repository: instance.Open(name), Progress: io.Discard,
					OpenSource: func() (*Source, error) { return OpenSource(t.Context(), git.Directory) },
					BatchLimit: repack.SegmentLimit{ObjectCount: 12, ByteCount: 1 << 20},
				}
				if interruptedCommitCount > 0 {
					ctx, cancel := context.WithCancel(t.Context())
					defer cancel()
					importer.OnBatch = func(storedCount int) {
						if storedCount >= interruptedCommitCount {
							cancel()
						}
					}
					_, err := importer.Run(ctx)
					require.ErrorIs(t, err, context.Canceled)
				}
				importer.OnBatch = func(int) {}
				importer.OnMissingLargeObjects = func(oids []string) { actualOIDs = append(actualOIDs, oids...) }

				_, err := importer.Run(t.Context())

				require.NoError(t, err)
				assert.Equal(t, expectedOIDs, actualOIDs)
			})
		}
	}
}
