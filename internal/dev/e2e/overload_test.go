package e2e

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/devcluster"
	"github.com/veltrane/packlog/internal/dev/faultproxy"
	"github.com/veltrane/packlog/internal/git/pktline"
)

const pushRequestType = "application/x-git-receive-pack-request"

// formatCreateCommand returns the part of a push that precedes the pack.
func formatCreateCommand(ref, id string) string {
	command := pktline.AppendLine(nil, strings.Repeat("0", len(id)), " ", id, " ", ref, "\x00report-status side-band-64k")
	return string(command) + pktline.FlushPacket
}

// stalledPush is a push whose client has sent all but the last byte.
type stalledPush struct {
	t          *testing.T
	connection net.Conn
	lastByte   string
}

func dialServer(t *testing.T, address string) net.Conn {
	connection, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	require.NoError(t, connection.SetDeadline(time.Now().Add(commandTimeout)))
	return connection
}

// startStalledPush pushes the HEAD of workspace to a new branch.
func startStalledPush(t *testing.T, server *Server, token, repository, branch string, workspace *Workspace) *stalledPush {
	body := formatCreateCommand("refs/heads/"+branch, workspace.RunGit("rev-parse", "HEAD")) +
		workspace.TryRun("HEAD\n", "git", "pack-objects", "--revs", "--stdout").Stdout
	push := &stalledPush{t: t, connection: dialServer(t, server.Address), lastByte: body[len(body)-1:]}
	_, err := fmt.Fprintf(push.connection, "POST /%s/git-receive-pack HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer %s\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n%s",
		repository, token, pushRequestType, len(body), body[:len(body)-1])
	require.NoError(t, err)
	return push
}

func (p *stalledPush) sendLastByte() {
	_, err := io.WriteString(p.connection, p.lastByte)
	require.NoError(p.t, err)
}

func (p *stalledPush) readReport() string {
	response, err := http.ReadResponse(bufio.NewReader(p.connection), nil)
	require.NoError(p.t, err)
	defer response.Body.Close()
	report, _ := io.ReadAll(response.Body)
	return string(report)
}

func waitForMetric(t *testing.T, server *Server, line string) {
	t.Helper()
	require.Eventually(t, func() bool {
		return strings.Contains(sendHTTPRequest(t, "GET", server.URL+"/metrics", "", "").body, line+"\n")
	}, commandTimeout, 10*time.Millisecond, line)
}

func TestOverloadedRepositoryQueuesAndDoesNotStarveAnother(t *testing.T) {
	t.Parallel()
	cluster := StartCluster(t, devcluster.Options{InstanceCount: 1})
	server := cluster.StartServer(t, "--max-concurrent-pushes", "4")
	busy, workspace := pushNewRepository(t, cluster)
	workspace.CommitFile("large", generateRandomBytes(256<<10))
	var pushes []*stalledPush
	for index := range 12 {
		pushes = append(pushes, startStalledPush(t, server, cluster.Token, busy, fmt.Sprint("agent-", index), workspace))
	}
	waitForMetric(t, server, `packlog_admission_running{queue="disk"} 12`)
	waitForMetric(t, server, `packlog_admission_held{queue="memory"} 0`)
	workspace.RunGit("push", FormatRemote(server.URL, cluster.Token, busy), "main:beside-stalled-clients")

	// A push of this size keeps its admission while the store holds back the reply to its upload.
	cluster.SetFaults(t, faultproxy.Faults{HeldReplyPrefix: "uploads/" + busy + "/"})
	for _, push := range pushes {
		push.sendLastByte()
	}
	waitForMetric(t, server, `packlog_admission_waiting{queue="push"} 9`)
	workspace.RunGit("push", FormatRemote(server.URL, cluster.Token, "quiet/app"), "main")
	CloneRepository(t, FormatRemote(server.URL, cluster.Token, busy))

	cluster.SetFaults(t, faultproxy.Faults{})
	for _, push := range pushes {
		assert.Contains(t, push.readReport(), "ok refs/heads/agent-")
	}
}

func TestSilentClientsAreDisconnected(t *testing.T) {
	t.Parallel()
	cluster := GetSharedCluster(t)
	name, workspace := pushNewRepository(t, cluster)
	server := cluster.StartServer(t, "--header-timeout", "1s", "--idle-timeout", "1s")
	silent := dialServer(t, server.Address)
	stalled := startStalledPush(t, server, cluster.Token, name, "stalled", workspace)

	// This client requests more than the socket buffers hold, and reads nothing.
	commit := workspace.CommitFile("large", generateRandomBytes(16<<20))
	workspace.RunGit("push", cluster.GetRemote(name), "main")
	body := string(pktline.AppendLine(nil, "want ", commit)) + "00000009done\n"
	_, err := fmt.Fprintf(dialServer(t, server.Address), "POST /%s/git-upload-pack HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer %s\r\n"+
		"Content-Type: application/x-git-upload-pack-request\r\nContent-Length: %d\r\n\r\n%s", name, cluster.Token, len(body), body)
	require.NoError(t, err)

	_, err = io.ReadAll(silent)
	require.NoError(t, err, "expected the server to close the connection")
	assert.Contains(t, server.WaitForLogLine(`"operation":"push"`), "idle timeout of 1s")
	assert.NotContains(t, stalled.readReport(), "ok refs/")
	assert.Contains(t, server.WaitForLogLine(`"operation":"fetch"`), "i/o timeout")
	waitForMetric(t, server, `packlog_admission_running{queue="fetch"} 0`)
	assert.Equal(t, workspace.ListRefs("."), workspace.ListRefs(cluster.GetRemote(name)))
}

func TestStoreSlowerThanTheIdleTimeoutFailsNoRequest(t *testing.T) {
	t.Parallel()
	cluster := StartCluster(t, devcluster.Options{})
	server := cluster.StartServer(t, "--idle-timeout", "1s")
	workspace := InitRepository(t)
	workspace.CommitFile("file", "content")
	cluster.SetFaults(t, faultproxy.Faults{Latency: faultproxy.NewUniformLatency(1200*time.Millisecond, 1200*time.Millisecond)})
	workspace.RunGit("push", FormatRemote(server.URL, cluster.Token, NewRepositoryName()), "main")
}

func TestDrainingFinishesAPushInFlight(t *testing.T) {
	t.Parallel()
	cluster := GetSharedCluster(t)
	name, workspace := pushNewRepository(t, cluster)
	server := cluster.StartServer(t, "--drain-delay", "0s")
	workspace.CommitFile("large", generateRandomBytes(256<<10))
	push := startStalledPush(t, server, cluster.Token, name, "in-flight", workspace)
	waitForMetric(t, server, `packlog_admission_running{queue="disk"} 1`)

	server.StartDraining()
	waitUntilClosed(t, server.Address)
	push.sendLastByte()
	assert.Contains(t, push.readReport(), "ok refs/heads/in-flight")
	assert.Zero(t, server.Wait())
}

func TestDrainingServerIsLiveButNotReady(t *testing.T) {
	t.Parallel()
	server := GetSharedCluster(t).StartServer(t, "--drain-delay", "1h")
	assert.Equal(t, http.StatusOK, sendHTTPRequest(t, "GET", server.URL+"/readyz", "", "").status)
	server.StartDraining()
	assert.Equal(t, http.StatusServiceUnavailable, sendHTTPRequest(t, "GET", server.URL+"/readyz", "", "").status)
	assert.Equal(t, http.StatusOK, sendHTTPRequest(t, "GET", server.URL+"/livez", "", "").status)
}
