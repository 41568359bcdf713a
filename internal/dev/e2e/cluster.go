package e2e

import (
	"context"
	"crypto/rand"
	"errors"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/devcluster"
	"github.com/veltrane/packlog/internal/dev/faultproxy"
)

// TestLatency keeps tests fast and still lets store requests overtake each other.
var TestLatency = faultproxy.NewUniformLatency(time.Millisecond, 4*time.Millisecond)

// Cluster is a development cluster with helpers for tests.
type Cluster struct {
	*devcluster.Cluster
	// Description is as of the cluster's start.
	devcluster.Description
}

var sharedCluster struct {
	once    sync.Once
	cluster *Cluster
	err     error
}

// GetSharedCluster returns a cluster of three instances that all tests share.
// A test that injects faults, stops processes or counts requests needs StartCluster.
func GetSharedCluster(t testing.TB) *Cluster {
	t.Helper()
	options := devcluster.Options{Binary: GetBinary(t), InstanceCount: 3, Faults: faultproxy.Faults{Latency: TestLatency}}
	sharedCluster.once.Do(func() { sharedCluster.cluster, sharedCluster.err = startCluster(context.Background(), options) })
	require.NoError(t, sharedCluster.err)
	sharedCluster.cluster.printLogsOnFailure(t)
	return sharedCluster.cluster
}

func closeSharedCluster() error {
	if sharedCluster.cluster == nil {
		return nil
	}
	return sharedCluster.cluster.checkAndClose()
}

// StartCluster starts a cluster that ends with the test. It sets options.Binary.
// The test fails if a process of the cluster crashes or logs a panic.
func StartCluster(t testing.TB, options devcluster.Options) *Cluster {
	t.Helper()
	options.Binary = GetBinary(t)
	cluster, err := startCluster(t.Context(), options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.checkAndClose()) })
	cluster.printLogsOnFailure(t)
	return cluster
}

// RunOnEachStore runs test in parallel subtests, on a new cluster with the
// embedded store and, if MinIOVariable is set, on one with MinIO.
func RunOnEachStore(t *testing.T, options devcluster.Options, test func(*testing.T, *Cluster)) {
	t.Helper()
	t.Run("versitygw", func(t *testing.T) {
		t.Parallel()
		test(t, StartCluster(t, options))
	})
	t.Run("minio", func(t *testing.T) {
		t.Parallel()
		minIOOptions := options
		minIOOptions.MinIOBinary = GetMinIOBinary(t)
		test(t, StartCluster(t, minIOOptions))
	})
}

func startCluster(ctx context.Context, options devcluster.Options) (*Cluster, error) {
	options.Env = slices.Concat([]string{"GORACE=halt_on_error=1"}, options.Env)
	cluster, err := devcluster.Start(ctx, options)
	if err != nil {
		return nil, err
	}
	return &Cluster{Cluster: cluster, Description: cluster.Describe()}, nil
}

func (c *Cluster) checkAndClose() error {
	var errs []error
	for _, process := range c.ListProcesses() {
		errs = append(errs, process.CheckCrash(), process.CheckLog())
	}
	return errors.Join(append(errs, c.Close())...)
}

func (c *Cluster) printLogsOnFailure(t testing.TB) {
	const maxLogSize = 3000
	t.Cleanup(func() {
		if !t.Failed() {
			return
		}
		for _, process := range c.ListProcesses() {
			if log, _ := os.ReadFile(process.LogPath); len(log) > 0 {
				t.Logf("end of the log of %s:\n%s", process.Name, log[max(len(log)-maxLogSize, 0):])
			}
		}
	})
}

// NewRepositoryName returns an unused name of the form NAMESPACE/NAME.
func NewRepositoryName() string { return "e2e/" + strings.ToLower(rand.Text()[:12]) }

// GetRemote returns the URL of a repository through the balancer, with the admin token.
func (c *Cluster) GetRemote(repository string) string {
	return FormatRemote(c.URL, c.Token, repository)
}

// GetInstanceRemote returns the URL of a repository on one instance, with the admin token.
func (c *Cluster) GetInstanceRemote(index int, repository string) string {
	return FormatRemote(c.InstanceURLs[index], c.Token, repository)
}

// FormatRemote returns the URL of a repository with token as its password.
func FormatRemote(serverURL, token, repository string) string {
	return strings.Replace(serverURL, "://", "://test:"+token+"@", 1) + "/" + repository + ".git"
}

// NewWorkspace returns an empty workspace whose packlog commands work on the cluster.
func (c *Cluster) NewWorkspace(t testing.TB) *Workspace {
	t.Helper()
	return NewWorkspace(t).WithEnv(c.FormatEnvironment()...)
}

// SetFaults replaces the faults of the store, including its latency.
func (c *Cluster) SetFaults(t testing.TB, faults faultproxy.Faults) {
	t.Helper()
	require.NoError(t, c.Proxy.SetFaults(t.Context(), faults))
}

// GetStoreStats returns the fault proxy's running counts.
func (c *Cluster) GetStoreStats(t testing.TB) faultproxy.Stats {
	t.Helper()
	stats, err := c.Proxy.GetStats(t.Context())
	require.NoError(t, err)
	return stats
}
