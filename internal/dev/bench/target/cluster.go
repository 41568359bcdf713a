package target

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/dev/devcluster"
	"github.com/veltrane/packlog/internal/dev/faultproxy"
	"github.com/veltrane/packlog/internal/dev/gitclient"
)

// ClusterOptions selects a cluster: a running one if ReadyFile or URLs is set, and otherwise a new one.
type ClusterOptions struct {
	Instances           int                `help:"Instances to start, or to use of a running cluster. The default depends on the workload: usually 200." placeholder:"N"`
	StoreLatency        faultproxy.Latency `help:"Latency of each store request in a new cluster: a range, or s3." default:"30ms-80ms" placeholder:"RANGE"`
	StoreTail           float64            `help:"Fraction of the store requests in a new cluster that take 0.5 to 3 s." placeholder:"FRACTION"`
	StoreTLS            bool               `help:"Serve the store of a new cluster over TLS." name:"store-tls"`
	StoreBandwidth      float64            `help:"Limit each connection to the store of a new cluster to this many MB/s, such as 90." placeholder:"MB"`
	StoreLateVisibility bool               `help:"Apply each write to the store of a new cluster after 95% of its latency, not after half."`
	InstanceBandwidth   float64            `help:"Give each instance of a new cluster one link to the store, of this many MB/s, such as 40." placeholder:"MB"`
	SlowInstances       float64            `help:"Give this fraction of the instances of a new cluster ten times the store latency." placeholder:"FRACTION"`
	Throttle            bool               `help:"Enforce S3's request rates per prefix in a new cluster."`
	ThrottleBucket      bool               `help:"Enforce those rates for the whole bucket, as S3 does before it has split the prefixes."`
	Binary              string             `help:"The packlog executable. By default it is built from the source tree, or found beside this program or in PATH." type:"existingfile" placeholder:"FILE"`
	Data                string             `help:"Keep a new cluster's store and logs in this directory." type:"path" placeholder:"DIR"`
	MinIO               string             `help:"Run a new cluster on this MinIO executable." name:"minio" type:"existingfile" placeholder:"FILE"`
	Balancer            bool               `help:"Send requests through the balancer, instead of picking an instance in the client." xor:"routing"`
	Affinity            bool               `help:"Send requests through the haproxy in PATH with deploy/haproxy.cfg, which hashes by repository." xor:"routing"`
	HAProxyConfig       string             `help:"Use this edited copy of deploy/haproxy.cfg." name:"haproxy-config" type:"existingfile" placeholder:"FILE"`

	ReadyFile string   `help:"Use the running cluster that this ready file of 'packlog dev' describes." type:"existingfile" placeholder:"FILE"`
	URLs      []string `help:"Use these running instances. Overrides the ready file's." name:"urls" placeholder:"URL"`
	Token     string   `help:"Token with write scope for running instances." env:"PACKLOG_TOKEN"`
	StatsURLs []string `help:"Statistics URL of each fault proxy of running instances." name:"stats-url" placeholder:"URL"`
}

// IsRunning reports whether o selects a running cluster.
func (o ClusterOptions) IsRunning() bool { return o.ReadyFile != "" || len(o.URLs) > 0 }

// getStartFaults returns the faults under which instances start. An instance
// takes its first estimate of the store's latency from its start-up probe.
func (o ClusterOptions) getStartFaults() faultproxy.Faults {
	return faultproxy.Faults{Latency: o.StoreLatency}
}

// Cluster is a set of packlog instances on one store.
type Cluster struct {
	// Processes is nil for a cluster that was already running.
	Processes *devcluster.Cluster

	options  ClusterOptions
	external devcluster.Description
	// proxies is empty if the store's fault proxies are unknown.
	proxies []*faultproxy.Client
	// haproxy is nil without ClusterOptions.Affinity.
	haproxy *devcluster.Process
	// localProcesses holds haproxy for a cluster that was already running.
	localProcesses *devcluster.Cluster
	endpoints      Endpoints
	binary         string
	buildDirectory string
}

// OpenCluster starts or connects to the cluster that options selects.
// defaultInstanceCount applies to a new cluster.
func OpenCluster(ctx context.Context, options ClusterOptions, defaultInstanceCount int) (*Cluster, error) {
	cluster := &Cluster{options: options, binary: options.Binary}
	err := options.checkInstanceFaults()
	if err != nil {
		return nil, err
	}
	if options.IsRunning() {
		err = cluster.connect(ctx)
	} else {
		err = cluster.start(ctx, cmp.Or(options.Instances, defaultInstanceCount))
	}
	if err == nil && options.Affinity {
		cluster.haproxy, err = cluster.StartHAProxy(ctx)
	}
	if err == nil {
		err = cluster.setEndpoints()
	}
	if err != nil {
		return nil, errors.Join(err, cluster.Close())
	}
	return cluster, nil
}

func (c *Cluster) findBinary(ctx context.Context) (err error) {
	if c.binary != "" {
		return nil
	}
	if c.buildDirectory, err = os.MkdirTemp("", "packlog-build-"); err != nil {
		return err
	}
	c.binary, err = locateBinary(ctx, c.buildDirectory)
	return err
}

func (c *Cluster) start(ctx context.Context, instanceCount int) (err error) {
	if err := c.findBinary(ctx); err != nil {
		return err
	}
	c.Processes, err = devcluster.Start(ctx, devcluster.Options{
		Binary: c.binary, InstanceCount: instanceCount, DataDirectory: c.options.Data, MinIOBinary: c.options.MinIO,
		Faults: c.options.getStartFaults(), ServesTLS: c.options.StoreTLS,
	})
	if err != nil {
		return err
	}
	c.proxies = []*faultproxy.Client{c.Processes.Proxy}
	c.endpoints.Strategy = os.Getenv(strategyVariable)
	return c.Processes.Proxy.SetFaults(ctx, faultproxy.Faults{
		Latency: c.options.StoreLatency, Throttle: c.options.Throttle, ThrottleBucket: c.options.ThrottleBucket,
		ConnectionBandwidth: int64(c.options.StoreBandwidth * 1e6), LateVisibility: c.options.StoreLateVisibility,
		ClientBandwidth: int64(c.options.InstanceBandwidth * 1e6), SlowClients: c.options.listSlowInstanceNames(instanceCount),
		SlowRate: c.options.StoreTail, SlowLatency: faultproxy.DurationRange{Min: 500 * time.Millisecond, Max: 3 * time.Second},
	})
}

func (c *Cluster) connect(ctx context.Context) (err error) {
	if c.options.ReadyFile != "" {
		if c.external, err = devcluster.LoadDescription(c.options.ReadyFile); err != nil {
			return err
		}
	}
	if len(c.options.URLs) > 0 {
		c.external.URL, c.external.InstanceURLs, c.external.InstancePIDs = "", nil, nil
		for _, url := range c.options.URLs {
			c.external.InstanceURLs = append(c.external.InstanceURLs, strings.TrimRight(strings.TrimSpace(url), "/"))
		}
	}
	if count := c.options.Instances; count > len(c.external.InstanceURLs) {
		return fmt.Errorf("--instances is %d, but the running cluster has %d", count, len(c.external.InstanceURLs))
	} else if count > 0 {
		c.external.InstanceURLs = c.external.InstanceURLs[:count]
	}
	c.external.Token = cmp.Or(strings.TrimSpace(c.options.Token), c.external.Token)
	c.connectProxies()
	if len(c.external.Env) == 0 {
		return nil
	}
	return c.findBinary(ctx)
}

func (c *Cluster) connectProxies() {
	urls := c.options.StatsURLs
	if len(urls) > 0 {
		c.external.StoreStatsURL = urls[0]
	} else if c.external.StoreStatsURL != "" {
		urls = []string{c.external.StoreStatsURL}
	}
	for _, url := range urls {
		c.proxies = append(c.proxies, faultproxy.NewClient(strings.TrimSpace(url)))
	}
}

func (c *Cluster) setEndpoints() error {
	description := c.describe()
	requestURLs := description.InstanceURLs
	switch {
	case len(requestURLs) == 0:
		return errors.New("the cluster has no instances")
	case c.options.Balancer && description.URL == "":
		return errors.New("--balancer is set, but the cluster has no balancer; pass its URL in --urls")
	case c.haproxy != nil:
		requestURLs, description.URL = []string{c.haproxy.URL}, c.haproxy.URL
	case c.options.Balancer:
		requestURLs = []string{description.URL}
	}
	c.endpoints = Endpoints{
		ServerName: "packlog", Strategy: c.endpoints.Strategy,
		Client:      gitclient.New(gitclient.Options{URLs: requestURLs, Token: description.Token}),
		RequestURLs: requestURLs, InstanceURLs: description.InstanceURLs,
		BalancerURL: description.URL, Token: description.Token,
	}
	if c.haproxy == nil && !c.options.Balancer {
		c.endpoints.SlowRequestURLs = requestURLs[c.options.getFirstSlowIndex(len(requestURLs)):]
	}
	return nil
}

func (c *Cluster) describe() devcluster.Description {
	if c.Processes != nil {
		return c.Processes.Describe()
	}
	return c.external
}

// GetEndpoints implements Target.
func (c *Cluster) GetEndpoints() Endpoints { return c.endpoints }

// CreateRepository implements Target: the first push creates a repository.
func (c *Cluster) CreateRepository(context.Context, string) error { return nil }

// Close stops a cluster that OpenCluster started. It reports the processes that had crashed.
func (c *Cluster) Close() error {
	var errs []error
	if c.endpoints.Client != nil {
		c.endpoints.Client.Close()
	}
	if c.Processes != nil {
		for _, process := range c.Processes.ListProcesses() {
			errs = append(errs, process.CheckCrash())
		}
		errs = append(errs, c.Processes.Close())
	}
	if c.localProcesses != nil {
		errs = append(errs, c.localProcesses.Close())
	}
	return errors.Join(append(errs, os.RemoveAll(c.buildDirectory))...)
}
