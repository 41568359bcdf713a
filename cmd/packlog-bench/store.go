package main

import (
	"context"
	"net"
	"net/http"
	"time"

	"github.com/veltrane/packlog/internal/dev/devcluster/shardstore"
)

type storeShardCommand struct {
	Listen string `required:"" placeholder:"ADDR" help:"Address for the front ends."`
}

func (c *storeShardCommand) Run(ctx context.Context) error {
	listener, err := net.Listen("tcp", c.Listen)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	if err := shardstore.ServeShard(listener); ctx.Err() == nil {
		return err
	}
	return nil
}

type storeFrontendCommand struct {
	Listen       string   `required:"" placeholder:"ADDR" help:"Address of the S3 API."`
	SpreadPrefix string   `default:"bench" help:"Distribute the keys of a repository over all shards if its name has this prefix."`
	Shards       []string `arg:"" help:"Addresses of the shards, in the same order for every front end."`
}

func (c *storeFrontendCommand) Run(ctx context.Context) error {
	frontend, err := shardstore.DialFrontend(c.Shards, c.SpreadPrefix)
	if err != nil {
		return err
	}
	defer frontend.Close()
	server := &http.Server{Addr: c.Listen, Handler: frontend, ReadHeaderTimeout: time.Minute}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	if err := server.ListenAndServe(); ctx.Err() == nil {
		return err
	}
	return nil
}
