package e2e

import (
	"encoding/json"
	"net/http"
	"os/signal"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func parseLogLine(t *testing.T, line string) (record map[string]any) {
	require.NoError(t, json.Unmarshal([]byte(line), &record))
	return record
}

func TestLogLineHasPhasesStoreRequestsAndTheReasonOfARefusal(t *testing.T) {
	t.Parallel()
	cluster := GetSharedCluster(t)
	name, workspace := pushNewRepository(t, cluster)
	server := cluster.StartServer(t)
	remote := FormatRemote(server.URL, cluster.Token, name)

	CloneRepository(t, remote)
	clone := parseLogLine(t, server.WaitForLogLine(`"send":`))
	assert.Contains(t, clone["phases_ms"], "plan")
	assert.Contains(t, clone["store_requests"], "get")

	workspace.CommitFile(".gitmodules", "[submodule \"../x\"]\n\tpath = x\n\turl = -x\n")
	assert.Positive(t, workspace.TryGit("push", remote, "main:refused").ExitCode)
	push := parseLogLine(t, server.WaitForLogLine(`"operation":"push"`))
	assert.Equal(t, []any{"refs/heads/refused"}, push["refs"])
	assert.Contains(t, push["reason"], ".gitmodules")
}

func TestHangupDrainsAndASecondOneDoesNotKill(t *testing.T) {
	t.Parallel()
	if signal.Ignored(syscall.SIGHUP) {
		t.Skip("the server would inherit an ignored SIGHUP")
	}
	server := GetSharedCluster(t).StartServer(t, "--drain-delay", "1h")
	for range 2 {
		require.NoError(t, server.command.Process.Signal(syscall.SIGHUP))
		server.WaitForLogLine(`"msg":"draining"`)
		assert.Equal(t, http.StatusServiceUnavailable, sendHTTPRequest(t, "GET", server.URL+"/readyz", "", "").status)
	}
}
