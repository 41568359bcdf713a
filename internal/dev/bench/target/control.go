package target

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/veltrane/packlog/deploy"
	"github.com/veltrane/packlog/internal/dev/devcluster"
	"github.com/veltrane/packlog/internal/dev/faultproxy"
	"github.com/veltrane/packlog/internal/process/ctxtime"
)

const (
	strategyVariable = "PACKLOG_COMMIT_STRATEGY"
	quietInterval    = 500 * time.Millisecond
	maxQuietWait     = 30 * time.Second

	healthCheckCoresPerInstance = 0.01
)

// ErrNotOwned reports that an operation needs a cluster that the benchmark started.
var ErrNotOwned = errors.New("this workload or option cannot use a running cluster; omit --ready-file and --urls")

// Restart restarts every instance with empty caches and with strategy, unless that
// is empty. It leaves a running cluster as it is: its instances are cold only for
// the repositories that they have not served.
func (c *Cluster) Restart(ctx context.Context, strategy string) error {
	if c.Processes == nil {
		if strategy != "" {
			return ErrNotOwned
		}
		return nil
	}
	var environment []string
	if strategy != "" {
		c.endpoints.Strategy = strategy
		environment = []string{strategyVariable + "=" + strategy}
	}
	return c.RestartWithEnvironment(ctx, environment...)
}

// RestartWithEnvironment restarts the instances that the benchmark started, with empty caches and with additional variables.
func (c *Cluster) RestartWithEnvironment(ctx context.Context, environment ...string) error {
	if c.Processes == nil {
		return ErrNotOwned
	}
	defer c.endpoints.Client.Close()
	keepOnlyLatency := func(faults *faultproxy.Faults) { *faults = c.options.getStartFaults() }
	err := c.RunWithFaults(ctx, keepOnlyLatency, func() error { return c.Processes.RestartInstances(ctx, environment...) })
	if err != nil || c.haproxy == nil {
		return err
	}
	c.haproxy.Kill() // A new process starts with every instance marked as up.
	return c.haproxy.Start(ctx)
}

// StartHAProxy runs HAProxy on this machine in front of the instances, with ClusterOptions.HAProxyConfig or the shipped configuration.
func (c *Cluster) StartHAProxy(ctx context.Context) (_ *devcluster.Process, err error) {
	template := []byte(deploy.HAProxyConfig)
	if c.options.HAProxyConfig != "" {
		if template, err = os.ReadFile(c.options.HAProxyConfig); err != nil {
			return nil, err
		}
	}
	if c.Processes != nil {
		return c.Processes.StartHAProxy(ctx, string(template))
	}
	if c.localProcesses, err = devcluster.StartEmpty(); err != nil {
		return nil, err
	}
	return c.localProcesses.StartHAProxyFor(ctx, string(template), c.external.InstanceURLs)
}

// RunWithoutLatency runs set-up work with the store's faults and latency switched
// off. It leaves the proxy of a running cluster as it is, since others may use it.
func (c *Cluster) RunWithoutLatency(ctx context.Context, work func() error) error {
	if c.Processes == nil {
		return work()
	}
	return c.RunWithFaults(ctx, func(faults *faultproxy.Faults) { *faults = faultproxy.Faults{} }, work)
}

// HasProxies reports whether the store's fault proxies are known.
func (c *Cluster) HasProxies() bool { return len(c.proxies) > 0 }

// RunWithFaults runs work with the faults of each proxy changed by change, and then restores them.
func (c *Cluster) RunWithFaults(ctx context.Context, change func(*faultproxy.Faults), work func() error) (err error) {
	if !c.HasProxies() {
		return errors.New("this workload changes the store's faults; set --stats-url")
	}
	for _, proxy := range c.proxies {
		original, readErr := proxy.GetFaults(ctx)
		if readErr != nil {
			return readErr
		}
		defer func() { err = errors.Join(err, proxy.SetFaults(context.WithoutCancel(ctx), original)) }()
		changed := original
		change(&changed)
		if err := proxy.SetFaults(ctx, changed); err != nil {
			return err
		}
	}
	return work()
}

// Settle implements Target with packlog gc, on every repository if name is empty.
// Without a ready file, which has the store's credentials, it only waits for
// the instances' own maintenance.
func (c *Cluster) Settle(ctx context.Context, name string) error {
	if len(c.describe().Env) == 0 {
		return c.WaitUntilQuiet(ctx)
	}
	return c.Collect(ctx, name, 0)
}

// Collect runs packlog gc with a grace period, on every active repository if name is empty.
func (c *Cluster) Collect(ctx context.Context, name string, grace time.Duration) error {
	arguments := []string{"gc", "--grace", grace.String()}
	if name != "" {
		arguments = append(arguments, name)
	}
	return c.RunCommand(ctx, arguments...)
}

// WaitUntilQuiet waits, for at most maxQuietWait, for an interval in which the
// store gets no write and the instances use less than half a core besides HAProxy's checks.
func (c *Cluster) WaitUntilQuiet(ctx context.Context) error {
	maxQuietCores := 0.5
	if c.haproxy != nil {
		maxQuietCores += healthCheckCoresPerInstance * float64(len(c.endpoints.InstanceURLs))
	}
	previous, err := c.ReadCounters(ctx)
	for deadline := time.Now().Add(maxQuietWait); err == nil && time.Now().Before(deadline); {
		if !ctxtime.Sleep(ctx, quietInterval) {
			return ctx.Err()
		}
		var current Counters
		if current, err = c.ReadCounters(ctx); err != nil {
			break
		}
		hasWrites := current.Store != nil && current.Store.Subtract(*previous.Store).Requests["PUT"] > 0
		// Reading the counters of remote instances costs them more CPU time than the threshold.
		isBusy := c.Processes != nil && current.GetCPUSecondsSince(previous)[ComponentServer] >= quietInterval.Seconds()*maxQuietCores
		if !hasWrites && !isBusy {
			break
		}
		previous = current
	}
	return err
}
