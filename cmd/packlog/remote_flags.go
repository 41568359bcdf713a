package main

import (
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/process/httpclient"
	"github.com/veltrane/packlog/internal/transport/auth"
	"github.com/veltrane/packlog/internal/transport/lfs"
	"github.com/veltrane/packlog/internal/transport/remotesync"
)

type remoteFlags struct {
	AllowedRemoteHost httpclient.AllowedHosts `placeholder:"HOST[:PORT]" help:"Host that the URL of a remote or of a tenant's webhook may name, on any port unless one is given. Repeatable. The default is none."`
}

// newRemotes takes nil revocations for a command. The caller closes the result.
func (f *remoteFlags) newRemotes(bucket *node.Node, lfsHandler *lfs.Handler, revocations *auth.Revocations) *remotesync.Service {
	return remotesync.NewService(remotesync.Options{
		Store: bucket.Store, Clock: bucket.Clock, AllowedHosts: f.AllowedRemoteHost, Ingester: bucket.Ingester, LFS: lfsHandler, Revocations: revocations,
	})
}
