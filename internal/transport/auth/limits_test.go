package auth_test

import (
	"crypto/ed25519"
	"encoding/json"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/transport/auth"
)

func TestLimitThatWouldBeIgnoredInvalidatesTheToken(t *testing.T) {
	publicKey, key, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	authenticate := func(name, value string) error {
		token, err := jwt.NewWithClaims(jwt.SigningMethodEdDSA, jwt.MapClaims{
			"aud": "packlog", "sub": "agent", "exp": time.Now().Unix() + 3600, "scope": "write", "repositories": []string{"*"}, name: json.RawMessage(value),
		}).SignedString(key)
		require.NoError(t, err)
		_, err = auth.NewAuthenticator([]ed25519.PublicKey{publicKey}, auth.ScopeNone).Authenticate(token)
		return err
	}
	require.NoError(t, authenticate("limits", `{"max_refs": 1, "deny_paths": ["a"], "deny_create": false}`))
	for _, value := range []string{
		`{"max_files": 1}`, `{"max_refs": 0}`, `{"max_refs": -1}`, `{"max_refs": null}`, `{"max_refs": "1"}`, `{"deny_paths": []}`, `[]`,
		`{"max_refs": 1, "MAX_REFS": 9}`,
	} {
		require.ErrorContains(t, authenticate("limits", value), "limit", value)
	}
	require.ErrorContains(t, authenticate("limits", `{"max_refs": 1, "max_refs": 9}`), "more than once")
	require.ErrorContains(t, authenticate("merge_refs", `[]`), "merge_refs")
}
