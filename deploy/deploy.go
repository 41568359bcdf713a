// Package deploy gives tests and benchmarks the files that users deploy.
package deploy

import _ "embed"

// HAProxyConfig is the content of haproxy.cfg.
//
//go:embed haproxy.cfg
var HAProxyConfig string

// KubernetesManifest is the content of kubernetes.yaml.
//
//go:embed kubernetes.yaml
var KubernetesManifest string

// AlertRules is the content of prometheus-alerts.yaml.
//
//go:embed prometheus-alerts.yaml
var AlertRules []byte

// Dashboard is the content of grafana-dashboard.json.
//
//go:embed grafana-dashboard.json
var Dashboard []byte
