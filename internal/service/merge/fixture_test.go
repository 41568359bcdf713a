package merge_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/gittest"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
)

const testRepository = "acme/app"

// files maps each path to its content. A prefix such as "100755:" sets the mode.
type files map[string]string

// historyWriter describes commits to "git fast-import".
type historyWriter struct {
	script strings.Builder
	// timeOffset is added to the time of the next commits, in seconds.
	timeOffset int
}

// addCommit points branch to a commit whose tree holds exactly content.
func (w *historyWriter) addCommit(branch string, content files, parents ...string) {
	fmt.Fprintf(&w.script, "commit refs/heads/%s\ncommitter Test <> %d +0000\ndata %d\n%[1]s\n", branch, 1700000000+w.timeOffset, len(branch))
	for _, parent := range parents {
		fmt.Fprintf(&w.script, "merge refs/heads/%s\n", parent)
	}
	for _, path := range slices.Sorted(maps.Keys(content)) {
		mode, data, hasMode := strings.Cut(content[path], ":")
		if !hasMode {
			mode, data = "100644", content[path]
		}
		fmt.Fprintf(&w.script, "M %s inline %s\ndata %d\n%s\n", mode, path, len(data), data)
	}
}

func (w *historyWriter) createRepository(t *testing.T) gittest.Git {
	git := gittest.InitGit(t, object.SHA1)
	git.Run(t, w.script.String(), "fast-import", "--quiet")
	return git
}

// exportBranches returns a function that pushes the branches of git to a new store.
func exportBranches(t *testing.T, git gittest.Git) func(*testing.T) objstore.Store {
	var updates []repostate.RefUpdate
	ids := git.ListIDs(t, "", "for-each-ref", "refs/heads/")
	for index, name := range strings.Fields(git.Run(t, "", "for-each-ref", "--format=%(refname)", "refs/heads/")) {
		updates = append(updates, repostate.RefUpdate{Name: name, New: ids[index]})
	}
	encodedPack := git.Run(t, gittest.FormatLines("", ids), "pack-objects", "--revs", "--delta-base-offset", "--stdout")
	return func(t *testing.T) objstore.Store {
		store := objstore.NewMemory()
		pushUpdates(t, startNode(t, store), ingest.Request{Updates: updates, Pack: strings.NewReader(encodedPack)})
		return store
	}
}

func startNode(t *testing.T, store objstore.Store) *node.Node {
	instance, err := node.New(store, node.Options{})
	require.NoError(t, err)
	t.Cleanup(instance.Close)
	return instance
}

func pushUpdates(t *testing.T, instance *node.Node, request ingest.Request) {
	result, err := instance.Ingester.Push(t.Context(), instance.Repositories.Open(testRepository), request)
	require.NoError(t, err)
	require.Equal(t, repostate.Verdict{}, result.Verdict)
}
