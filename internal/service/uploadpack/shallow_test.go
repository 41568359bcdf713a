package uploadpack_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repotest"
	"github.com/veltrane/packlog/internal/service/uploadpack"
)

func TestShallowFetchSurvivesPurgeOfAnotherBranch(t *testing.T) {
	t.Parallel()
	for _, arguments := range []string{"deepen 9|have <5>|", "deepen-since 1|have <5>|", "deepen 2147483647|shallow <5>|have <5>|done|"} {
		t.Run(arguments, func(t *testing.T) {
			history := storeLinearHistory(t, 1)
			for index := 1; index < 5; index++ {
				repotest.CreateRefs(t, history.repo, history.git, map[string]object.ID{fmt.Sprint("refs/heads/", index): history.commits[index]})
			}
			stale := repotest.OpenRepository(t, history.store)
			state, err := stale.Log.ReadState(t.Context(), repolog.Fresh)
			require.NoError(t, err)
			// The walk from <3> finds the pack of <1> deleted, and moves to packs that lack <4> and <5>.
			for _, index := range []int{1, 2, 4} {
				data, err := history.store.Get(t.Context(), state.Packs[index].Key, objstore.Range{})
				require.NoError(t, err)
				stale.SeedCache(state.Packs[index], objstore.NewBody(data[:state.Packs[index].Size]))
			}
			pruneToFirstPack(t, history, state)
			repotest.CreateRefs(t, history.repo, history.git, map[string]object.ID{"refs/heads/2": history.commits[2]})
			repotest.CompactPacks(t, history.repo, history.commits[2])
			require.NoError(t, history.store.Delete(t.Context(), state.Packs[0].Key))

			body := encodeFetch(object.SHA1, history.expandText("want <3>|have <2>|"+arguments))
			actual, err := sendRequest(t, newService(uploadpack.Options{}), stale, requestV2, body)

			require.NoError(t, err)
			require.Equal(t, 3, actual.countObjects(t))
			require.NotContains(t, actual.lines, history.expandText("unshallow <5>"))
		})
	}
}
