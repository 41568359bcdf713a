package target

import (
	"context"
	"fmt"
	"net"
	"net/url"
	"strconv"
	"sync"

	"github.com/veltrane/packlog/internal/dev/devcluster"
	"github.com/veltrane/packlog/internal/dev/faultproxy"
)

// ReadCounters implements Target. It omits the processes that do not answer.
func (c *Cluster) ReadCounters(ctx context.Context) (Counters, error) {
	description := c.describe()
	counters := Counters{MachineCPUSeconds: getMachineCPUSeconds(), CPUSeconds: map[string]map[string]float64{
		ComponentServer: {}, ComponentGenerator: getGeneratorCPUSeconds(),
	}}
	if len(c.proxies) > 0 {
		if err := c.addProxyCounters(ctx, &counters); err != nil {
			return Counters{}, err
		}
	}
	usages := readInstanceUsages(ctx, description)
	for process, usage := range usages {
		counters.CPUSeconds[ComponentServer][process] = usage.cpuSeconds
	}
	counters.Memory = summarizeMemory(usages)
	if c.haproxy != nil {
		description.BalancerPID = c.haproxy.GetPID()
	}
	for component, pid := range map[string]int{
		"store": description.StorePID, "proxy": description.ProxyPID, "balancer": description.BalancerPID,
	} {
		if usage, err := readLocalUsage(pid); err == nil && isLoopback(description.StoreStatsURL) {
			counters.CPUSeconds[component] = map[string]float64{strconv.Itoa(pid): usage.cpuSeconds}
		}
	}
	return counters, nil
}

func (c *Cluster) addProxyCounters(ctx context.Context, counters *Counters) (err error) {
	var total faultproxy.Stats
	for _, proxy := range c.proxies {
		stats, err := proxy.GetStats(ctx)
		if err != nil {
			return err
		}
		total, counters.Proxies = total.Add(stats), append(counters.Proxies, stats)
	}
	counters.Store = &total
	counters.Faults, err = c.proxies[0].GetFaults(ctx)
	return err
}

// readInstanceUsages reads /proc for the instances on this machine, and /metrics for the others.
func readInstanceUsages(ctx context.Context, description devcluster.Description) map[string]processUsage {
	usages := make(map[string]processUsage, len(description.InstanceURLs))
	var mutex sync.Mutex
	var group sync.WaitGroup
	for i, instanceURL := range description.InstanceURLs {
		group.Go(func() {
			var usage processUsage
			var pid int
			var err error
			if i < len(description.InstancePIDs) && isLoopback(instanceURL) {
				pid = description.InstancePIDs[i]
				usage, err = readLocalUsage(pid)
			}
			if pid == 0 || err != nil {
				usage, err = readRemoteUsage(ctx, instanceURL)
			}
			if err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				usages[fmt.Sprint(instanceURL, " ", pid)] = usage
			}
		})
	}
	group.Wait()
	return usages
}

// ScrapeInstances returns the Prometheus samples of each instance that answers, by its URL.
func (c *Cluster) ScrapeInstances(ctx context.Context) map[string]map[string]float64 {
	samplesByURL := map[string]map[string]float64{}
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, instanceURL := range c.endpoints.InstanceURLs {
		group.Go(func() {
			if samples, err := ScrapeMetrics(ctx, instanceURL); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				samplesByURL[instanceURL] = samples
			}
		})
	}
	group.Wait()
	return samplesByURL
}

// SumMetrics returns the sum of each Prometheus sample over the instances that answer.
func (c *Cluster) SumMetrics(ctx context.Context) map[string]float64 {
	return SumSamples(c.ScrapeInstances(ctx))
}

// SumSamples sums a result of ScrapeInstances over the instances.
func SumSamples(samplesByURL map[string]map[string]float64) map[string]float64 {
	sums := map[string]float64{}
	for _, samples := range samplesByURL {
		for name, value := range samples {
			sums[name] += value
		}
	}
	return sums
}

func isLoopback(rawURL string) bool {
	parsed, err := url.Parse(rawURL)
	return err == nil && (parsed.Hostname() == "localhost" || net.ParseIP(parsed.Hostname()).IsLoopback())
}
