package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/dev/devcluster"
	"github.com/veltrane/packlog/internal/dev/faultproxy"
)

const (
	maxDevInstances    = 2000
	crashCheckInterval = time.Second
)

type devCommand struct {
	Instances     int                `default:"3" help:"Number of server instances."`
	Listen        string             `default:"127.0.0.1:8080" placeholder:"ADDR" help:"Address of the balancer (default ${default}). Port 0 picks a free port."`
	StoreLatency  faultproxy.Latency `default:"30ms-80ms" help:"Latency that the fault proxy adds to each store request: a range, or s3."`
	Data          string             `type:"path" placeholder:"DIR" help:"Keep repositories and the token key here, synced to disk. Without it they are deleted on exit."`
	ReadyFile     string             `type:"path" placeholder:"FILE" help:"Write the cluster's URLs, token and variables here as JSON once it is up."`
	MinIO         string             `name:"minio" xor:"store" placeholder:"BINARY" help:"Run this MinIO executable in place of the embedded store."`
	ExternalStore hostPort           `xor:"store" placeholder:"ADDR" help:"Use the running 'packlog dev-store' at this address."`
}

func (*devCommand) Help() string {
	return `Starts an S3 store, a fault proxy, the instances and a per-request balancer, each as its own process.
The instances inherit the PACKLOG_* variables. SIGINT or SIGTERM stops everything.

Examples:

	packlog dev
	packlog dev --instances 200 --listen 127.0.0.1:0 --ready-file cluster.json
	packlog dev --data ./data --store-latency 0`
}

func (c *devCommand) Validate() error {
	if c.Instances < 1 || c.Instances > maxDevInstances {
		return fmt.Errorf("--instances is %d: expected 1 to %d", c.Instances, maxDevInstances)
	}
	return nil
}

func (c *devCommand) Run(ctx context.Context, output *console) (err error) {
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	if err := c.removeReadyFile(); err != nil {
		return err
	}
	cluster, err := devcluster.Start(ctx, devcluster.Options{
		Binary:        binary,
		InstanceCount: c.Instances,
		Listen:        c.Listen,
		DataDirectory: c.Data,
		SyncsWrites:   c.Data != "",
		Faults:        faultproxy.Faults{Latency: c.StoreLatency},
		MinIOBinary:   c.MinIO,
		ExternalStore: string(c.ExternalStore),
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.removeReadyFile(), cluster.Close()) }()
	if err := c.announceCluster(cluster.Describe(), output); err != nil {
		return err
	}
	reportCrashes(ctx, cluster, output)
	return nil
}

// removeReadyFile keeps a script from reading the file of a cluster that has stopped.
func (c *devCommand) removeReadyFile() error {
	if err := os.Remove(c.ReadyFile); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (c *devCommand) announceCluster(description devcluster.Description, output *console) error {
	if c.ReadyFile != "" {
		if err := description.WriteFile(c.ReadyFile); err != nil {
			return fmt.Errorf("write the ready file: %w", err)
		}
	}
	remote := strings.Replace(description.URL, "://", "://dev:"+description.Token+"@", 1) + "/demo/hello.git"
	return output.printf(`packlog is running at %s

  instances      %d
  store latency  %s
  store stats    %s
  logs           %s

Push from any git repository:

  git push %s HEAD

Press Ctrl-C to stop.
`, description.URL, c.Instances, c.StoreLatency, description.StoreStatsURL, description.LogDirectory, remote)
}

// reportCrashes runs until ctx is canceled. The rest of the cluster keeps
// running, since users kill instances to see what happens.
func reportCrashes(ctx context.Context, cluster *devcluster.Cluster, output *console) {
	reported := make(map[*devcluster.Process]bool)
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(crashCheckInterval):
		}
		for _, process := range cluster.ListProcesses() {
			if reported[process] {
				continue
			}
			if err := process.CheckCrash(); err != nil {
				reported[process] = true
				_, _ = fmt.Fprintf(output.Stderr, "packlog: %v\n", err)
			}
		}
	}
}
