package auth_test

import (
	"crypto/ed25519"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/transport/auth"
)

func TestOnlyATrustedProxySuppliesTheSourceAddress(t *testing.T) {
	publicKey, key, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	token, err := auth.SignToken(key, &auth.Grant{
		Subject: "agent", Scope: auth.ScopeRead, Repositories: []string{"*"}, ExpiresAt: time.Now().Add(time.Hour),
		IsLFSOnly: true, SourceAddress: "192.0.2.0/24,2001:db8::1,10.0.0.9",
	})
	require.NoError(t, err)
	var proxies auth.AddressRange
	require.Error(t, proxies.UnmarshalText([]byte("proxy.example.com")))
	require.NoError(t, proxies.UnmarshalText([]byte("10.0.0.0/8")))
	authenticator := auth.NewAuthenticator([]ed25519.PublicKey{publicKey}, auth.ScopeRead)
	authenticator.SetTrustedProxies([]auth.AddressRange{proxies})
	for _, test := range []struct{ peer, forwardedFor, expectedError string }{
		{"192.0.2.1:1", "", ""},
		{"[::ffff:192.0.2.1]:1", "192.0.2.2", ""},
		{"192.0.2.1:1", "198.51.100.1", "198.51.100.1"},
		{"198.51.100.1:1", "", "--trusted-proxy"},
		{"198.51.100.1:1", "192.0.2.1", "--trusted-proxy"},
		{"10.0.0.9:1", "", "must append the client's address"},
		{"10.0.0.1:1", "10.0.0.9", ""},
		{"10.0.0.1:1", "2001:db8::1, 10.0.0.2", ""},
		{"10.0.0.1:1", "[2001:db8::1]:5", ""},
		{"10.0.0.1:1", "192.0.2.1,198.51.100.1", "198.51.100.1"},
		{"10.0.0.1:1", "192.0.2.1, unknown", "unknown"},
	} {
		header := http.Header{"Authorization": {"Bearer " + token}, "X-Forwarded-For": {test.forwardedFor}}
		_, err := authenticator.AuthenticateLFSRequest(&http.Request{RemoteAddr: test.peer, Header: header})
		if test.expectedError == "" {
			require.NoError(t, err, test)
		} else {
			require.ErrorIs(t, err, auth.ErrForbidden, test)
			require.ErrorContains(t, err, test.expectedError, test)
		}
	}
}
