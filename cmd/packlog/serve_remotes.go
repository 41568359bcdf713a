package main

import "github.com/veltrane/packlog/internal/process/httpclient"

type remoteFlags struct {
	AllowedRemoteHost httpclient.AllowedHosts `placeholder:"HOST[:PORT]" help:"Host that URLs from API clients may name, on any port unless one is given. Repeatable. The default is none."`
}
