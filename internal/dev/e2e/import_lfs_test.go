package e2e

import (
	"crypto/sha256"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestDocumentedImportCopiesTheLFSObjectsOfEveryRef(t *testing.T) {
	t.Parallel()
	cluster, name := GetSharedCluster(t), NewRepositoryName()
	upstream, author := cluster.GetRemote(NewRepositoryName()), initLFSRepository(t, "first version")
	author.RunGit("remote", "add", "origin", upstream)
	refNames := []string{"refs/heads/main", "refs/tags/v1", "refs/pull/1/head", "refs/remotes/other/topic"}
	for _, refName := range refNames {
		author.CommitFile("model.bin", refName)
		author.RunGit("push", "origin", "HEAD:"+refName)
		author.RunGit("reset", "--hard", "HEAD~")
	}

	mirror := cluster.NewWorkspace(t)
	mirror.RunGit("clone", "--mirror", upstream, ".")
	result := mirror.TryPacklog("repo", "import", name, ".", "--json")
	require.Zero(t, result.ExitCode, result.Stderr)
	assert.Contains(t, result.Stderr, "lacks 5 of the Git LFS objects")
	assert.Regexp(t, fmt.Sprintf(`"missing_lfs_oids".*"%x"`, sha256.Sum256([]byte("first version"))), result.Stdout)
	manual, err := os.ReadFile("../../../docs/import.md")
	require.NoError(t, err)
	for _, command := range regexp.MustCompile("git lfs [^`\n]*").FindAllString(string(manual), -1) {
		mirror.Run("", "bash", "-o", "pipefail", "-ec", strings.ReplaceAll(command, "URL", cluster.GetRemote(name)))
	}
	for _, content := range append(refNames, "first version") {
		url := fmt.Sprintf("%s/%s.git/info/lfs/objects/%x", cluster.URL, name, sha256.Sum256([]byte(content)))
		assert.Equal(t, content, sendHTTPRequest(t, "GET", url, cluster.Token, "").body)
	}
}
