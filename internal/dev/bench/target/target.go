// Package target provides the servers that a benchmark measures: a packlog
// cluster, started here or already running, and the git http-backend peer.
package target

import (
	"context"

	"github.com/veltrane/packlog/internal/dev/bench/report"
	"github.com/veltrane/packlog/internal/dev/faultproxy"
	"github.com/veltrane/packlog/internal/dev/gitclient"
)

// Target is a server under test.
type Target interface {
	// GetEndpoints returns the server's name and addresses.
	GetEndpoints() Endpoints
	// CreateRepository prepares a repository to accept its first push.
	CreateRepository(ctx context.Context, name string) error
	// CreateToken returns a token that may write only the refs of repository that match refPattern.
	CreateToken(repository, refPattern string) (string, error)
	// Settle runs maintenance on a repository until it has no more work.
	Settle(ctx context.Context, name string) error
	// ReadCounters returns the running totals of resource use.
	ReadCounters(ctx context.Context) (Counters, error)
}

// Endpoints tells a workload how to reach a Target.
type Endpoints struct {
	ServerName string
	// Strategy is the commit strategy, or empty for the default.
	Strategy string
	// Client picks one of RequestURLs for each HTTP request.
	Client       *gitclient.Client
	RequestURLs  []string
	InstanceURLs []string
	// SlowRequestURLs holds those RequestURLs that are slow instances.
	SlowRequestURLs []string
	// BalancerURL is empty if there is no balancer.
	BalancerURL string
	Token       string
}

// The keys of Counters.CPUSeconds.
const (
	ComponentServer    = "server"
	ComponentGenerator = "generator"
)

// Counters holds running totals, and current memory use.
type Counters struct {
	// CPUSeconds is keyed by component, and then by process or host.
	CPUSeconds map[string]map[string]float64
	// MachineCPUSeconds is the busy time of all cores of this machine, or 0 if it is unknown.
	MachineCPUSeconds float64
	// Faults is what the fault proxy injects.
	Faults faultproxy.Faults
	// Store and Memory are nil if they are unknown.
	Store  *faultproxy.Stats
	Memory *report.Memory
	// Proxies holds the parts of Store, one for each fault proxy.
	Proxies []faultproxy.Stats
}

// ListRoundTripsSince returns R in milliseconds for each fault proxy, or nil unless there are several.
func (c Counters) ListRoundTripsSince(earlier Counters) (roundTrips []float64) {
	if len(c.Proxies) < 2 || len(c.Proxies) != len(earlier.Proxies) {
		return nil
	}
	for index, stats := range c.Proxies {
		roundTrips = append(roundTrips, report.ToMilliseconds(stats.Subtract(earlier.Proxies[index]).GetMeanRoundTrip()))
	}
	return roundTrips
}

// GetCPUSecondsSince returns each component's CPU time since earlier. A process
// that has exited since then is not counted.
func (c Counters) GetCPUSecondsSince(earlier Counters) map[string]float64 {
	totals := make(map[string]float64, len(c.CPUSeconds))
	for component, processes := range c.CPUSeconds {
		for process, seconds := range processes {
			totals[component] += max(seconds-earlier.CPUSeconds[component][process], 0)
		}
	}
	return totals
}
