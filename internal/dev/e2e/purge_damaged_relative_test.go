package e2e

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

func TestPurgeExitsWith1AndNamesTheDamagedLogOfARelativeUntilItIsRepaired(t *testing.T) {
	t.Parallel()
	cluster, store := startFixtureCluster(t)
	client, operator := newAPIClient(t, cluster), cluster.NewWorkspace(t)
	client.call(http.StatusCreated, "POST ", jsonObject{"name": "globex/app"})
	client.commitFile("globex/app", "main", "", "file", "secret")
	client.call(http.StatusCreated, "POST /globex/app/fork", jsonObject{"name": "initech/copy"})
	client.commitFile("initech/copy", "first", "", "file", "first")
	client.commitFile("initech/copy", "second", "", "file", "second")
	operator.RunPacklog("repo", "delete", "globex/app", "--yes")
	require.NoError(t, store.Put(t.Context(), keys.GetSlotKey("initech/copy", 2), objstore.NewBody([]byte("damaged"))))
	require.NoError(t, store.Delete(t.Context(), keys.GetTailKey("initech/copy")))
	requirePurgeResults := func(expectedExitCode int, expectedOutput string) {
		for _, arguments := range [][]string{{"purge", "globex/app", "--all-unreachable"}, {"namespace", "purge", "globex", "--yes"}} {
			result := operator.TryPacklog(append(arguments, "--no-wait", "--quiet")...)
			require.Equal(t, expectedExitCode, result.ExitCode, result.Stderr)
			require.Contains(t, result.Stdout+result.Stderr, expectedOutput)
		}
	}

	requirePurgeResults(1, "read slot 2 of initech/copy: damaged")
	operator.RunPacklog("repair", "initech/copy")
	requirePurgeResults(4, "kept by the repository initech/copy")
}
