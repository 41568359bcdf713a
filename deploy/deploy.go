// Package deploy gives tests and benchmarks the files that users deploy.
package deploy

import _ "embed"

// HAProxyConfig is the content of haproxy.cfg.
//
//go:embed haproxy.cfg
var HAProxyConfig string
