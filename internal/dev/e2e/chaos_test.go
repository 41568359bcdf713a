package e2e

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/bench"
	"github.com/veltrane/packlog/internal/dev/bench/target"
	"github.com/veltrane/packlog/internal/dev/faultproxy"
)

func runChaos(t *testing.T, workload bench.Chaos, cluster target.ClusterOptions) {
	harness := bench.NewHarness("chaos", bench.Options{Timeout: 2 * time.Minute, Cluster: cluster}, io.Discard)
	defer func() { assert.NoError(t, harness.Close()) }()
	require.NoError(t, workload.Run(t.Context(), harness))
	var table strings.Builder
	require.NoError(t, harness.Report.WriteTable(&table))
	assert.Zero(t, harness.Report.GetFailureCount(), table.String())
}

func TestHistoryWithoutFaultsIsValid(t *testing.T) {
	t.Parallel()
	cluster := GetSharedCluster(t)
	runChaos(t, bench.Chaos{Duration: 2 * time.Second, Clients: 12, ExpectNoFaults: true}, target.ClusterOptions{URLs: cluster.InstanceURLs, Token: cluster.Token})
}

func TestHistoryUnderFaultsIsValid(t *testing.T) {
	SkipUnlessLong(t)
	workload := bench.Chaos{Duration: 40 * time.Second, Clients: 24}
	cluster := target.ClusterOptions{
		Binary: GetBinary(t), Instances: 8, StoreLatency: faultproxy.NewUniformLatency(10*time.Millisecond, 40*time.Millisecond),
	}
	t.Run("versitygw", func(t *testing.T) { runChaos(t, workload, cluster) })
	t.Run("minio", func(t *testing.T) {
		cluster.MinIO = GetMinIOBinary(t)
		runChaos(t, workload, cluster)
	})
}
