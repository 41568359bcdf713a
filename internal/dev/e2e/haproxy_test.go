package e2e

import (
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/devcluster"
	"github.com/veltrane/packlog/internal/dev/faultproxy"
)

func startClusterWithHAProxy(t *testing.T, environment ...string) (*Cluster, *devcluster.Process) {
	SkipUnlessLong(t)
	SkipUnlessInstalled(t, "haproxy")
	cluster := StartCluster(t, devcluster.Options{InstanceCount: 3, Env: environment})
	haproxy, err := cluster.StartHAProxy(t.Context())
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
			workspace := pushInitialCommit(t, cluster.GetRemote("acme/app"))
			commit := workspace.CommitFile("large", generateRandomBytes(255<<10))
			faults := faultproxy.Faults{HeldReplyPrefix: "log/acme/app/slots/"}
			cluster.SetFaults(t, faults)
			require.NoError(t, cluster.Proxy.StartTrace(t.Context()))
			results := make(chan Result, 1)
			go func() {
				results <- workspace.TryGit("push", FormatRemote(haproxy.URL, cluster.Token, "acme/app"), "main")
			}()
			waitUntil(t, "the push is applied", func() bool { return workspace.ListRefs(cluster.GetRemote("acme/app"))["refs/heads/main"] == commit })

			injectFault(findUploader(t, cluster), &faults)
			cluster.SetFaults(t, faults)
			result := <-results
			require.Zero(t, result.ExitCode, result.Stderr)
			assert.Equal(t, 1, strings.Count(cluster.NewWorkspace(t).RunPacklog("log", "acme/app", "--json"), commit))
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
	waitForProcessLog(t, haproxy, "abortable/instance-0 is stopping")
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
