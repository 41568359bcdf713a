package e2e

import (
	"fmt"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/deploy"
	"github.com/veltrane/packlog/internal/dev/devcluster"
	"github.com/veltrane/packlog/internal/dev/dnsserver"
	"github.com/veltrane/packlog/internal/dev/faultproxy"
	"github.com/veltrane/packlog/internal/git/protocol"
	"github.com/veltrane/packlog/internal/repository/keys"
)

func startClusterWithHAProxy(t *testing.T, environment ...string) (*Cluster, *devcluster.Process) {
	SkipUnlessLong(t)
	SkipUnlessInstalled(t, "haproxy")
	cluster := StartCluster(t, devcluster.Options{InstanceCount: 3, Env: environment})
	haproxy, err := cluster.StartHAProxy(t.Context(), deploy.HAProxyConfig)
	require.NoError(t, err)
	return cluster, haproxy
}

func waitForProcessLog(t *testing.T, process *devcluster.Process, text string) {
	t.Helper()
	waitUntil(t, process.Name+" logs "+text, func() bool {
		log, err := os.ReadFile(process.LogPath)
		return err == nil && strings.Contains(string(log), text)
	})
}

// findServerName returns "backend/name" for the server to which HAProxy has assigned the instance at url.
func findServerName(t *testing.T, haproxy *devcluster.Process, backend, url string) (name string) {
	assignment := regexp.MustCompile(`\b(` + backend + `/instance-\d+) changed its FQDN from \S+ to ` + regexp.QuoteMeta(dnsserver.GetHostName(strings.TrimPrefix(url, "http://"))))
	waitUntil(t, "HAProxy has discovered "+url, func() bool {
		log, _ := os.ReadFile(haproxy.LogPath)
		for _, match := range assignment.FindAllSubmatch(log, -1) {
			name = string(match[1])
		}
		return name != ""
	})
	return name
}

// heldWrite is a write that is applied in slot 2 of acme/app, and whose instance cannot learn that.
type heldWrite[T any] struct {
	instance *devcluster.Instance
	faults   faultproxy.Faults
	results  chan T
}

func startHeldWrite[T any](t *testing.T, cluster *Cluster, sendWrite func() T) *heldWrite[T] {
	workspace := cluster.NewWorkspace(t)
	readLog := func() string { return workspace.RunPacklog("log", "acme/app", "--json") }
	initialLog := readLog()
	write := &heldWrite[T]{faults: faultproxy.Faults{HeldReplyPrefix: keys.GetSlotKey("acme/app", 2)}, results: make(chan T, 1)}
	for _, instance := range cluster.Instances {
		write.faults.HeldReadClients = append(write.faults.HeldReadClients, instance.Name)
	}
	cluster.SetFaults(t, write.faults)
	require.NoError(t, cluster.Proxy.StartTrace(t.Context()))
	go func() { write.results <- sendWrite() }()
	waitUntil(t, "the write is applied", func() bool { return readLog() != initialLog })
	write.instance = findUploader(t, cluster)
	write.faults.HeldReadClients = []string{write.instance.Name}
	require.Empty(t, write.results)
	return write
}

func startHeldPush(t *testing.T, cluster *Cluster, haproxy *devcluster.Process) (push *heldWrite[Result], commitID string) {
	workspace := pushInitialCommit(t, cluster.GetRemote("acme/app"))
	commitID = workspace.CommitFile("large", generateRandomBytes(255<<10))
	return startHeldWrite(t, cluster, func() Result {
		return workspace.TryGit("push", FormatRemote(haproxy.URL, cluster.Token, "acme/app"), "main")
	}), commitID
}

// findUploader ends the store's trace, and returns the instance that uploaded a push during it.
func findUploader(t *testing.T, cluster *Cluster) *devcluster.Instance {
	trace, err := cluster.Proxy.StopTrace(t.Context())
	require.NoError(t, err)
	index := slices.IndexFunc(cluster.Instances, func(instance *devcluster.Instance) bool {
		return slices.ContainsFunc(trace, func(entry faultproxy.TraceEntry) bool {
			return entry.Client == instance.Name && entry.Kind == http.MethodPut && strings.Contains(entry.Key, "uploads/")
		})
	})
	require.GreaterOrEqual(t, index, 0)
	return cluster.Instances[index]
}

// The instance fails after it has applied the push, and before it knows that.
func TestHAProxyRetryGetsTheVerdictOfTheFirstCopy(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*devcluster.Instance, *faultproxy.Faults){
		"killed": func(instance *devcluster.Instance, _ *faultproxy.Faults) { instance.Kill() },
		"paused": func(instance *devcluster.Instance, _ *faultproxy.Faults) { instance.Pause() },
		"cut off": func(instance *devcluster.Instance, faults *faultproxy.Faults) {
			faults.CutOffClients = []string{instance.Name}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, haproxy := startClusterWithHAProxy(t)
			push, commit := startHeldPush(t, cluster, haproxy)
			injectFault(push.instance, &push.faults)
			cluster.SetFaults(t, push.faults)
			result := <-push.results
			require.Zero(t, result.ExitCode, result.Stderr)
			assert.Equal(t, 1, strings.Count(cluster.NewWorkspace(t).RunPacklog("log", "acme/app", "--json"), commit))
		})
	}
}

func TestHAProxyRetriesAPushAfterItsFirstKeepalive(t *testing.T) {
	t.Parallel()
	cluster, haproxy := startClusterWithHAProxy(t)
	push, _ := startHeldPush(t, cluster, haproxy)
	time.Sleep(protocol.DefaultKeepaliveInterval + time.Second)
	require.Empty(t, push.results)
	push.instance.Pause()
	waitForProcessLog(t, haproxy, findServerName(t, haproxy, "abortable", push.instance.URL)+" is DOWN")
	push.instance.Resume()
	cluster.SetFaults(t, faultproxy.Faults{})
	result := <-push.results
	assert.Zero(t, result.ExitCode, result.Stderr)
}

func TestHAProxyRetriesAnAPIWrite(t *testing.T) {
	t.Parallel()
	for endpoint, bodyFormat := range map[string]string{
		"commits": `{"ref": "main", "old": %q, "message": "Empty"}`,
		"merges":  `{"ref": "main", "old": %q, "sources": ["topic"], "method": "squash", "message": "Squash"}`,
	} {
		t.Run(endpoint, func(t *testing.T) {
			t.Parallel()
			cluster, haproxy := startClusterWithHAProxy(t)
			workspace := InitRepository(t)
			oldID := workspace.CommitFile("main", "content")
			workspace.CommitFile("topic", "content")
			workspace.RunGit("push", cluster.GetRemote("acme/app"), oldID+":refs/heads/main", "main:topic")
			write := startHeldWrite(t, cluster, func() httpResponse {
				return sendHTTPRequest(t, "POST", haproxy.URL+"/api/v1/repositories/acme/app/"+endpoint, cluster.Token, fmt.Sprintf(bodyFormat, oldID))
			})
			write.instance.Kill()
			cluster.SetFaults(t, faultproxy.Faults{})
			response := <-write.results
			require.Less(t, response.status, http.StatusMultipleChoices, response.body)
			clone := CloneRepository(t, cluster.GetRemote("acme/app"))
			assert.Contains(t, response.body, clone.RunGit("rev-parse", "HEAD"))
			assert.Equal(t, oldID, clone.RunGit("rev-parse", "HEAD~"))
		})
	}
}

func TestHAProxyFailsOpenInAStoreOutage(t *testing.T) {
	t.Parallel()
	cluster, haproxy := startClusterWithHAProxy(t)
	cluster.SetFaults(t, faultproxy.Faults{Outage: true})
	for _, url := range cluster.InstanceURLs {
		waitForStatus(t, url+"/storez", http.StatusServiceUnavailable)
	}
	waitForProcessLog(t, haproxy, "backend 'connected' has no server available")
	for path, expected := range map[string]int{
		"/acme/app" + fetchAdvertisementPath: http.StatusUnauthorized, "/livez": http.StatusOK, "/metrics/": http.StatusForbidden,
	} {
		assert.Equal(t, expected, sendHTTPRequest(t, "GET", haproxy.URL+path, "", "").status, path)
	}
}

func TestHAProxyDoesNotTakeADrainingInstanceForAFailedOne(t *testing.T) {
	t.Parallel()
	cluster, haproxy := startClusterWithHAProxy(t, "PACKLOG_DRAIN_DELAY=1h")
	go cluster.Instances[0].Terminate()
	waitForProcessLog(t, haproxy, findServerName(t, haproxy, "abortable", cluster.Instances[0].URL)+" is stopping")
}

func waitForStatus(t *testing.T, url string, status int) {
	t.Helper()
	waitUntil(t, url+" has status "+http.StatusText(status), func() bool { return sendHTTPRequest(t, "GET", url, "", "").status == status })
}

func TestInstanceThatIsCutOffStaysReadyAndReportsTheStore(t *testing.T) {
	t.Parallel()
	cluster := StartCluster(t, devcluster.Options{InstanceCount: 1})
	url := cluster.InstanceURLs[0]
	waitForStatus(t, url+"/storez", http.StatusOK)
	cluster.SetFaults(t, faultproxy.Faults{CutOffClients: []string{cluster.Instances[0].Name}})
	waitForStatus(t, url+"/storez", http.StatusServiceUnavailable)
	assert.Equal(t, http.StatusOK, sendHTTPRequest(t, "GET", url+"/readyz", "", "").status)
	assert.Equal(t, http.StatusBadRequest, sendHTTPRequest(t, "GET", url+"/storez?max_age=30", "", "").status)
	cluster.SetFaults(t, faultproxy.Faults{})
	waitForStatus(t, url+"/storez", http.StatusOK)
}
