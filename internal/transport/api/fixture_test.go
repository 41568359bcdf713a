package api

import (
	"bytes"
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack/packtest"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
)

// literalHistory stores objects byte for byte in testRepository, as an import of malformed history does.
type literalHistory struct {
	*maintenancetest.Instance
	builder packtest.Builder
}

func runWithHistory(t *testing.T, test func(*testing.T, *literalHistory)) {
	synctest.Test(t, func(t *testing.T) {
		test(t, &literalHistory{Instance: maintenancetest.StartInstance(t, objstore.NewMemory())})
	})
}

func (h *literalHistory) addObject(objectType object.Type, content string) object.ID {
	h.builder.AddObject(objectType, []byte(content))
	return object.SHA1.HashObject(objectType, []byte(content))
}

func formatEntry(mode object.Mode, name string, id object.ID) string {
	var raw [20]byte
	copy(raw[:], id.Bytes())
	return fmt.Sprintf("%o %s\x00%s", mode, name, raw[:])
}

// createBranch pushes the added objects, and a commit whose root tree has the content rootEntries.
func (h *literalHistory) createBranch(t *testing.T, branch, rootEntries string, parents ...object.ID) object.ID {
	signature := []byte("Test <> 1700000000 +0000")
	commit := object.Commit{Tree: h.addObject(object.TypeTree, rootEntries), Parents: parents, Author: signature, Committer: signature}
	id := h.addObject(object.TypeCommit, string(object.EncodeCommit(commit)))
	result, err := h.Node.Ingester.Push(t.Context(), h.Open(testRepository), ingest.Request{
		Updates: []repostate.RefUpdate{{Name: "refs/heads/" + branch, New: id}}, Pack: bytes.NewReader(h.builder.BuildPack()), OnMalformedObject: func(error) {},
	})
	require.NoError(t, err)
	require.Zero(t, result.Verdict)
	h.builder = packtest.Builder{}
	return id
}
