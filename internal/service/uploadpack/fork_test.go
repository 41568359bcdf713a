package uploadpack_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/gittest"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository/repotest"
	"github.com/veltrane/packlog/internal/service/uploadpack"
)

// commitFiles adds a commit to main that writes fileCount files, and returns its ID.
func commitFiles(t *testing.T, git gittest.Git, parent object.ID, fileCount int, text string) object.ID {
	var stream strings.Builder
	stream.WriteString("commit refs/heads/main\ncommitter C <c@example.com> 1 +0000\ndata 0\n")
	if !parent.IsZero() {
		fmt.Fprintln(&stream, "from", parent)
	}
	for index := range fileCount {
		fmt.Fprintf(&stream, "M 644 inline %d/%d\ndata <<END\n%d %s\nEND\n", index%50, index, index, text)
	}
	git.Run(t, stream.String(), "fast-import", "--quiet")
	return git.ResolveRevision(t, "main")
}

func TestForkIsServedFromTheLaterRepackOfItsSource(t *testing.T) {
	t.Parallel()
	store := objstore.NewMemory()
	recorder := storetest.NewRecorder(store, 0)
	startInstance := func() *node.Node {
		instance, err := node.New(recorder, node.Options{})
		require.NoError(t, err)
		t.Cleanup(instance.Close)
		return instance
	}
	git, writer := gittest.InitGit(t, object.SHA1), startInstance()
	source := writer.Repositories.Open("test/source")
	shared := commitFiles(t, git, object.ID{}, 4200, "shared")
	repotest.CreateRefs(t, source, git, map[string]object.ID{"refs/heads/main": shared})
	_, err := writer.Admin.Fork(t.Context(), "", source.Name, "test/fork")
	require.NoError(t, err)
	later := commitFiles(t, git, shared, 100, "later")
	repotest.CreateRefs(t, source, git, map[string]object.ID{"refs/heads/later": later})
	repotest.CompactPacks(t, source, later)
	repackedKey := source.Log.NewCursor().State.Packs[0].Key

	fetchFromFork := func(id object.ID) (response, error) {
		recorder.Reset()
		instance := startInstance()
		body := encodeFetch(object.SHA1, "want "+id.String()+"\ndone\n")
		return sendRequest(t, instance.UploadPack, instance.Repositories.Open("test/fork"), uploadpack.Request{Version: 2}, body)
	}
	requireClone := func() {
		answer, err := fetchFromFork(shared)
		require.NoError(t, err)
		client := gittest.InitGit(t, object.SHA1)
		client.Run(t, string(answer.pack), "index-pack", "--stdin")
		require.Len(t, client.ListIDs(t, "", "rev-list", "--objects", shared.String()), answer.countObjects(t))
		require.True(t, slices.ContainsFunc(recorder.GetStats().Requests, func(request objstore.Request) bool { return request.Key == repackedKey }))
	}
	requireClone()
	_, err = fetchFromFork(later)
	require.ErrorContains(t, err, "not our ref")
	require.NoError(t, store.Delete(t.Context(), repackedKey))
	requireClone()
}
