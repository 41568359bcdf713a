package uploadpack_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/layers"
	"github.com/veltrane/packlog/internal/maintenance/repack"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repotest"
)

func TestRandomFetchesFromSegmentsAndASnapshotMatchGit(t *testing.T) {
	for seed := range 3 {
		options := repotest.HistoryOptions{Seed: uint64(seed), CommitCount: 60, Clock: repotest.Clock(seed), Format: object.Format(seed % 2)}
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			history := repotest.GenerateHistory(t, options)
			compareFetches(t, history, options, storeSegmentsAndSnapshot(t, history), 40)
		})
	}
}

func storeSegmentsAndSnapshot(t *testing.T, history *repotest.History) objstore.Store {
	store := objstore.NewMemory()
	repo := repotest.OpenRepository(t, store)
	for _, index := range []int{15, 30, 45} {
		repotest.CreateRefs(t, repo, history.Git, map[string]object.ID{fmt.Sprint("refs/segments/", index): history.Commits[index]})
		repotest.OptimizePacksExcept(t, repo, history.Commits[index], odb.IsOptimized)
	}
	refs := map[string]object.ID{}
	for name := range strings.FieldsSeq(history.Run(t, "", "for-each-ref", "--format=%(refname)")) {
		refs[name] = history.ResolveRevision(t, name)
	}
	repotest.CreateRefs(t, repo, history.Git, refs)
	storeSnapshot(t, store, repo)
	require.NotNil(t, repo.OpenRecentTrees(t.Context(), repo.Log.NewCursor().State))
	return store
}

func storeSnapshot(t *testing.T, store objstore.Store, repo *repository.Repository) {
	state := repo.Log.NewCursor().State
	plan := layers.NewPlan(state, 0, time.Now())
	layer, options := plan.Layer, layers.Options{Options: repack.Options{Format: state.Format}, MaxBytes: 1 << 30, MaxPackBytes: 1 << 30}
	require.NoError(t, layers.Build(t.Context(), repo.OpenObjects(state), &plan, options, func(output *repack.Result) error {
		output.Pack.Base, output.Pack.Key = state.Slot, keys.GetPackKey(repo.Name, state.Slot, [32]byte{byte(len(layer.Packs))})
		layer.Packs = append(layer.Packs, output.Pack)
		return store.Put(t.Context(), output.Pack.Key, output.NewReader())
	}))
	result, err := repo.Log.Writer.SubmitDurable(t.Context(), plan.NewOperation(&layer), nil)
	require.NoError(t, err)
	require.True(t, repository.HasTreeCache(result.State))
}
