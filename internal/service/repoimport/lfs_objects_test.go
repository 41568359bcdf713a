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
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestMissingLFSObjectsDoNotDependOnBatchesOrInterruptions(t *testing.T) {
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
				importer.OnMissingLFSObjects = func(oids []string) { actualOIDs = append(actualOIDs, oids...) }

				_, err := importer.Run(t.Context())

				require.NoError(t, err)
				assert.Equal(t, expectedOIDs, actualOIDs)
			})
		}
	}
}

func TestImportReportsEveryPointerThatABranchCannotCheckOut(t *testing.T) {
	const commit, attributes = "commit refs/heads/main\ncommitter Test <> 1700000000 +0000\ndata 0\n", "M 644 inline .gitattributes\ndata <<END\n*.bin filter=lfs\nEND\n"
	oid := fmt.Sprintf("%064x", 1)
	addPointer := func(path string, size int64) string {
		return fmt.Sprintf("M 644 inline %s\ndata <<END\n%sEND\n", path, lfspointer.ListSpellings(oid, size)[0])
	}
	var filler strings.Builder
	for index := range 12 {
		fmt.Fprintf(&filler, commit+"M 644 inline file\ndata <<END\n%d\nEND\n", index)
	}
	for title, script := range map[string]string{
		"attributes in a later batch": commit + addPointer("models/a.bin", 1) + filler.String() + commit + attributes,
		"rename in a later batch":     commit + attributes + addPointer("a.txt", 1) + filler.String() + commit + "R a.txt a.bin\n",
		"URL only in an old tag": commit + "M 644 inline .lfsconfig\ndata <<END\n[lfs]\nurl = https://lfs.example.com\nEND\nreset refs/tags/v1\nfrom refs/heads/main\n" +
			commit + "D .lfsconfig\n" + attributes + addPointer("a.bin", 1),
		"stored object of another size": commit + attributes + addPointer("a.bin", 9),
	} {
		git := createWorkTree(t)
		git.Run(t, script, "fast-import", "--quiet", "--force")
		for _, batchLimit := range []repack.SegmentLimit{{}, {ObjectCount: 12, ByteCount: 1 << 20}} {
			runInBubble(t, fmt.Sprint(title, batchLimit), func(t *testing.T) {
				instance := maintenancetest.StartInstance(t, objstore.NewMemory())
				if strings.HasPrefix(title, "stored") {
					instance.Submit(name, repostate.Operation{Create: &repostate.Create{}})
					stored := repostate.LFSObject{OID: oid, Size: 1, LFSPrefix: keys.GetLFSPrefix(name, instance.Sync(name).CreatedSlot)}
					instance.Submit(name, repostate.Operation{AddLFSObjects: &repostate.AddLFSObjects{Objects: []repostate.LFSObject{stored}}})
				}
				var actualOIDs []string
				importer := Importer{
					Ingester: instance.Node.Ingester, Repository: instance.Open(name), Progress: io.Discard, BatchLimit: batchLimit, OnBatch: func(int) {},
					OpenSource: func() (*Source, error) { return OpenSource(t.Context(), git.Directory) },
					OnMissingLFSObjects: func(oids []string) {
						assert.Zero(t, instance.Sync(name).Refs.Len(), "a repetition after the refs are set would report nothing")
						actualOIDs = append(actualOIDs, oids...)
					},
				}
				_, err := importer.Run(t.Context())
				require.NoError(t, err)
				assert.Equal(t, []string{oid}, actualOIDs)
			})
		}
	}
}
