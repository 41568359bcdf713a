package devcluster

import (
	"context"
	"os"
	"path/filepath"
	"strings"

	"github.com/veltrane/packlog/internal/dev/dnsserver"
)

// StartHAProxy runs the haproxy in PATH in front of the instances, which it discovers through a DNS server in this process, with a configuration in the
// form of deploy.HAProxyConfig. It ends with the cluster, unless the caller kills it earlier.
func (c *Cluster) StartHAProxy(ctx context.Context, template string) (*Process, error) {
	return c.StartHAProxyFor(ctx, template, c.Describe().InstanceURLs)
}

// StartHAProxyFor is StartHAProxy for instances that need not belong to c.
func (c *Cluster) StartHAProxyFor(ctx context.Context, template string, instanceURLs []string) (*Process, error) {
	address, err := c.ports.reserveAddress(anyLoopbackPort)
	if err != nil {
		return nil, err
	}
	var instanceAddresses []string
	for _, url := range instanceURLs {
		instanceAddresses = append(instanceAddresses, strings.TrimPrefix(url, "http://"))
	}
	nameServer, err := dnsserver.Start(instanceAddresses...)
	if err != nil {
		return nil, err
	}
	c.NameServers = append(c.NameServers, nameServer)
	configPath := filepath.Join(c.directory, "haproxy.cfg")
	if err := os.WriteFile(configPath, []byte(template), 0o600); err != nil {
		return nil, err
	}
	process := c.newProcess("haproxy", address, "/livez", "haproxy", "-f", configPath)
	process.environment = append(process.environment, "PACKLOG_BIND="+address, "PACKLOG_NAMESERVER="+nameServer.GetAddress(), "PACKLOG_SRV_NAME="+dnsserver.ServiceName)
	return process, process.Start(ctx)
}
