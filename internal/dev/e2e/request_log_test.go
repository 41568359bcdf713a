package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os/signal"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/devcluster"
	"github.com/veltrane/packlog/internal/dev/faultproxy"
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

func TestPushIsAttributedToItsSlotAndItsCause(t *testing.T) {
	t.Parallel()
	cluster := GetSharedCluster(t)
	name, workspace := pushNewRepository(t, cluster)
	server := cluster.StartServer(t)
	workspace.CommitFile("added", "content")
	require.Zero(t, workspace.TryGit("push", FormatRemote(server.URL, cluster.Token, name), "main:topic").ExitCode)

	push := parseLogLine(t, server.WaitForLogLine(`"operation":"push"`))
	assert.Greater(t, push["slot"], 1.0)
	assert.Regexp(t, "^[0-9a-f]{16}$", push["upload"])
	metrics := sendHTTPRequest(t, "GET", server.URL+"/metrics", "", "").body
	assert.Regexp(t, `packlog_store_bytes_by_cause_total\{cause="push",kind="put"\} [1-9]`, metrics)
	assert.Regexp(t, `packlog_store_requests_by_cause_total\{cause="log",kind="create"\} [1-9]`, metrics)
}

func TestLogLineCountsTheBytesOfASignedURL(t *testing.T) {
	t.Parallel()
	cluster := GetSharedCluster(t)
	name, _ := pushNewRepository(t, cluster)
	server := cluster.StartServer(t, "--packfile-uri-min-size=1")
	var packSizes []string
	waitUntil(t, "a clone uses the store", func() bool {
		clone := CloneRepository(t, FormatRemote(server.URL, cluster.Token, name), "--config=fetch.uriProtocols=http")
		packSizes = strings.Fields(clone.TryRun("", "sh", "-c", `for pack in .git/objects/pack/*.pack; do wc -c <"$pack"; done | sort -n`).Stdout)
		return len(packSizes) == 2
	})
	assert.Equal(t, packSizes[1], fmt.Sprint(parseLogLine(t, server.WaitForLogLine(`"offloaded_bytes":`))["offloaded_bytes"]))
}

func TestLogLineCountsStoreRetries(t *testing.T) {
	t.Parallel()
	cluster := StartCluster(t, devcluster.Options{InstanceCount: 1})
	name, _ := pushNewRepository(t, cluster)
	server := cluster.StartServer(t)
	cluster.SetFaults(t, faultproxy.Faults{UnavailableRate: 0.3})
	for index := range 50 {
		sendHTTPRequest(t, "POST", server.URL+"/api/v1/repositories/"+name+"/commits", cluster.Token, fmt.Sprintf(`{"ref": "b%d", "old": "", "message": "m"}`, index))
	}
	assert.Positive(t, parseLogLine(t, server.WaitForLogLine(`"store_retries":`))["store_retries"])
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
