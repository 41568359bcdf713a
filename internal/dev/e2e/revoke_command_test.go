package e2e

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/transport/auth"
	"github.com/veltrane/packlog/internal/transport/auth/revocation"
)

// checkToken returns the verdict of an instance that reads the revocation list now.
func checkToken(t *testing.T, store objstore.Store, token string) error {
	grant, err := auth.InspectToken(token)
	require.NoError(t, err)
	revocations, err := auth.LoadRevocations(t.Context(), store, new(objstore.Clock))
	require.NoError(t, err)
	return revocations.FinishCheck(t.Context(), grant)
}

func TestRevokeTakesAnyExpiryAndAByteOrderMark(t *testing.T) {
	t.Parallel()
	cluster, store := startFixtureCluster(t)
	key, err := auth.LoadSigningKey(cluster.Env["PACKLOG_SIGNING_KEY"])
	require.NoError(t, err)
	for prefix, expirySeconds := range map[string]int64{"": 253402300799, " ": time.Now().UnixMilli(), "\ufeff": time.Now().Unix() + 3600} {
		token, err := auth.SignToken(key, &auth.Grant{Subject: "ci", Scope: auth.ScopeRead, Repositories: []string{"*"}, ExpiresAt: time.Unix(expirySeconds, 0)})
		require.NoError(t, err)
		require.NoError(t, checkToken(t, store, token))
		assert.Empty(t, cluster.NewWorkspace(t).TryRun(prefix+token, GetBinary(t), "token", "revoke", "-").Stderr)
		assert.ErrorContains(t, checkToken(t, store, token), "revoked", expirySeconds)
	}
}

// startClockOffsetProxy serves the store of cluster with offset added to each Date header.
func startClockOffsetProxy(t *testing.T, cluster *Cluster, offset time.Duration) *httptest.Server {
	endpoint, err := url.Parse(cluster.Env["PACKLOG_S3_ENDPOINT"])
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(endpoint)
	proxy.ModifyResponse = func(response *http.Response) error {
		response.Header.Set("Date", time.Now().Add(offset).UTC().Format(http.TimeFormat))
		return nil
	}
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	return server
}

func TestRevokeOnASlightlySlowHostCoversATokenWithTheStoreTime(t *testing.T) {
	t.Parallel()
	const clockLag = 4 * time.Second
	cluster, store := startFixtureCluster(t)
	server := startClockOffsetProxy(t, cluster, clockLag)
	key, err := auth.LoadSigningKey(cluster.Env["PACKLOG_SIGNING_KEY"])
	require.NoError(t, err)
	earlier, err := auth.SignToken(key, &auth.Grant{
		Subject: "agent-7", Scope: auth.ScopeRead, Repositories: []string{"*"}, IssuedAt: time.Now().Add(clockLag), ExpiresAt: time.Now().Add(time.Hour),
	})
	require.NoError(t, err)
	cluster.NewWorkspace(t).RunPacklog("token", "revoke", "--subject", "agent-7", "--s3-endpoint", server.URL)
	assert.ErrorContains(t, checkToken(t, store, earlier), "revoked")
	assert.NoError(t, checkToken(t, store, cluster.CreateToken(t, "--repository", "*", "--subject", "agent-7")))
}

func TestRevokeCoversTheTokensOfItsOwnFastClock(t *testing.T) {
	t.Parallel()
	const clockLead = 10 * time.Minute
	cluster, store := startFixtureCluster(t)
	server := startClockOffsetProxy(t, cluster, -clockLead)
	unexpired := revocation.Entry{RevokedAt: time.Now().Add(-clockLead), ExpiresAt: time.Now().Add(-time.Minute)}
	require.NoError(t, revocation.AddEntry(t.Context(), store, "other", unexpired))

	earlier := cluster.CreateToken(t, "--repository", "*", "--subject", "agent-7")
	cluster.NewWorkspace(t).RunPacklog("token", "revoke", "--subject", "agent-7", "--s3-endpoint", server.URL)
	assert.ErrorContains(t, checkToken(t, store, earlier), "revoked")
	assert.NoError(t, checkToken(t, store, cluster.CreateToken(t, "--repository", "*", "--subject", "agent-7")))
	list, err := revocation.NewCache(store).LoadRecentList(t.Context())
	require.NoError(t, err)
	assert.Contains(t, list.Entries, revocation.Target("other"), "entries expire by the store's clock")
}

func TestRevokeShortensAnEarlierRevocationOnlyWithReplace(t *testing.T) {
	t.Parallel()
	cluster, store := startFixtureCluster(t)
	isRevokedNextWeek := func(flags ...string) bool {
		cluster.NewWorkspace(t).RunPacklog(append([]string{"token", "revoke", "--subject", "agent-7"}, flags...)...)
		list, err := revocation.NewCache(store).LoadRecentList(t.Context())
		require.NoError(t, err)
		_, found := list.FindEntry(revocation.NewSubjectTarget("agent-7"), time.Now().AddDate(0, 0, 7))
		return found
	}
	assert.True(t, isRevokedNextWeek())
	assert.True(t, isRevokedNextWeek("--revocation-ttl", "1h"))
	assert.False(t, isRevokedNextWeek("--revocation-ttl", "1h", "--replace"))
}
