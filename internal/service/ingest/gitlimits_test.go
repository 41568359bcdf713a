package ingest_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/refname"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
)

// newDirectory returns a tree that holds subtrees as directory-0, directory-1 and so on.
func newDirectory(subtrees ...testObject) testObject {
	var entries []object.TreeEntry
	for index, subtree := range subtrees {
		entries = append(entries, object.TreeEntry{Name: fmt.Appendf(nil, "directory-%d", index), Mode: object.ModeTree, ID: subtree.id})
	}
	return newObject(object.TypeTree, object.EncodeTree(entries))
}

// nestTree returns levelCount trees that enclose tree, the outermost first.
func nestTree(tree testObject, levelCount int) []testObject {
	trees := make([]testObject, levelCount)
	for index := range slices.Backward(trees) {
		tree = newDirectory(tree)
		trees[index] = tree
	}
	return trees
}

// pushTrees pushes a commit of trees[0] to a new branch.
func (i *instance) pushTrees(trees []testObject, parents ...testObject) repostate.Verdict {
	commit := newCommit(trees[0], parents...)
	return i.push(newRequest(i.t, "refs/heads/"+commit.id.String(), zeroID, commit.id, append([]testObject{commit}, trees...)...)).Verdict
}

func TestTreeDepthIsLimitedInOnePush(t *testing.T) {
	runWithStore(t, func(t *testing.T, store objstore.Store) {
		server, leaf := startInstance(t, store, ingest.Options{}), newTree()
		trees := append(nestTree(leaf, object.MaxTreeDepth+1), leaf)
		require.Contains(t, server.pushTrees(trees).Message, "depth of tree "+leaf.id.String())
		require.Contains(t, server.pushTrees(append([]testObject{leaf}, trees...)).Message, "depth of tree", "a later push could refer to an unreachable tree")
		server.requireNoWrite()
		require.Zero(t, server.pushTrees(trees[1:]))
	})
}

func TestTreeDepthIsLimitedAcrossPushes(t *testing.T) {
	runWithStore(t, func(t *testing.T, store objstore.Store) {
		server, leaf := startInstance(t, store, ingest.Options{}), newTree()
		trees := append(nestTree(leaf, object.MaxTreeDepth+1), leaf)
		require.Zero(t, server.pushTrees(trees[700:]))
		require.Zero(t, server.pushTrees(trees[1:700]))
		parent, expected := newCommit(trees[1]), "depth of tree "+leaf.id.String()

		server = startInstance(t, store, ingest.Options{})
		require.Contains(t, server.pushTrees(trees[:1]).Message, expected)
		require.Contains(t, server.pushTrees(trees[:1], parent).Message, expected)
		// The delta copies the deep entry from its base, and lies one level below that base.
		inheriting := newDirectory(trees[2], leaf).withDeltaBase(trees[1])
		require.Contains(t, server.pushTrees([]testObject{newDirectory(inheriting), inheriting}, parent).Message, expected)
		require.Zero(t, server.pushTrees([]testObject{inheriting}, parent))
		shallow := newDirectory(leaf, leaf).withDeltaBase(trees[1])
		require.Zero(t, server.pushTrees([]testObject{newDirectory(shallow), shallow}, parent))
	})
}

func TestUnchangedSubtreesAreNotWalked(t *testing.T) {
	runWithStore(t, func(t *testing.T, store objstore.Store) {
		leaf := newTree()
		trees := append(nestTree(leaf, 50), leaf)
		require.Zero(t, startInstance(t, store, ingest.Options{}).pushTrees(trees))
		var options ingest.Options
		options.Limits.MaxObjectCount = 20
		server, parent, changed := startInstance(t, store, options), newCommit(trees[0]), newDirectory(trees[4], leaf)
		require.Zero(t, server.pushTrees(append(nestTree(changed, 3), changed), parent))
		require.Contains(t, server.pushTrees(append(nestTree(changed, 4), changed), parent).Message, "count of moved trees")
	})
}

func TestRefThatClientsCannotStoreIsRefusedButDeletable(t *testing.T) {
	longest := "refs/heads/agent/" + strings.Repeat("a", refname.MaxComponentLength)
	for _, name := range []string{longest + "a", longest + "a/work", "refs/heads/HEAD/work"} {
		runWithStore(t, func(t *testing.T, store objstore.Store) {
			server, root := startInstance(t, store, ingest.Options{}), newSnapshot("root")
			server.updateRef(longest, zeroID, root[0].id, root...)
			verdict := server.push(newRequest(t, name, zeroID, root[0].id)).Verdict
			require.Equal(t, name, verdict.Ref)
			require.Contains(t, verdict.Message, "invalid ref name")

			// The log accepts the name, so that verify accepts the logs that hold it.
			server.submitOperation(repostate.Operation{Push: &repostate.Push{Updates: []repostate.RefUpdate{{Name: name, New: root[0].id}}}})
			server.updateRef(name, root[0].id, zeroID)
		})
	}
}
