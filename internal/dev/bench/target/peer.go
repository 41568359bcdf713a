package target

import (
	"context"
	"syscall"

	"github.com/veltrane/packlog/internal/dev/bench/peer"
	"github.com/veltrane/packlog/internal/dev/bench/stockgit"
	"github.com/veltrane/packlog/internal/dev/gitclient"
)

// PeerName is the ServerName of the peer.
const PeerName = "git http-backend"

// Peer is git http-backend on local disk.
type Peer struct {
	*peer.Server
	client *gitclient.Client
}

// StartPeer starts the peer with no repositories.
func StartPeer() (*Peer, error) {
	server, err := peer.Start()
	if err != nil {
		return nil, err
	}
	return &Peer{Server: server, client: gitclient.New(gitclient.Options{URLs: []string{server.URL}})}, nil
}

// GetEndpoints implements Target.
func (p *Peer) GetEndpoints() Endpoints {
	urls := []string{p.URL}
	return Endpoints{ServerName: PeerName, Client: p.client, RequestURLs: urls, InstanceURLs: urls}
}

// ReadCounters implements Target. The peer's CPU time is that of its git processes;
// the CGI gateway runs in this process, and counts as the generator.
func (p *Peer) ReadCounters(context.Context) (Counters, error) {
	gitSeconds := getOwnCPUSeconds(syscall.RUSAGE_CHILDREN) - stockgit.GetConsumedCPU().Seconds()
	return Counters{MachineCPUSeconds: getMachineCPUSeconds(), CPUSeconds: map[string]map[string]float64{
		ComponentServer:    {"git": gitSeconds},
		ComponentGenerator: getGeneratorCPUSeconds(),
	}}, nil
}

// Close stops the peer and deletes its repositories.
func (p *Peer) Close() error {
	p.client.Close()
	return p.Server.Close()
}
