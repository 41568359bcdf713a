package ingest_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/service/ingest"
)

func TestInvalidGitmodulesIsInheritedOnlyFromOwnParents(t *testing.T) {
	for _, isNested := range []bool{false, true} {
		newInvalidSnapshot := func(text string, parents ...testObject) []testObject {
			objects := newFileSnapshot(map[string]string{".gitmodules": "[submodule \"a\"]\npath = a\nurl = -a\n", "file": text}, parents...)
			if isNested {
				root := newObject(object.TypeTree, object.EncodeTree([]object.TreeEntry{{Name: []byte("fixture"), Mode: object.ModeTree, ID: objects[1].id}}))
				objects[0] = newCommit(root, parents...)
				objects = append(objects, root)
			}
			return objects
		}
		runWithStore(t, func(t *testing.T, store objstore.Store) {
			server, old := startInstance(t, store, ingest.Options{}), newInvalidSnapshot("old")
			corrected := newSnapshot("corrected", old[0])
			imported := newRequest(t, mainBranch, object.ID{}, corrected[0].id, slices.Concat(old, corrected)...)
			imported.OnMalformedObject = func(error) {}
			require.Zero(t, server.push(imported).Verdict)

			kept, addedAgain := newInvalidSnapshot("kept", old[0]), newInvalidSnapshot("added again", corrected[0])
			require.Contains(t, server.createCheckedRef(topicBranch, slices.Concat(addedAgain, kept)), "submodule url")
			require.Empty(t, server.createCheckedRef(topicBranch, slices.Concat(newInvalidSnapshot("merged", corrected[0], kept[0]), kept, old)))
		})
	}
}
