package e2e

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
)

func TestUsageFollowsForksAndRenamesUntilTheNamespaceIsPurged(t *testing.T) {
	t.Parallel()
	cluster, store := startFixtureCluster(t)
	client, operator := newAPIClient(t, cluster), cluster.NewWorkspace(t)
	for _, name := range []string{"globex/app", "globex/shared", "globex-other/app"} {
		client.call(http.StatusCreated, "POST ", jsonObject{"name": name})
		client.commitFile(name, "main", "", "file", name)
		address := fmt.Sprintf("%s/%s.git/info/lfs/objects/%x", cluster.URL, name, sha256.Sum256([]byte("large")))
		require.Equal(t, http.StatusOK, sendHTTPRequest(t, "PUT", address, cluster.Token, "large").status)
	}
	getUsage := func(description jsonObject) []any {
		return []any{description["owned_bytes"], description["shared_bytes"], description["lfs_bytes"], description["shared_lfs_bytes"]}
	}
	size := client.get("/globex/app")["size"]
	for source, fork := range map[string]string{"globex/app": "globex/fork", "globex/shared": "initech/copy"} {
		description := client.call(http.StatusCreated, "POST /"+source+"/fork", jsonObject{"name": fork})
		require.Equal(t, []any{0.0, description["size"], 0.0, 5.0}, getUsage(description))
	}
	operator.RunPacklog("repo", "fork", "globex/fork", "globex/nested")
	operator.RunPacklog("repo", "rename", "globex/app", "globex/renamed")
	operator.RunPacklog("repo", "rename", "globex/fork", "globex/renamed-fork")
	require.Equal(t, []any{size, 0.0, 5.0, 0.0}, getUsage(client.get("/globex/renamed")))
	require.Equal(t, []any{0.0, size, 0.0, 5.0}, getUsage(client.get("/globex/renamed-fork")))

	requireFailure(t, operator.TryPacklog("namespace", "purge", "globex"), "6 names of globex cannot be undone")
	requireFailure(t, operator.TryPacklog("namespace", "purge", "glob*", "--yes"), "invalid namespace")
	requireFailure(t, operator.TryPacklog("namespace", "purge", "/", "--yes"), "invalid namespace")
	requireFailure(t, operator.TryPacklog("namespace", "erase-logs", "globex-other", "--yes"), "because of 1 of 1 names")
	requireFailure(t, operator.TryPacklog("namespace", "purge", "Globex/", "--yes"), "because of 1 of 6 names")
	require.Equal(t, "globex/shared", CloneRepository(t, cluster.GetRemote("initech/copy")).ReadFile("file"))
	operator.RunPacklog("namespace", "purge", "initech", "--yes", "--no-wait")
	require.JSONEq(t, `{"names": 6, "remaining": [], "final": false}`, operator.RunPacklog("namespace", "purge", "globex", "--yes", "--no-wait", "--json"))
	for _, root := range []string{"uploads/", "packs/", "lfs/", "derived/", "hints/"} {
		for _, key := range maintenancetest.ListKeys(t, store, root) {
			require.True(t, strings.HasPrefix(key, root+"globex-other/") || strings.HasSuffix(key, ".manifest"), key)
		}
	}

	requireFailure(t, operator.TryPacklog("namespace", "erase-logs", "globex", "--yes"), "because of 1 of 6 names") // The log of the fork has the copied refs.
	operator.RunPacklog("namespace", "erase-logs", "initech", "--yes")
	require.Contains(t, operator.RunPacklog("namespace", "erase-logs", "globex", "--yes"), "Not final")
	for _, key := range maintenancetest.ListKeys(t, store, "") {
		if strings.Contains(key, "/globex/") {
			content, _ := store.Get(t.Context(), key, objstore.Range{})
			require.NotContains(t, string(content), "refs/heads/", key)
			require.NotContains(t, key, "uploads/")
		}
	}
	require.NotContains(t, operator.RunPacklog("log", "globex/shared", "--all"), "refs/heads/")
	client.call(http.StatusCreated, "POST ", jsonObject{"name": "globex/shared"})
	client.commitFile("globex/shared", "main", "", "file", "new tenant")
	operator.RunPacklog("verify", "--prefix", "globex")
	require.Equal(t, "globex-other/app", CloneRepository(t, cluster.GetRemote("globex-other/app")).ReadFile("file"))
}
