package browse_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/repository/repotest"
	"github.com/veltrane/packlog/internal/repository/revwalk"
	"github.com/veltrane/packlog/internal/service/browse"
)

// Consecutive pages come from layouts in which no commit, some commits and all commits have a changed-path index.
func TestPathHistoryEqualsGitLogInEveryLayout(t *testing.T) {
	const commitCount = 120
	for seed := range 3 {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			history := repotest.GenerateHistory(t, repotest.HistoryOptions{
				Seed: uint64(seed), CommitCount: commitCount, Clock: repotest.Clock(seed), Format: object.Format(seed % 2),
			})
			var readers []*browse.Reader
			for _, compactedCount := range []int{commitCount, 0, commitCount / 2} {
				repo := repotest.OpenRepository(t, repotest.StoreHistory(t, history, compactedCount))
				state, err := repo.Log.ReadState(t.Context(), repolog.Fresh)
				require.NoError(t, err)
				require.Equal(t, compactedCount > 0, slices.ContainsFunc(state.Packs, func(listed *repostate.Pack) bool { return storedpack.HasPathIndex(listed.Summary) }))
				readers = append(readers, browse.NewReader(repo.Log, state, repo.OpenObjects(state)))
			}
			paths := strings.Fields("absent README/below " + history.Run(t, "", "log", "--format=", "--name-only", "--no-renames", "-t", "main"))
			slices.Sort(paths)
			for index, path := range slices.Compact(paths) {
				actual := []object.ID{}
				query := browse.HistoryQuery{Start: revwalk.HistoryPosition{Tip: history.Commits[commitCount-1]}, Path: path, Limit: []int{1, 3, 1000}[index%3]}
				for page := 0; !query.Start.Tip.IsZero(); page++ {
					ids, next, err := readers[page%len(readers)].ListHistory(t.Context(), query)
					require.NoError(t, err)
					actual, query.Start = append(actual, ids...), next
				}
				require.Equal(t, append([]object.ID{}, history.ListIDs(t, "", "rev-list", "main", "--", path)...), actual, path)
			}
		})
	}
}
