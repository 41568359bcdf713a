package e2e

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/devcluster"
	"github.com/veltrane/packlog/internal/dev/faultproxy"
	"github.com/veltrane/packlog/internal/process/ctxtime"
)

func TestSlowInstanceReportsThatUntilItRecoversWithoutTraffic(t *testing.T) {
	t.Parallel()
	SkipUnlessLong(t)
	cluster := StartCluster(t, devcluster.Options{InstanceCount: 2})
	const latency = 20 * time.Millisecond
	cluster.SetFaults(t, faultproxy.Faults{Latency: faultproxy.NewUniformLatency(latency, latency), SlowClients: []string{cluster.Instances[1].Name}})
	getBody := func(index int, path string) string {
		return sendHTTPRequest(t, "GET", cluster.InstanceURLs[index]+path, "", "").body
	}
	workspace := cluster.NewWorkspace(t)
	workspace.RunGit("init", "--initial-branch=main")
	for round := 0; getBody(1, "/storez") != "slow\n"; round++ {
		require.Less(t, round, 100)
		workspace.CommitFile("file", fmt.Sprint(round))
		workspace.RunGit("push", cluster.GetInstanceRemote(0, "acme/app"), "main")
		workspace.ListRefs(cluster.GetInstanceRemote(1, "acme/app"))
	}
	assert.Contains(t, getBody(1, "/metrics"), "packlog_instance_slow 1")
	assert.Equal(t, "ok\n", getBody(1, "/readyz"))
	assert.Contains(t, getBody(0, "/metrics"), "packlog_instance_slow 0")

	cluster.SetFaults(t, faultproxy.Faults{})

	waitUntil(t, "the instance has recovered", func() bool { return getBody(1, "/storez") == "ok\n" })
}

func TestInstanceThatIsStarvedOfCPUTimeIsSlow(t *testing.T) {
	t.Parallel()
	SkipUnlessLong(t)
	cluster := StartCluster(t, devcluster.Options{InstanceCount: 2})
	// Three times this latency exceeds the period of the suspensions, so the duration of the reads alone does not show them.
	const latency, stoppedTime, runningTime = 50 * time.Millisecond, 98 * time.Millisecond, 2 * time.Millisecond
	cluster.SetFaults(t, faultproxy.Faults{Latency: faultproxy.NewUniformLatency(latency, latency)})
	getStatus := func(index int) string {
		return sendHTTPRequest(t, "GET", cluster.InstanceURLs[index]+"/storez", "", "").body
	}
	workspace := cluster.NewWorkspace(t)
	workspace.RunGit("init", "--initial-branch=main")
	ctx, endStarvation := context.WithCancel(t.Context())
	var starvation sync.WaitGroup
	t.Cleanup(starvation.Wait)
	starvation.Go(func() {
		for ctxtime.Sleep(ctx, runningTime) {
			cluster.Instances[1].Pause()
			time.Sleep(stoppedTime)
			cluster.Instances[1].Resume()
		}
	})
	for round := 0; getStatus(1) != "slow\n"; round++ {
		require.Less(t, round, 100)
		workspace.CommitFile("file", fmt.Sprint(round))
		workspace.RunGit("push", cluster.GetInstanceRemote(0, "acme/app"), "main")
		workspace.ListRefs(cluster.GetInstanceRemote(1, "acme/app"))
	}

	endStarvation()

	waitUntil(t, "the instance has recovered", func() bool { return getStatus(1) == "ok\n" })
}
