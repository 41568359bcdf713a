package e2e

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/transport/auth"
)

func TestSourceAddressOfAnLFSTokenNeedNotIncludeTheProxy(t *testing.T) {
	t.Parallel()
	cluster := GetSharedCluster(t)
	key, err := auth.LoadSigningKey(cluster.Env["PACKLOG_SIGNING_KEY"])
	require.NoError(t, err)
	token, err := auth.SignToken(key, &auth.Grant{
		Subject: "agent", Scope: auth.ScopeWrite, Repositories: []string{"*"}, ExpiresAt: time.Now().Add(time.Hour), IsLFSOnly: true, SourceAddress: "192.0.2.0/24",
	})
	require.NoError(t, err)
	direct, proxied := cluster.StartServer(t), cluster.StartServer(t, "--public-url", cluster.URL)
	trusting := cluster.StartServer(t, "--trusted-proxy", "127.0.0.1", "--trusted-proxy", "10.0.0.0/8")
	for index, test := range []struct {
		server       *Server
		forwardedFor []string
		expected     int
	}{
		{direct, nil, http.StatusForbidden},
		{direct, []string{"192.0.2.1"}, http.StatusForbidden},
		{proxied, nil, http.StatusForbidden},
		{proxied, []string{"192.0.2.1"}, http.StatusForbidden},
		{trusting, nil, http.StatusForbidden},
		{trusting, []string{"192.0.2.1, 10.0.0.1"}, http.StatusOK},
		{trusting, []string{"10.0.0.1", "192.0.2.1:5000"}, http.StatusOK},
		{trusting, []string{"198.51.100.1"}, http.StatusForbidden},
		{trusting, []string{"192.0.2.1", "198.51.100.1"}, http.StatusForbidden},
	} {
		url := test.server.URL + "/" + NewRepositoryName() + ".git/info/lfs/objects/batch"
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url, strings.NewReader(`{"operation":"upload"}`))
		require.NoError(t, err)
		request.Header = http.Header{"Authorization": {"Bearer " + token}, "X-Forwarded-For": test.forwardedFor}
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		assert.Equal(t, test.expected, response.StatusCode, "case %d", index)
	}
}
