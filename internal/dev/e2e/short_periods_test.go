package e2e

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/dev/devcluster"
)

func TestShortPeriodsNeedTheirFlag(t *testing.T) {
	t.Parallel()
	cluster := StartCluster(t, devcluster.Options{InstanceCount: 1}) // A server records its retention in the bucket.
	name, _ := pushNewRepository(t, cluster)
	setShortRule := func(server *Server) int {
		const body = `{"ref_rules": [{"pattern": "agent/*", "expire_after_seconds": 59}]}`
		return sendHTTPRequest(t, "PATCH", server.URL+"/api/v1/repositories/"+name, cluster.Token, body).status
	}
	assert.Equal(t, http.StatusBadRequest, setShortRule(cluster.StartServer(t)))
	assert.Equal(t, http.StatusOK, setShortRule(cluster.StartServer(t, "--allow-short-periods", "--retention", "5s")))

	workspace := cluster.NewWorkspace(t)
	result := workspace.TryPacklog("serve", "--listen", "127.0.0.1:0", "--allow-short-periods", "--retention", "0s")
	assert.Equal(t, 2, result.ExitCode)
	assert.Contains(t, result.Stderr, "--retention must be at least")
	assert.NotContains(t, workspace.TryPacklog("serve", "--help").Stdout, "allow-short-periods")
}
