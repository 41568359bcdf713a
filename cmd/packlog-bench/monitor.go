package main

import (
	"context"
	"net"

	"github.com/veltrane/packlog/internal/dev/bench/monitor"
)

type monitorCommand struct {
	monitor.Options
	Listen string `required:"" placeholder:"ADDR" help:"Address for --monitor-url. It has no access control."`
}

func (c *monitorCommand) Run(ctx context.Context) error {
	listener, err := net.Listen("tcp", c.Listen)
	if err != nil {
		return err
	}
	return monitor.Serve(ctx, listener, c.Options)
}
