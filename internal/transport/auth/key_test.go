package auth_test

import (
	"crypto/ed25519"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/transport/auth"
)

func writeFile(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "key")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func readFile(t *testing.T, path string) string {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(data)
}

func TestKeyFiles(t *testing.T) {
	path := filepath.Join(t.TempDir(), "key")
	key, err := auth.GenerateKeyFiles(path, path+".pub")
	require.NoError(t, err)
	publicKey := key.Public().(ed25519.PublicKey)
	privateText, publicText := readFile(t, path), readFile(t, path+".pub")

	t.Run("the signing key is private and never overwritten", func(t *testing.T) {
		info, err := os.Stat(path)
		require.NoError(t, err)
		assert.Equal(t, fs.FileMode(0o600), info.Mode().Perm())
		_, err = auth.GenerateKeyFiles(path, path+".pub")
		require.ErrorIs(t, err, fs.ErrExist)
		loaded, err := auth.LoadSigningKey(path)
		require.NoError(t, err)
		assert.Equal(t, key, loaded)
	})
	t.Run("several keys, CRLF and a byte order mark", func(t *testing.T) {
		windowsText := "\ufeff" + strings.ReplaceAll(publicText+"# next key\n"+publicText, "\n", "\r\n")
		keys, err := auth.LoadVerificationKeys(path+".pub", writeFile(t, windowsText))
		require.NoError(t, err)
		assert.Equal(t, []ed25519.PublicKey{publicKey, publicKey, publicKey}, keys)
	})
	t.Run("errors name the cause and no key material", func(t *testing.T) {
		for path, expectedMessage := range map[string]string{
			path:                                     `type "PRIVATE KEY", expected "PUBLIC KEY"`,
			privateText:                              "got the PEM text of a key",
			writeFile(t, ""):                         "missing or malformed",
			writeFile(t, publicText+publicText[:60]): "missing or malformed",
		} {
			_, err := auth.LoadVerificationKeys(path)
			require.ErrorContains(t, err, expectedMessage)
			assert.NotContains(t, err.Error(), strings.Split(privateText, "\n")[1])
		}
	})
}
