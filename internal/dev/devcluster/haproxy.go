package devcluster

import (
	"context"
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

// StartHAProxy runs the haproxy in PATH in front of the instances, with the shipped
// configuration. It ends with the cluster, unless the caller kills it earlier.
func (c *Cluster) StartHAProxy(ctx context.Context) (*Process, error) {
	address, err := c.ports.reserveAddress(anyLoopbackPort)
	if err != nil {
		return nil, err
	}
	configPath := filepath.Join(c.directory, "haproxy.cfg")
	if err := os.WriteFile(configPath, []byte(c.formatHAProxyConfig()), 0o600); err != nil {
		return nil, err
	}
	process := c.newProcess("haproxy", address, "/livez", "haproxy", "-f", configPath)
	process.environment = append(process.environment, "PACKLOG_BIND="+address)
	return process, process.Start(ctx)
}

// formatHAProxyConfig repeats each line of the example instance for every instance.
func (c *Cluster) formatHAProxyConfig() string {
	var config strings.Builder
	for line := range strings.Lines(deploy.HAProxyConfig) {
		if !strings.Contains(line, exampleInstanceAddress) {
			config.WriteString(line)
			continue
		}
		for _, instance := range c.Instances {
			address := strings.TrimPrefix(instance.URL, "http://")
			config.WriteString(strings.NewReplacer(exampleInstanceName, instance.Name, exampleInstanceAddress, address).Replace(line))
		}
	}
	return config.String()
}
