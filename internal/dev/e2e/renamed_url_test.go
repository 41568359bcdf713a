package e2e

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOldURLWorksWithACredentialHelper(t *testing.T) {
	t.Parallel()
	cluster := GetSharedCluster(t)
	oldName, workspace := pushNewRepository(t, cluster)
	newName, oldURL := NewRepositoryName(), cluster.InstanceURLs[0]+"/"+oldName+".git"
	cluster.NewWorkspace(t).RunPacklog("repo", "rename", oldName, newName)
	helper := "credential.helper=!f() { echo username=x; echo password=" + cluster.Token + "; }; f"

	content := generateRandomBytes(2 << 20)
	for _, suffix := range []string{"large pack", "thin pack"} {
		tip := workspace.CommitFile("file", content+suffix)
		workspace.RunGit("-c", helper, "push", oldURL, "main")
		require.Equal(t, tip, workspace.ListRefs(cluster.GetRemote(newName))["refs/heads/main"])
	}
	workspace.RunGit("-c", helper, "-c", "protocol.version=0", "clone", oldURL, "clone")

	deletion := "0085" + workspace.RunGit("rev-parse", "HEAD") + " 0000000000000000000000000000000000000000 refs/heads/main\x00 report-status agent=git/2.39.50000"
	response := sendHTTPRequest(t, http.MethodPost, oldURL+"/git-receive-pack", cluster.CreateToken(t, "--scope", "write", "--repository", oldName), deletion,
		"Content-Type", "application/x-git-receive-pack-request")
	require.Contains(t, response.body, "ng refs/heads/main repository was renamed", "the token does not cover the new name")
}

func TestRedirectHasAPathThatTheClientResolves(t *testing.T) {
	t.Parallel()
	cluster := GetSharedCluster(t)
	oldName, _ := pushNewRepository(t, cluster)
	newName := NewRepositoryName()
	cluster.NewWorkspace(t).RunPacklog("repo", "rename", oldName, newName)
	for _, test := range []struct{ serverURL, userAgent, expectedPrefix string }{
		{cluster.URL, "git/2.39.5", "../../.."},
		{cluster.URL, "git-lfs/3.7.1 (GitHub; linux amd64)", "../../.."},
		{cluster.URL, "git/2.0 (libgit2 1.9.7)", ""},
		{cluster.StartServer(t, "--public-url", "https://example.com/git/").URL, "", "/git"},
	} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, test.serverURL+"/"+oldName+".git"+fetchAdvertisementPath, nil)
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+cluster.Token)
		request.Header.Set("User-Agent", test.userAgent)
		response, err := http.DefaultTransport.RoundTrip(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, test.expectedPrefix+"/"+newName+".git"+fetchAdvertisementPath, response.Header.Get("Location"))
	}
}
