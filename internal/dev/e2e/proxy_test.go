package e2e

import (
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/balancer"
	"github.com/veltrane/packlog/internal/dev/devcluster"
	"github.com/veltrane/packlog/internal/dev/faultproxy"
	"github.com/veltrane/packlog/internal/git/protocol"
)

// proxyCommands holds the command line of each reverse proxy. The last argument is a file in testdata/proxies.
var proxyCommands = [][]string{
	{"nginx", "-p", ".", "-e", "stderr", "-c", "nginx.conf"},
	{"traefik", "--configFile", "traefik.yaml"},
}

// startProxy returns the URL of a reverse proxy, which runs until the end of the test. It replaces PROXY_ADDRESS in config.
func startProxy(t *testing.T, commandLine []string, config string) (url string, command *exec.Cmd) {
	address, releaseAddress, err := devcluster.ReserveLoopbackAddress()
	require.NoError(t, err)
	t.Cleanup(releaseAddress)
	configName := commandLine[len(commandLine)-1]
	workspace := NewWorkspace(t)
	workspace.WriteFile(configName, strings.ReplaceAll(config, "PROXY_ADDRESS", address))
	command = workspace.NewCommand(t.Context(), commandLine[0], commandLine[1:]...)
	command.Stdout, command.Stderr = t.Output(), t.Output()
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test's context has killed it.
	waitUntil(t, "the proxy is ready", func() bool { return balancer.IsReady(t.Context(), http.DefaultClient, "http://"+address+"/readyz") })
	return "http://" + address, command
}

// proxiedServer is an instance that admits one push at a time, behind a reverse proxy.
type proxiedServer struct {
	cluster  *Cluster
	server   *Server
	proxyURL string
	// remote is a repository behind the proxy.
	remote string
}

func runBehindEachProxy(t *testing.T, test func(*testing.T, proxiedServer)) {
	SkipUnlessLong(t)
	for _, commandLine := range proxyCommands {
		t.Run(commandLine[0], func(t *testing.T) {
			SkipUnlessInstalled(t, commandLine[0])
			t.Parallel()
			cluster := StartCluster(t, devcluster.Options{})
			server := cluster.StartServer(t, "--max-concurrent-pushes", "1")
			config, err := os.ReadFile(filepath.Join("testdata", "proxies", commandLine[len(commandLine)-1]))
			require.NoError(t, err)
			proxyURL, _ := startProxy(t, commandLine, strings.ReplaceAll(string(config), "INSTANCE_URL", server.URL))
			test(t, proxiedServer{cluster, server, proxyURL, FormatRemote(proxyURL, cluster.Token, "acme/app")})
		})
	}
}

func TestSlowPushThroughAProxy(t *testing.T) {
	t.Parallel()
	runBehindEachProxy(t, func(t *testing.T, proxied proxiedServer) {
		workspace := InitRepository(t)
		commit := workspace.CommitFile("large", generateRandomBytes(12<<20))
		body := formatCreateCommand("refs/heads/main", commit) + workspace.TryRun("HEAD\n", "git", "pack-objects", "--revs", "--stdout").Stdout
		reader, writer := io.Pipe()
		go func() {
			const partCount = 100
			for part := range slices.Chunk([]byte(body), len(body)/partCount) {
				_, _ = writer.Write(part)
				time.Sleep(2 * protocol.DefaultKeepaliveInterval / partCount)
			}
			_ = writer.Close()
		}()
		response, err := http.Post(proxied.remote+"/git-receive-pack", pushRequestType, reader)
		require.NoError(t, err)
		defer response.Body.Close()
		report, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		assert.Contains(t, string(report), "ok refs/heads/main")
	})
}

func TestQueuedPushThroughAProxy(t *testing.T) {
	t.Parallel()
	runBehindEachProxy(t, func(t *testing.T, proxied proxiedServer) {
		// The first push keeps its admission while the store holds back the reply to its upload.
		proxied.cluster.SetFaults(t, faultproxy.Faults{HeldReplyPrefix: "uploads/"})
		branches := []string{"first", "second"}
		results := make(chan Result, len(branches))
		for _, branch := range branches {
			workspace := InitRepository(t)
			workspace.CommitFile("large", generateRandomBytes(12<<20))
			go func() { results <- workspace.TryGit("push", proxied.remote, "main:"+branch) }()
		}
		waitForMetric(t, proxied.server, `packlog_admission_waiting{queue="push"} 1`)
		time.Sleep(12 * time.Second)
		proxied.cluster.SetFaults(t, faultproxy.Faults{})
		for range branches {
			result := <-results
			assert.Zero(t, result.ExitCode, result.Stderr)
		}
	})
}

func TestLargePushThroughAProxy(t *testing.T) {
	t.Parallel()
	runBehindEachProxy(t, func(t *testing.T, proxied proxiedServer) {
		workspace := InitRepository(t)
		workspace.RunGit("config", "core.compression", "0")
		commit := workspace.CommitFile("large", generateRandomBytes(60<<20))
		limitedToken := proxied.cluster.CreateToken(t, "--repository", "acme/app", "--scope", "write", "--ref", "agent/*")
		requireFailure(t, workspace.TryGit("push", FormatRemote(proxied.proxyURL, limitedToken, "acme/app"), "main"), "[remote rejected]")
		workspace.RunGit("push", proxied.remote, "main")
		assert.Equal(t, commit, CloneRepository(t, proxied.remote).RunGit("rev-parse", "HEAD"))
	})
}

func TestLongestTokenReachesTheInstanceThroughAProxy(t *testing.T) {
	t.Parallel()
	runBehindEachProxy(t, func(t *testing.T, proxied proxiedServer) {
		remote := FormatRemote(proxied.proxyURL, strings.Repeat("x", 8<<10), "acme/app")
		assert.Equal(t, http.StatusUnauthorized, sendHTTPRequest(t, "GET", remote+fetchAdvertisementPath, "", "").status)
	})
}
