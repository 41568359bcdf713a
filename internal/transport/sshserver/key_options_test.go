package sshserver

import (
	"crypto/ed25519"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/ssh"

	"github.com/veltrane/packlog/internal/transport/auth"
)

func TestNoTouchRequiredReachesTheHandshake(t *testing.T) {
	key, err := ssh.NewPublicKey(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)).Public())
	require.NoError(t, err)
	for option, expected := range map[string]bool{"no-touch-required": true, "no-pty": false} {
		path := filepath.Join(t.TempDir(), "authorized_keys")
		require.NoError(t, os.WriteFile(path, append([]byte(option+`,repositories="*" `), ssh.MarshalAuthorizedKey(key)...), 0o600))
		authenticator, err := auth.NewSSHAuthenticator("", path)
		require.NoError(t, err)
		permissions, err := (&Server{options: Options{Authenticator: authenticator}}).checkPublicKey(nil, key)
		require.NoError(t, err)
		_, isSet := permissions.Extensions["no-touch-required"]
		assert.Equal(t, expected, isSet, option)
	}
}
