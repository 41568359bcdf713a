package devcluster

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"

	"github.com/veltrane/packlog/internal/dev/faultproxy"
)

// Description is the content of the ready file.
type Description struct {
	// URL is the balancer's.
	URL          string   `json:"url"`
	InstanceURLs []string `json:"instance_urls"`
	InstancePIDs []int    `json:"instance_pids"`
	// Token has admin scope on every repository.
	Token          string `json:"token"`
	StoreDirectory string `json:"store_directory"`
	StoreStatsURL  string `json:"store_stats_url"`
	// Env holds the variables with which any packlog command works on the cluster.
	Env map[string]string `json:"env"`

	ProxyControlURL string `json:"proxy_control_url"`
	// DirectStoreURL is the S3 endpoint behind the fault proxy.
	DirectStoreURL string `json:"direct_store_url"`
	LogDirectory   string `json:"log_directory"`
	// StorePID is 0 for an external store.
	StorePID    int `json:"store_pid"`
	ProxyPID    int `json:"proxy_pid"`
	BalancerPID int `json:"balancer_pid"`
}

// Describe returns the cluster's addresses, credentials and current process IDs.
func (c *Cluster) Describe() Description {
	description := Description{
		Token:           c.token,
		StoreDirectory:  c.storeDirectory,
		StoreStatsURL:   c.proxyControlURL + faultproxy.StatsPath,
		Env:             maps.Clone(c.clientEnvironment),
		ProxyControlURL: c.proxyControlURL,
		DirectStoreURL:  "http://" + c.storeAddress,
		LogDirectory:    c.logDirectory,
		ProxyPID:        c.proxy.GetPID(),
	}
	if c.store != nil {
		description.StorePID = c.store.GetPID()
	}
	if c.balancer != nil {
		description.URL, description.BalancerPID = c.balancer.URL, c.balancer.GetPID()
	}
	for _, instance := range c.Instances {
		description.InstanceURLs = append(description.InstanceURLs, instance.URL)
		description.InstancePIDs = append(description.InstancePIDs, instance.GetPID())
	}
	return description
}

// FormatEnvironment returns Env as NAME=VALUE strings.
func (d Description) FormatEnvironment() []string { return formatEnvironment(d.Env) }

func formatEnvironment(variables map[string]string) []string {
	var environment []string
	for _, name := range slices.Sorted(maps.Keys(variables)) {
		environment = append(environment, name+"="+variables[name])
	}
	return environment
}

// WriteFile writes the ready file atomically, readable only by its owner.
func (d Description) WriteFile(path string) error {
	data, err := json.MarshalIndent(d, "", "  ")
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".tmp", append(data, '\n'), 0o600); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}

// LoadDescription reads a ready file.
func LoadDescription(path string) (Description, error) {
	var description Description
	data, err := os.ReadFile(path)
	if err != nil {
		return description, err
	}
	if err := json.Unmarshal(data, &description); err != nil {
		return description, fmt.Errorf("ready file %s: %w", path, err)
	}
	return description, nil
}
