package repotest

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/gittest"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/repack"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
)

// commitsPerPush is the number of commits in each push of StoreHistory.
const commitsPerPush = 4

// OpenRepository returns the test repository of store on a new, cold instance.
func OpenRepository(t testing.TB, store objstore.Store) *repository.Repository {
	t.Helper()
	instance, err := node.New(store, node.Options{})
	require.NoError(t, err)
	t.Cleanup(instance.Close)
	return instance.Repositories.Open("test/repository")
}

// StoreHistory returns a store with history in many small pushes, of which
// those with the first compactedCount commits have been compacted.
func StoreHistory(t testing.TB, history *History, compactedCount int) objstore.Store {
	t.Helper()
	store := objstore.NewMemory()
	repo := OpenRepository(t, store)
	for first := 0; first < len(history.Commits); first += commitsPerPush {
		end := min(first+commitsPerPush, len(history.Commits))
		refs := map[string]object.ID{}
		for index := first; index < end; index++ {
			refs[fmt.Sprint("refs/commits/", index)] = history.Commits[index]
		}
		CreateRefs(t, repo, history.Git, refs)
		if first < compactedCount && compactedCount <= end {
			CompactPacks(t, repo, history.Commits[end-1])
		}
	}
	refs := map[string]object.ID{}
	for line := range strings.Lines(history.Run(t, "", "show-ref", "--heads", "--tags")) {
		fields := strings.Fields(line)
		id, err := history.Format.ParseID(fields[0])
		require.NoError(t, err)
		refs[fields[1]] = id
	}
	CreateRefs(t, repo, history.Git, refs)
	return store
}

// CreateRefs pushes new refs, with the thin pack that git would send from source.
func CreateRefs(t testing.TB, repo *repository.Repository, source gittest.Git, refs map[string]object.ID) {
	t.Helper()
	state, err := repo.Log.ReadState(t.Context(), repolog.Fresh)
	require.NoError(t, err)
	request := ingest.Request{Format: source.Format}
	var revisions strings.Builder
	for name, id := range refs {
		request.Updates = append(request.Updates, repostate.RefUpdate{Name: name, New: id})
		fmt.Fprintf(&revisions, "%s\n", id)
	}
	for ref := range state.MustViewRefs().All() {
		fmt.Fprintf(&revisions, "^%s\n", ref.ID)
	}
	request.Pack = strings.NewReader(source.Run(t, revisions.String(),
		"pack-objects", "--revs", "--thin", "--delta-base-offset", "--no-reuse-delta", "--stdout"))
	result, err := ingest.NewService(ingest.Options{}).Push(t.Context(), repo, request)
	require.NoError(t, err)
	require.True(t, result.Verdict.IsAccepted(), result.Verdict)
}

// CompactPacks replaces the live packs with one that has a commit graph and bitmaps.
func CompactPacks(t testing.TB, repo *repository.Repository, head object.ID) {
	t.Helper()
	OptimizePacksExcept(t, repo, head, func(*repostate.Pack) bool { return false })
}

// OptimizePacksExcept is CompactPacks for the live packs that isKept does not select.
func OptimizePacksExcept(t testing.TB, repo *repository.Repository, head object.ID, isKept func(*repostate.Pack) bool) {
	t.Helper()
	state, err := repo.Log.ReadState(t.Context(), repolog.Fresh)
	require.NoError(t, err)
	inputs := slices.DeleteFunc(slices.Clone(state.Packs), isKept)
	options := repack.Options{Format: state.Format, Tips: []object.ID{head}}
	for ref := range state.MustViewRefs().All() {
		options.Tips = append(options.Tips, ref.ID)
	}
	output, err := repack.OptimizePacks(t.Context(), repo.OpenObjects(state), inputs, options)
	require.NoError(t, err)
	defer output.Close()
	operation := repostate.Operation{ValidatedAt: state.Slot, Pack: output.Pack, Replace: &repostate.Replace{}}
	for _, pack := range inputs {
		operation.Replace.Inputs = append(operation.Replace.Inputs, pack.Key)
	}
	result, err := repo.Log.Writer.SubmitDurable(t.Context(), operation, output.NewReader())
	require.NoError(t, err)
	require.True(t, result.Verdict.IsAccepted(), result.Verdict)
}
