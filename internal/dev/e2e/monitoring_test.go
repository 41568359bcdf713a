package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/veltrane/packlog/deploy"
	"github.com/veltrane/packlog/internal/dev/devcluster"
)

var (
	selectorSyntax = regexp.MustCompile(`(packlog_\w+)(?:\{([^}]*)\})?`)
	matcherSyntax  = regexp.MustCompile(`(\w+)(=~|!=|=)"([^"]*)"`)
	groupingSyntax = regexp.MustCompile(`by \(([^)]*)\)`)
)

// listDeployedQueries returns the PromQL of the alert rules, the dashboard and the autoscaler.
func listDeployedQueries(t *testing.T) (queries []string) {
	type query struct{ Expr string }
	var alerts struct{ Groups []struct{ Rules []query } }
	var dashboard struct {
		Panels []struct {
			Targets []query `json:"targets"`
		} `json:"panels"`
	}
	require.NoError(t, yaml.Unmarshal(deploy.AlertRules, &alerts))
	require.NoError(t, json.Unmarshal(deploy.Dashboard, &dashboard))
	require.Len(t, alerts.Groups, 1)
	require.NotEmpty(t, dashboard.Panels)
	parsed := alerts.Groups[0].Rules
	for _, panel := range dashboard.Panels {
		parsed = append(parsed, panel.Targets...)
	}
	for _, query := range parsed {
		require.Regexp(t, selectorSyntax, query.Expr)
		queries = append(queries, query.Expr)
	}
	return append(queries, findAutoscalerMetric(t))
}

// findAutoscalerMetric returns the name of the custom metric in the Kubernetes manifest.
func findAutoscalerMetric(t *testing.T) (name string) {
	for decoder := yaml.NewDecoder(strings.NewReader(deploy.KubernetesManifest)); name == ""; {
		var resource struct {
			Spec struct {
				Metrics []struct {
					Pods struct{ Metric struct{ Name string } }
				}
			}
		}
		require.NoError(t, decoder.Decode(&resource))
		for _, metric := range resource.Spec.Metrics {
			name += metric.Pods.Metric.Name
		}
	}
	require.Regexp(t, selectorSyntax, name)
	return name
}

// listMissingSeries returns a pattern for each metric, label and label value of query that the scrape lacks.
func listMissingSeries(scrape, query string) (missing []string) {
	for _, selector := range selectorSyntax.FindAllStringSubmatch(query, -1) {
		patterns := []string{`[{ ]`}
		for _, matcher := range matcherSyntax.FindAllStringSubmatch(selector[2], -1) {
			if matcher[2] == "=" && matcher[3] != "error" { // A healthy store has no series with that value.
				patterns = append(patterns, `\{.*\b`+regexp.QuoteMeta(matcher[0]))
			} else {
				patterns = append(patterns, `\{.*\b`+matcher[1]+"=")
			}
		}
		for _, grouping := range groupingSyntax.FindAllStringSubmatch(query, -1) {
			for label := range strings.SplitSeq(grouping[1], ", ") {
				if label != "instance" { // Prometheus adds it.
					patterns = append(patterns, `\{.*\b`+label+"=")
				}
			}
		}
		for _, pattern := range patterns {
			if !regexp.MustCompile("(?m)^" + selector[1] + pattern).MatchString(scrape) {
				missing = append(missing, selector[1]+pattern)
			}
		}
	}
	return missing
}

func TestAlertRulesAndDashboardUseExistingMetrics(t *testing.T) {
	t.Parallel()
	webKey, _ := generateWebKey(t)
	peer := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		_, _ = fmt.Fprintf(response, `{"keys": [%s]}`, webKey)
	}))
	t.Cleanup(peer.Close)
	cluster, name := StartCluster(t, devcluster.Options{InstanceCount: 1}), NewRepositoryName()
	operator := cluster.NewWorkspace(t)
	operator.WriteFile("secret", "whsec_"+strings.Repeat("A", 32))
	server := cluster.StartServer(t, "--jwks-url", peer.URL, "--webhook-url", peer.URL, "--webhook-secret-file", filepath.Join(operator.Directory, "secret"))
	pushInitialCommit(t, FormatRemote(server.URL, cluster.Token, name))
	sendHTTPRequest(t, "GET", server.URL+"/api/v1/repositories/"+name+"/refs/heads/main", cluster.Token, "")
	const route = "GET /repositories/{namespace}/{name}/refs/{ref}"
	server.WaitForLogLine(`"route":"` + route + `"`)

	scrape := sendHTTPRequest(t, "GET", server.URL+"/metrics", "", "").body
	assert.Contains(t, scrape, `packlog_requests_total{operation="api",route="`+route+`",status="200",transport="http"} 1`)
	for _, query := range listDeployedQueries(t) {
		assert.Empty(t, listMissingSeries(scrape, query), query)
	}
	for _, query := range []string{"packlog_requests", `packlog_requests_total{operation="pushes"}`, "sum by (path) (packlog_requests_total)"} {
		assert.NotEmpty(t, listMissingSeries(scrape, query), query)
	}
}
