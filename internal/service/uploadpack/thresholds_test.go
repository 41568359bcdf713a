package uploadpack_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repotest"
	"github.com/veltrane/packlog/internal/service/uploadpack"
)

// Indexing, reading, repacking or encoding changes its method at each of these sizes. The versions of one file cross it in both directions.
func TestFileAtEachSizeThresholdIsPushedRepackedAndFetched(t *testing.T) {
	thresholds := []int{128, 512, 4 << 10, 16 << 10, 32 << 10, 64 << 10, 128 << 10, 256 << 10, 512 << 10, 1 << 20}
	if os.Getenv("TEST_LONG") != "" {
		thresholds = append(thresholds, 2<<20, 3<<20, 4<<20, 8<<20, 16<<20, 32<<20, 64<<20)
	}
	for _, threshold := range thresholds {
		t.Run(fmt.Sprint(threshold, " bytes"), func(t *testing.T) {
			history, content := storeLinearHistory(t, 5), make([]byte, threshold+2)
			history.git.Run(t, "", "config", "core.compression", "0")
			_, _ = rand.NewChaCha8([32]byte{}).Read(content)
			commits := history.commits[4:]
			for index, size := range []int{threshold - 1, threshold + 1, threshold + 2, threshold} {
				history.git.Run(t, fmt.Sprintf("commit refs/heads/main\ncommitter C <c@example.com> %d +0000\ndata 0\nfrom %s\nM 644 inline large\ndata %d\n%s\n",
					200+index, commits[index], size, content[:size]), "fast-import", "--quiet", "--depth=0")
				commits = append(commits, history.git.ResolveRevision(t, "main"))
				repotest.CreateRefs(t, history.repo, history.git, map[string]object.ID{fmt.Sprint("refs/tags/", index): commits[index+1]})
			}

			requireFetchesOfEachVersion(t, history, commits[1:])
			repotest.CompactPacks(t, history.repo, commits[3])
			repotest.CompactPacks(t, history.repo, commits[4])
			requireFetchesOfEachVersion(t, history, commits[1:])
			requireWholeEntry(t, history, history.git.ResolveRevision(t, "main:large"))
		})
	}
}

func TestRepackKeepsLargeDeltaThatSkipsAVersion(t *testing.T) {
	if os.Getenv("TEST_LONG") == "" {
		t.Skip("TEST_LONG is not set")
	}
	history, content := storeLinearHistory(t, 5), make([]byte, 17<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	commits := history.commits[4:]
	for index := range 3 {
		size := len(content) - 2 + index
		history.git.Run(t, fmt.Sprintf("commit refs/heads/main\ncommitter C <c@example.com> 200 +0000\ndata 0\nfrom %s\nM 644 inline large\ndata %d\n%s\n",
			commits[index], size, content[:size]), "fast-import", "--quiet")
		commits = append(commits, history.git.ResolveRevision(t, "main"))
	}
	repotest.CreateRefs(t, history.repo, history.git, map[string]object.ID{"refs/tags/first": commits[1]})
	repotest.CreateRefs(t, history.repo, history.git, map[string]object.ID{"refs/tags/third": commits[3]})
	for range 2 {
		repotest.CompactPacks(t, history.repo, commits[3])

		actual, err := sendRequest(t, newService(uploadpack.Options{}), history.repo, requestV2,
			history.encodeFetch(fmt.Sprint("ofs-delta|thin-pack|have ", commits[1], "|want ", commits[3])))

		require.NoError(t, err)
		state := history.repo.Log.NewCursor().State
		entries, err := history.repo.OpenObjects(state).ReadEntries(t.Context(), state.Packs[0])
		require.NoError(t, err)
		deltas, err := history.repo.OpenObjects(state).ReadLargeForwardDeltas(t.Context(), state.Packs[0], entries, 16<<20)
		require.NoError(t, err)
		oldest, newest := history.git.ResolveRevision(t, "main~2:large"), history.git.ResolveRevision(t, "main:large")
		require.Contains(t, deltas, odb.DeltaKey{ID: newest, BaseID: oldest})
		c := comparison{history: &repotest.History{Git: history.git}, repo: history.repo}
		received := c.listObjects(t, actual.pack, newIDSet(history.listObjects(t, commits[1].String())))
		require.Subset(t, slices.Collect(maps.Keys(received)), history.listObjects(t, "main~2..main"))
		require.Less(t, len(actual.pack), 16<<10)
	}
}

func newIDSet(ids []object.ID) map[object.ID]bool {
	set := map[object.ID]bool{}
	for _, id := range ids {
		set[id] = true
	}
	return set
}

// requireWholeEntry requires that a depth-1 clone can copy the entry of id.
func requireWholeEntry(t *testing.T, history *linearHistory, id object.ID) {
	t.Helper()
	state := history.repo.Log.NewCursor().State
	entries, err := history.repo.OpenObjects(state).ReadEntries(t.Context(), state.Packs[0])
	require.NoError(t, err)
	require.True(t, slices.ContainsFunc(entries, func(entry pack.Entry) bool { return entry.ID == id && entry.BaseOffset == 0 }))
}

func requireFetchesOfEachVersion(t *testing.T, history *linearHistory, commits []object.ID) {
	t.Helper()
	c := comparison{history: &repotest.History{Git: history.git}, repo: repotest.OpenRepository(t, history.store), service: newService(uploadpack.Options{})}
	requireFetch := func(arguments string, clientObjects map[object.ID]bool, revisions ...string) (packSize int) {
		actual, err := sendRequest(t, c.service, c.repo, requestV2, history.encodeFetch("ofs-delta|thin-pack|"+arguments))
		require.NoError(t, err, arguments)
		received := slices.DeleteFunc(slices.Collect(maps.Keys(c.listObjects(t, actual.pack, clientObjects))), func(id object.ID) bool { return clientObjects[id] })
		require.ElementsMatch(t, history.listObjects(t, revisions...), received, arguments)
		return len(actual.pack)
	}
	tip := commits[len(commits)-1].String()
	requireFetch("want "+tip, nil, tip)
	for index, commit := range commits[1:] {
		parent := commits[index].String()
		clientObjects := newIDSet(history.listObjects(t, parent))
		requireFetch(fmt.Sprint("deepen 1|want ", commit), nil, "--no-walk", commit.String())
		require.Less(t, requireFetch(fmt.Sprint("have ", parent, "|want ", commit), clientObjects, commit.String(), "^"+parent), 16<<10)
	}
}

func (h *linearHistory) listObjects(t *testing.T, revisions ...string) []object.ID {
	return h.git.ListIDs(t, "", append([]string{"rev-list", "--objects", "--no-object-names"}, revisions...)...)
}
