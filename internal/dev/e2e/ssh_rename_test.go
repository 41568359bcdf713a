package e2e

import (
	"bufio"
	"errors"
	"io"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestOpenSSHSessionFollowsRenameOnlyWithAccess(t *testing.T) {
	t.Parallel()
	for expectedOutput, mayReadTarget := range map[string]bool{"PACK": true, "ERR repository not found": false} {
		t.Run(expectedOutput, func(t *testing.T) {
			t.Parallel()
			cluster, fixture := GetSharedCluster(t), newSSHFixture(t)
			name, workspace := pushNewRepository(t, cluster)
			patterns, target := name, NewRepositoryName()
			if mayReadTarget {
				patterns += "," + target
			}
			fixture.files.WriteFile("authorized_keys", `repositories="`+patterns+`" `+fixture.generateKey("agent"))
			input, output := fixture.openFetchSession(t, workspace, fixture.startServer(t, cluster), name)

			cluster.NewWorkspace(t).RunPacklog("repo", "rename", name, target)
			_, err := io.WriteString(input, "0012command=fetch\n00010032want "+workspace.RunGit("rev-parse", "HEAD")+"\n0009done\n00000000")
			require.NoError(t, err)
			response, err := io.ReadAll(output)
			require.NoError(t, err)
			assert.Contains(t, string(response), expectedOutput)
		})
	}
}

// openFetchSession runs git-upload-pack in protocol v2 with the key "agent", and returns after the first line of the capabilities.
func (f *sshFixture) openFetchSession(t *testing.T, workspace *Workspace, server *Server, name string) (io.Writer, io.Reader) {
	line := "exec " + f.formatCommand("agent") + " -oSetEnv=GIT_PROTOCOL=version=2 ssh://git@" + server.SSHAddress + " git-upload-pack " + name
	session := workspace.NewCommand(t.Context(), "sh", "-c", line)
	input, inputErr := session.StdinPipe()
	output, outputErr := session.StdoutPipe()
	require.NoError(t, errors.Join(inputErr, outputErr, session.Start()))
	t.Cleanup(func() { _ = session.Wait() }) // The output shows the result.
	reader := bufio.NewReader(output)
	_, err := reader.ReadString('\n')
	require.NoError(t, err)
	return input, reader
}
