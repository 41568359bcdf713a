package e2e

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTokenForAReusedNameFetchesNothingOfTheFormerRepository(t *testing.T) {
	t.Parallel()
	cluster := GetSharedCluster(t)
	name, workspace := pushNewRepository(t, cluster)
	body := "0012command=fetch\n00010032want " + workspace.RunGit("rev-parse", "HEAD") + "\n0009done\n0000"
	fetchFormerTip := func(token string) string {
		return sendHTTPRequest(t, http.MethodPost, cluster.InstanceURLs[0]+"/"+name+".git/git-upload-pack", token, body,
			"Content-Type", "application/x-git-upload-pack-request", "Git-Protocol", "version=2").body
	}
	require.Contains(t, fetchFormerTip(cluster.Token), "PACK")

	operator := cluster.NewWorkspace(t)
	operator.RunPacklog("repo", "delete", name, "--yes")
	operator.RunPacklog("repo", "create", name)
	require.Contains(t, fetchFormerTip(cluster.CreateToken(t, "--repository", name)), "not our ref")
}
