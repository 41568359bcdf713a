package lfs

import (
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"maps"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/transport/auth"
)

func TestCredentialIsNeverDirectedToAGuessedPlainURL(t *testing.T) {
	ctx := context.WithValue(t.Context(), http.LocalAddrContextKey, &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 8080})
	for _, test := range []struct {
		host, forwardedScheme, publicURL string
		expectedBase                     string
		expectsCredential                bool
	}{
		{"git.example.com", "", "", "https://git.example.com", true},
		{"git.example.com:8443", "", "", "https://git.example.com:8443", true},
		{"git.example.com:8080", "https", "", "https://git.example.com:8080", true},
		{"git.example.com:8080", "", "", "http://git.example.com:8080", false},
		{"git.example.com", "http", "", "http://git.example.com", true},
		{"localhost:9000", "", "", "http://localhost:9000", false},
		{"[::1]:9000", "", "", "http://[::1]:9000", false},
		{"127.0.0.1:8080", "", "", "http://127.0.0.1:8080", true},
		{"git.example.com", "", "http://git.internal/", "http://git.internal", true},
	} {
		request := httptest.NewRequestWithContext(ctx, http.MethodPost, "http://"+test.host, nil)
		request.Header = http.Header{"Authorization": {"Bearer token"}, "X-Forwarded-Proto": {test.forwardedScheme}}
		endpoint := NewHandler(Options{PublicURL: test.publicURL}).describeEndpoint(Request{Request: request, Repository: &repository.Repository{Name: "acme/app"}, Grant: &auth.Grant{}})
		assert.Equal(t, test.expectedBase+"/acme/app.git/info/lfs", endpoint.URL)
		assert.Equal(t, test.expectsCredential, endpoint.Header != nil, endpoint.URL)
	}
}

func TestGitLFSGetsAnAuthorizationHeaderOnlyForAnSSHToken(t *testing.T) {
	const gitLFS = "git-lfs/3.7.1 (GitHub)"
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	narrow := &auth.Grant{Subject: "agent", Scope: auth.ScopeRead, Repositories: []string{"acme/app"}, TokenID: "id", ExpiresAt: time.Now().Add(time.Hour)}
	token, err := auth.SignToken(key, narrow)
	require.NoError(t, err)
	for index, test := range []struct {
		userAgent, credential string
		grant                 *auth.Grant
		expectedHeader        string
	}{
		{gitLFS, "Bearer " + token, narrow, auth.LFSTransferHeader},
		{gitLFS, "Basic " + base64.StdEncoding.EncodeToString([]byte("x:"+token)), narrow, auth.LFSTransferHeader},
		{"JGit", "Bearer " + token, narrow, "Authorization"},
		{gitLFS, "Bearer " + token, &auth.Grant{IsLFSOnly: true}, "Authorization"},
	} {
		request := httptest.NewRequest(http.MethodPost, "https://git.example.com/acme/former.git/info/lfs/objects/batch", nil)
		request.Header = http.Header{"Authorization": {test.credential}, "User-Agent": {test.userAgent}}
		actions, _, err := NewHandler(Options{}).describeTransfer(Request{
			Request: request, Repository: &repository.Repository{Name: "acme/app"}, Grant: test.grant, RemainingTime: time.Until(test.grant.ExpiresAt),
		}, OperationDownload, "oid")
		require.NoError(t, err)
		header := actions[OperationDownload].Header
		assert.Equal(t, []string{test.expectedHeader}, slices.Collect(maps.Keys(header)), "case %d", index)
		assert.Equal(t, test.expectedHeader == "Authorization", header[test.expectedHeader] == test.credential, "case %d", index)
	}
}

func TestActionsExpireWithAnSSHToken(t *testing.T) {
	request := httptest.NewRequest(http.MethodPost, "https://git.example.com", nil)
	request.Header.Set("Authorization", "Bearer token")
	for remainingTime, expected := range map[time.Duration]int{time.Minute: 60, time.Millisecond: 1} {
		endpoint := NewHandler(Options{}).describeEndpoint(Request{
			Request: request, Repository: &repository.Repository{Name: "acme/app"}, Grant: &auth.Grant{IsLFSOnly: true}, RemainingTime: remainingTime,
		})
		actions := listActions(endpoint, OperationUpload, "oid")
		assert.Equal(t, expected, actions[OperationUpload].ExpiresIn)
		assert.Equal(t, expected, actions[verifyAction].ExpiresIn)
	}
}

func TestTransferActionsExpireWithTheirToken(t *testing.T) {
	grant := &auth.Grant{Subject: "agent", Scope: auth.ScopeWrite, Repositories: []string{"*"}, TokenID: "id", ExpiresAt: time.Now().Add(time.Hour)}
	token, err := auth.SignToken(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), grant)
	require.NoError(t, err)
	request := httptest.NewRequest(http.MethodPost, "https://git.example.com", nil)
	request.Header = http.Header{"Authorization": {"Bearer " + token}, "User-Agent": {"git-lfs/3.7.0"}}
	for remainingTime, expected := range map[time.Duration]int{3 * time.Second: 7, time.Minute: 64, math.MaxInt64: 86400} {
		actions, _, err := NewHandler(Options{}).describeTransfer(Request{
			Request: request, Repository: &repository.Repository{Name: "acme/app"}, Grant: grant, RemainingTime: remainingTime,
		}, OperationUpload, "oid")
		require.NoError(t, err)
		assert.Equal(t, expected, actions[verifyAction].ExpiresIn)
	}
}
