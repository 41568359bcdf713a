package main

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"runtime/debug"
	"time"

	"github.com/veltrane/packlog/internal/dev/balancer"
	"github.com/veltrane/packlog/internal/dev/devcluster"
	"github.com/veltrane/packlog/internal/dev/devcluster/gateway"
	"github.com/veltrane/packlog/internal/dev/faultproxy"
)

// reduceGCFrequency spends memory to save CPU in the parts of the cluster
// that every request passes. See journal/development-cluster.md.
func reduceGCFrequency() {
	debug.SetGCPercent(800)
	debug.SetMemoryLimit(4 << 30)
}

type devStoreCommand struct {
	Listen string `required:"" placeholder:"ADDR" help:"Address of the S3 API."`
	Data   string `required:"" placeholder:"DIR" help:"Directory that holds the bucket."`
	// Sync keeps acknowledged writes through a power loss. It is off because the command mostly serves benchmarks,
	// which would measure the disk. Turn it on to keep the data, as "dev --data" does. See journal/development-cluster.md.
	Sync bool `help:"Sync each write to disk before answering."`
}

func (c *devStoreCommand) Run(ctx context.Context, _ *console) error {
	reduceGCFrequency()
	return gateway.Serve(ctx, gateway.Options{
		Directory:  c.Data,
		Listen:     c.Listen,
		Bucket:     devcluster.Bucket,
		Region:     devcluster.Region,
		AccessKey:  devcluster.AccessKey,
		SecretKey:  devcluster.SecretKey,
		HealthPath: devcluster.StoreHealthPath,
		Sync:       c.Sync,
	})
}

type devProxyCommand struct {
	Listen        string             `required:"" placeholder:"ADDR" help:"Address of the S3 API."`
	ControlListen string             `required:"" placeholder:"ADDR" help:"Address of /stats, /faults and /trace."`
	Upstream      hostPort           `required:"" placeholder:"ADDR" help:"Address of the store."`
	StoreLatency  faultproxy.Latency `default:"0" help:"Initial latency of each request."`
	Certificate   string             `placeholder:"FILE" help:"Serve the S3 API over TLS, with the certificate and key in this PEM file."`
}

func (c *devProxyCommand) Run(ctx context.Context, _ *console) error {
	reduceGCFrequency()
	listener, err := net.Listen("tcp", c.Listen)
	if err != nil {
		return err
	}
	if c.Certificate != "" {
		certificate, err := tls.LoadX509KeyPair(c.Certificate, c.Certificate)
		if err != nil {
			return errors.Join(err, listener.Close())
		}
		listener = tls.NewListener(listener, &tls.Config{Certificates: []tls.Certificate{certificate}})
	}
	proxy := faultproxy.New(string(c.Upstream), faultproxy.Faults{Latency: c.StoreLatency})
	control := &http.Server{Addr: c.ControlListen, Handler: proxy.NewControlHandler(), ReadHeaderTimeout: time.Minute}
	go func() {
		proxy.Serve(ctx, listener)
		_ = control.Close()
	}()
	if err := control.ListenAndServe(); ctx.Err() == nil {
		return err
	}
	return nil
}

type devBalancerCommand struct {
	Listen   string     `required:"" placeholder:"ADDR" help:"HTTP address."`
	Backends []hostPort `arg:"" help:"Addresses of the instances."`
}

func (c *devBalancerCommand) Run(ctx context.Context, _ *console) error {
	reduceGCFrequency()
	listener, err := net.Listen("tcp", c.Listen)
	if err != nil {
		return err
	}
	balancer.Serve(ctx, listener, formatAddresses(c.Backends))
	return nil
}

func formatAddresses(hostPorts []hostPort) []string {
	addresses := make([]string, len(hostPorts))
	for index, address := range hostPorts {
		addresses[index] = string(address)
	}
	return addresses
}
