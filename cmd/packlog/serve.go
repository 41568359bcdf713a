package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os/signal"
	"runtime"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/exitcode"
	"github.com/veltrane/packlog/internal/process/heaptuner"
	"github.com/veltrane/packlog/internal/repository/logwriter"
	"github.com/veltrane/packlog/internal/transport/api"
	"github.com/veltrane/packlog/internal/transport/httpserver"
	"github.com/veltrane/packlog/internal/transport/lfs"
	"github.com/veltrane/packlog/internal/transport/remotesync"
	"github.com/veltrane/packlog/internal/transport/sshserver"
	"github.com/veltrane/packlog/internal/transport/tracing"
)

type serveCommand struct {
	storeFlags
	durabilityFlags
	ReadOnly       bool               `help:"Refuse every write, and send the store only reads and listings."`
	CommitStrategy logwriter.Strategy `default:"cooperative" enum:"cooperative,group,backoff" help:"How contending pushes share slots: cooperative, or for comparison group or backoff."`

	httpFlags        `group:"HTTP"`
	accessFlags      `group:"Access"`
	sshFlags         `group:"SSH"`
	packfileURIFlags `group:"Packfile URIs"`
	webhookFlags     `group:"Webhooks"`
	remoteFlags      `group:"Remotes"`
	admissionFlags   `group:"Admission"`
	cacheFlags       `group:"Caches"`
	maintenanceFlags `group:"Maintenance"`
	limitFlags       `group:"Limits"`
	budgetFlags      `group:"Overload"`
	timeoutFlags     `group:"Timeouts"`
	loggingFlags     `group:"Observability"`
	OTLPEndpoint     string `name:"otlp-endpoint" group:"Observability" placeholder:"URL" help:"Export traces to this OTLP/HTTP collector. The default is OTEL_EXPORTER_OTLP_ENDPOINT."`
	// Pprof gives CPU and heap profiles of a running instance. It is off because
	// the endpoints need no token and cost CPU time. Turn it on for a measurement
	// on a private network. See journal/server-runtime.md.
	Pprof bool `group:"Observability" help:"Serve /debug/pprof/ without authentication."`
}

func (*serveCommand) Help() string {
	return `Credentials and the region come from the AWS SDK's usual variables and files.
SIGTERM finishes the requests in flight; a second signal stops at once.

Examples:

	packlog serve --store s3://bucket/git --verification-key token.key.pub --listen :8080
	packlog serve --store s3://bucket --s3-endpoint http://127.0.0.1:9000 --anonymous-access write
	packlog serve --config /etc/packlog.toml`
}

func (c *serveCommand) Run(ctx context.Context, output *console) error {
	if !c.Pprof {
		runtime.MemProfileRate = 0 // The profile's table takes 2 MiB, and is never freed.
	}
	loaded, err := c.loadCredentials()
	if err = errors.Join(err, c.checkPeriods(), c.checkStorePrefix()); err != nil {
		return withExitCode(exitcode.Usage, err)
	}
	if c.ReadOnly {
		c.applyReadOnly(loaded)
	}
	signal.Ignore(syscall.SIGPIPE) // Otherwise the exit of the log's reader would end the process at its next line.
	if c.HugePages {
		if err := heaptuner.EnableHugePages(); err != nil {
			return fmt.Errorf("--huge-pages needs Linux with transparent huge pages: %w", err)
		}
	}
	running, err := c.newInstance(ctx, c.newLogger(output.Stderr), loaded.webhook)
	if err != nil {
		return err
	}
	if running.traces, err = tracing.NewExporter(ctx, c.OTLPEndpoint, getVersion(), running.logger); err != nil {
		running.Close()
		return withExitCode(exitcode.Usage, fmt.Errorf("--otlp-endpoint: %w", err))
	}
	var sweeps sync.WaitGroup
	defer limitCleanup(ctx, max(c.DrainTimeout, c.DrainDelay+c.DrainTimeout), running.logger, func() { // The sum may overflow.
		sweeps.Wait()
		running.Close()
	})()
	if err := retryDuringOutage(ctx, running.logger, func() error { return c.prepareStore(ctx, running, &loaded) }); err != nil {
		return err
	}
	if err := loaded.keyRefresher.startRefreshes(ctx, running); err != nil {
		return err
	}
	go heaptuner.Run(ctx, running.GetCachedBytes)
	return c.serveClients(running.budget.NewContext(ctx, "", admission.High), running, loaded, &sweeps)
}

// serveClients returns once ctx is canceled and every transport has drained.
func (c *serveCommand) serveClients(ctx context.Context, running *instance, loaded credentials, sweeps *sync.WaitGroup) error {
	httpListener, err := net.Listen("tcp", c.Listen)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	logger := running.logger.With("version", getVersion(), "address", httpListener.Addr().String())
	group, ctx := errgroup.WithContext(ctx)
	if loaded.ssh != nil {
		sshListener, err := net.Listen("tcp", c.SSHListen)
		if err != nil {
			return fmt.Errorf("--ssh-listen: %w", errors.Join(err, httpListener.Close()))
		}
		logger = logger.With("ssh_address", sshListener.Addr().String())
		group.Go(func() error { return c.newSSHServer(running, *loaded.ssh).Serve(ctx, sshListener) })
	}
	group.Go(func() error {
		remotes := c.newRemotes(running.Node, c.newLFSHandler(running), loaded.revocations)
		defer remotes.Close()
		return c.newHTTPServer(running, loaded, remotes, ctx.Done()).Serve(ctx, httpListener)
	})
	if c.SweepInterval > 0 {
		policy := c.getPolicy()
		policy.SweepRate = c.SweepRate
		sweeps.Go(func() { running.Maintainer.RunSweeps(ctx, policy, c.SweepInterval) })
	}
	logger.Info("listening", "store_profile", running.Store.GetProfile().Name,
		"commit_strategy", c.CommitStrategy, "anonymous_access", c.AnonymousAccess, "memory_limit", int64(c.MemoryLimit))
	defer running.logger.Info("stopped")
	return group.Wait()
}

func (c *serveCommand) newHTTPServer(running *instance, loaded credentials, remotes *remotesync.Service, stopping <-chan struct{}) *httpserver.Server {
	return httpserver.New(httpserver.Options{
		Git: &httpserver.GitHandler{
			Authenticator: loaded.authenticator,
			Revocations:   loaded.revocations,
			Repositories:  running.Repositories,
			UploadPack:    running.UploadPack,
			ReceivePack:   running.ReceivePack,
			LFS:           c.newLFSHandler(running),
		},
		API: api.NewHandler(api.Options{
			Authenticator:  loaded.authenticator,
			Revocations:    loaded.revocations,
			Repositories:   running.Repositories,
			Admin:          running.Admin,
			Ingester:       running.Ingester,
			Merger:         running.Merger,
			Queues:         running.Queues,
			Remotes:        remotes,
			Namespaces:     api.NamespaceOptions{Directory: running.Namespaces, Meter: running.Meter, AllowedHosts: c.AllowedRemoteHost, Clock: running.Clock},
			AdmissionHook:  running.admissionHook,
			MaxRequestSize: int64(c.MaxAPIRequestSize),
			SpoolDirectory: c.SpoolDirectory,
			Stopping:       stopping,
		}),
		Metrics:         running.metrics.NewHandler(),
		CheckSlowness:   running.Logs.CheckSlowness,
		StoreMonitor:    &running.storeMonitor,
		EnableProfiling: c.Pprof,
		TLS:             loaded.tls,
		MemoryLimit:     int64(c.MemoryLimit),
		HeaderTimeout:   c.HeaderTimeout,
		IdleTimeout:     c.IdleTimeout,
		DrainDelay:      c.DrainDelay,
		DrainTimeout:    c.DrainTimeout,
		Logger:          running.logger,
		Traces:          running.traces,
		OnRequest:       running.metrics.ObserveHTTPRequest,
	})
}

func (c *serveCommand) newLFSHandler(running *instance) *lfs.Handler {
	return lfs.NewHandler(lfs.Options{
		Store:          running.Store,
		PublicURL:      c.PublicURL,
		SpoolDirectory: c.SpoolDirectory,
		MaxObjectSize:  int64(c.MaxLFSObjectSize),
		WriteRates:     running.Ingester.GetRateLimiter(),
	})
}

func (c *serveCommand) newSSHServer(running *instance, options sshserver.Options) *sshserver.Server {
	options.Repositories, options.UploadPack, options.ReceivePack = running.Repositories, running.UploadPack, running.ReceivePack
	options.MemoryLimit = int64(c.MemoryLimit)
	options.HandshakeTimeout, options.DrainDelay, options.DrainTimeout = c.HeaderTimeout, c.DrainDelay, c.DrainTimeout
	options.Logger, options.OnCommand, options.Traces = running.logger, running.metrics.ObserveSSHCommand, running.traces
	return sshserver.New(options)
}
