package ingest_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/service/ingest"
)

func TestOnlyNewObjectsOfAShallowClientAreStored(t *testing.T) {
	unchanged, base := newBlob("unchanged"), newBlob("base")
	oldTree, added := newTree(unchanged, base), newBlob("base and more").withDeltaBase(base)
	parent, tree := newCommit(oldTree), newTree(unchanged, base, added)
	child := newCommit(tree, parent)
	for isShallow, expectedCount := range map[bool]uint32{true: 4, false: 5} {
		t.Run(fmt.Sprint("shallow=", isShallow), func(t *testing.T) {
			runWithStore(t, func(t *testing.T, store objstore.Store) {
				server := startInstance(t, store, ingest.Options{})
				server.updateRef("refs/heads/main", zeroID, parent.id, parent, oldTree, unchanged, base)
				request := newRequest(t, topicBranch, zeroID, child.id, child, tree, added, unchanged, base)
				request.IsShallow = isShallow

				result := server.push(request)

				require.True(t, result.Verdict.IsAccepted(), result.Verdict.Message)
				require.Equal(t, expectedCount, result.Pack.ObjectCount)
				requireObjects(t, store, child, tree, added, unchanged, base)
			})
		})
	}
}
