// Package devcluster runs a store, a fault proxy, packlog instances and a
// balancer as child processes on one machine.
package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/dev/dnsserver"
	"github.com/veltrane/packlog/internal/dev/faultproxy"
)

// The identity of the development store. Its credentials are not secret.
const (
	Bucket    = "packlog"
	Region    = "us-east-1"
	AccessKey = "packlog-dev"
	SecretKey = "packlog-dev-secret"
	// StoreHealthPath answers 200 on the embedded store.
	StoreHealthPath = "/_health"
)

// Options configures a cluster.
type Options struct {
	// Binary is the path of the packlog executable.
	Binary string
	// InstanceCount may be 0, for only a store and a fault proxy.
	InstanceCount int
	// Listen is the balancer's address. The default is a free port on loopback.
	Listen string
	// DataDirectory keeps the store, the key and the logs between runs. The
	// default is a temporary directory that Close deletes.
	DataDirectory string
	// SyncsWrites makes the store keep acknowledged writes through a power loss.
	SyncsWrites bool
	// Faults is the initial setting of the fault proxy.
	Faults faultproxy.Faults
	// ServesTLS makes the fault proxy serve the S3 API over TLS.
	ServesTLS bool
	// Env holds NAME=VALUE variables for the instances, which also inherit this
	// process's environment.
	Env []string
	// MinIOBinary selects MinIO in place of the embedded store.
	MinIOBinary string
	// ExternalStore is the HOST:PORT of a running store, to use in place of the
	// embedded one. It must have Bucket, and accept AccessKey and SecretKey.
	ExternalStore string
}

// Cluster is a running cluster. No process of it outlives the calling process.
type Cluster struct {
	Instances []*Instance
	Proxy     *faultproxy.Client
	// NameServers has the DNS server of each HAProxy.
	NameServers []*dnsserver.Server

	options   Options
	directory string
	lock      *os.File
	group     *processGroup
	ports     portReservations

	store, proxy, balancer       *Process
	storeAddress, storeDirectory string
	proxyControlURL              string
	logDirectory                 string
	token                        string
	clientEnvironment            map[string]string
}

// Start returns once every process is ready. ctx limits only the start.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	cluster := &Cluster{options: options}
	err := cluster.prepareDirectory()
	if err == nil {
		err = cluster.defineProcesses()
	}
	if err == nil {
		err = cluster.startProcesses(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, cluster.Close())
	}
	return cluster, nil
}

// StartEmpty returns a cluster without a store or an instance, for StartHAProxyFor.
func StartEmpty() (*Cluster, error) {
	cluster := &Cluster{}
	err := cluster.prepareDirectory()
	if err == nil {
		cluster.group, err = startProcessGroup()
	}
	if err != nil {
		return nil, errors.Join(err, cluster.Close())
	}
	return cluster, nil
}

func (c *Cluster) prepareDirectory() (err error) {
	if c.options.DataDirectory == "" {
		c.directory, err = os.MkdirTemp("", "packlog-dev-")
	} else {
		c.directory, err = filepath.Abs(c.options.DataDirectory)
	}
	if err != nil {
		return err
	}
	c.logDirectory = filepath.Join(c.directory, "logs")
	if err := os.MkdirAll(c.logDirectory, 0o750); err != nil {
		return err
	}
	if c.lock, err = os.Open(c.directory); err != nil {
		return err
	}
	if err := syscall.Flock(int(c.lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return fmt.Errorf("data directory %s is in use by another cluster: %w", c.directory, err)
	}
	return nil
}

func (c *Cluster) startProcesses(ctx context.Context) error {
	if c.store != nil {
		if err := c.store.Start(ctx); err != nil {
			return err
		}
	}
	if err := c.proxy.Start(ctx); err != nil {
		return err
	}
	if err := c.Proxy.SetFaults(ctx, c.options.Faults); err != nil {
		return err
	}
	if c.balancer == nil {
		return nil
	}
	if err := c.startInstances(ctx, nil); err != nil {
		return err
	}
	return c.balancer.Start(ctx)
}

func (c *Cluster) startInstances(ctx context.Context, extraEnvironment []string) error {
	group, ctx := errgroup.WithContext(ctx)
	// An instance spends most of its start waiting for the store.
	group.SetLimit(8 * runtime.GOMAXPROCS(0))
	for _, instance := range c.Instances {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return instance.Start(ctx, extraEnvironment...)
		})
	}
	return group.Wait()
}

// RestartInstances kills every instance, wipes its cache, and starts it with
// additional NAME=VALUE variables. The balancer restarts too, so that it knows
// at once that all are ready.
func (c *Cluster) RestartInstances(ctx context.Context, extraEnvironment ...string) error {
	var group errgroup.Group
	for _, instance := range c.Instances {
		group.Go(func() error {
			instance.Kill()
			return instance.WipeCache()
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if err := c.startInstances(ctx, extraEnvironment); err != nil {
		return err
	}
	c.balancer.Kill()
	return c.balancer.Start(ctx)
}

// RestartStore kills the store and starts it on the same data.
func (c *Cluster) RestartStore(ctx context.Context) error {
	if c.store == nil {
		return errors.New("an external store cannot be restarted")
	}
	c.store.Kill()
	return c.store.Start(ctx)
}

// StartCommand starts a packlog command that works on the cluster and ends with
// it or with ctx. The caller must wait for the command.
func (c *Cluster) StartCommand(ctx context.Context, output io.Writer, arguments ...string) (*exec.Cmd, error) {
	command := exec.CommandContext(ctx, c.options.Binary, arguments...)
	command.Env = slices.Concat(getEnvironmentWithout("AWS_"), formatEnvironment(c.clientEnvironment))
	command.Stdout, command.Stderr = output, output
	return command, c.group.startMember(command)
}

// ListProcesses returns every part of the cluster, the store last.
func (c *Cluster) ListProcesses() []*Process {
	processes := []*Process{c.balancer}
	for _, instance := range c.Instances {
		processes = append(processes, instance.Process)
	}
	return slices.DeleteFunc(append(processes, c.proxy, c.store), func(process *Process) bool { return process == nil })
}

// Close kills every process, and deletes the data if it is temporary.
func (c *Cluster) Close() error {
	if c.group != nil {
		c.group.killMembers()
	}
	for _, process := range c.ListProcesses() {
		process.Kill() // Waits for the exit.
	}
	for _, nameServer := range c.NameServers {
		nameServer.Close()
	}
	c.ports.releaseAll()
	_ = c.lock.Close()
	if c.options.DataDirectory != "" {
		return nil
	}
	return os.RemoveAll(c.directory)
}
