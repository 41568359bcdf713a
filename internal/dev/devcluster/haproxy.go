package devcluster

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/veltrane/packlog/deploy"
)

// The example instance in deploy.HAProxyConfig.
const (
	exampleInstanceName    = "instance-0"
	exampleInstanceAddress = "127.0.0.1:8080"
)

// StartHAProxy runs the haproxy in PATH in front of the instances, with a configuration in the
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
	configPath := filepath.Join(c.directory, "haproxy.cfg")
	if err := os.WriteFile(configPath, []byte(expandHAProxyConfig(template, instanceAddresses)), 0o600); err != nil {
		return nil, err
	}
	process := c.newProcess("haproxy", address, "/livez", "haproxy", "-f", configPath)
	process.environment = append(process.environment, "PACKLOG_BIND="+address)
	return process, process.Start(ctx)
}

// FormatHAProxyConfig returns deploy.HAProxyConfig with each line of the example instance repeated for every address.
func FormatHAProxyConfig(addresses []string) string {
	return expandHAProxyConfig(deploy.HAProxyConfig, addresses)
}

func expandHAProxyConfig(template string, addresses []string) string {
	var config strings.Builder
	for line := range strings.Lines(template) {
		if !strings.Contains(line, exampleInstanceAddress) {
			config.WriteString(line)
			continue
		}
		for index, address := range addresses {
			config.WriteString(strings.NewReplacer(exampleInstanceName, fmt.Sprint("instance-", index), exampleInstanceAddress, address).Replace(line))
		}
	}
	return config.String()
}
