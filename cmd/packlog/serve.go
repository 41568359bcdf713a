package main

import (
	"context"
	"net"
	"net/http"
	"time"

	"github.com/veltrane/packlog/internal/auth"
)

type serveCommand struct {
	storeFlags
	Listen          string     `default:"127.0.0.1:8080" help:"HTTP address."`
	VerificationKey []string   `placeholder:"FILE" help:"Public keys that verify tokens. Repeatable."`
	AnonymousAccess auth.Scope `default:"none" help:"Access without a token: none, read, write or admin."`
}

func (c *serveCommand) Run(ctx context.Context) error {
	listener, err := net.Listen("tcp", c.Listen)
	if err != nil {
		return err
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /livez", func(http.ResponseWriter, *http.Request) {})
	mux.HandleFunc("GET /readyz", func(http.ResponseWriter, *http.Request) {})
	server := &http.Server{Handler: mux, ReadHeaderTimeout: time.Minute}
	go server.Serve(listener)
	<-ctx.Done()
	return server.Close()
}
