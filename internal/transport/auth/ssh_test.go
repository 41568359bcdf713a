package auth_test

import (
	"crypto/rand"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/ssh"

	"github.com/veltrane/packlog/internal/transport/auth"
)

// generateSSHKey returns a key and its line in an authorized_keys file, without the newline.
func generateSSHKey(t *testing.T) (ssh.PublicKey, string) {
	publicKey, _ := generateKey(t)
	key, err := ssh.NewPublicKey(publicKey)
	require.NoError(t, err)
	line := ssh.MarshalAuthorizedKey(key)
	return key, string(line[:len(line)-1])
}

func TestAuthorizedKeys(t *testing.T) {
	plainKey, plainLine := generateSSHKey(t)
	plainLine = `repositories="*" ` + plainLine
	agentKey, agentLine := generateSSHKey(t)
	path := writeFile(t, "\ufeff# comment\r\n\r\n"+strings.Repeat(plainLine+" alice@laptop\r\n", 2)+
		`no-X11-forwarding,subject="agent 7",repositories="Acme/*, b/c",refs="refs/heads/agent-7/*" `+agentLine)
	authenticator, err := auth.NewSSHAuthenticator("", path)
	require.NoError(t, err)

	grant, err := authenticator.Authenticate(plainKey)
	require.NoError(t, err)
	assert.Equal(t, &auth.Grant{Subject: "alice@laptop", Scope: auth.ScopeWrite, Repositories: []string{"*"}}, grant)
	grant, err = authenticator.Authenticate(agentKey)
	require.NoError(t, err)
	assert.Equal(t, &auth.Grant{
		Subject: "agent 7", Scope: auth.ScopeWrite, Repositories: []string{"acme/*", "b/c"}, Refs: []string{"refs/heads/agent-7/*"},
	}, grant)

	require.NoError(t, os.WriteFile(path, []byte(plainLine), 0o600))
	_, err = authenticator.Authenticate(agentKey)
	require.ErrorIs(t, err, auth.ErrUnauthenticated)

	require.NoError(t, os.Remove(path))
	_, err = authenticator.Authenticate(plainKey)
	require.ErrorIs(t, err, os.ErrNotExist)
}

func TestCertificateWithoutPrincipalNamesTheCause(t *testing.T) {
	authorityKey, authorityLine := generateSSHKey(t)
	authenticator, err := auth.NewSSHAuthenticator(writeFile(t, authorityLine), "")
	require.NoError(t, err)
	_, err = authenticator.Authenticate(&ssh.Certificate{CertType: ssh.UserCert, SignatureKey: authorityKey})
	require.ErrorIs(t, err, auth.ErrUnauthenticated)
	require.ErrorContains(t, err, "ssh-keygen -n git")
}

func TestCertificateExpiresByTheConfiguredClock(t *testing.T) {
	_, authorityKey := generateKey(t)
	authority, err := ssh.NewSignerFromKey(authorityKey)
	require.NoError(t, err)
	authenticator, err := auth.NewSSHAuthenticator(writeFile(t, string(ssh.MarshalAuthorizedKey(authority.PublicKey()))), "")
	require.NoError(t, err)
	key, _ := generateSSHKey(t)
	certificate := &ssh.Certificate{
		Key: key, CertType: ssh.UserCert, KeyId: "agent-7", ValidPrincipals: []string{"git"}, ValidBefore: 1000,
		Permissions: ssh.Permissions{Extensions: map[string]string{"scope@packlog": "read", "repositories@packlog": "*"}},
	}
	require.NoError(t, certificate.SignCert(rand.Reader, authority))
	now := time.Unix(999, 0)
	authenticator.SetClock(func() time.Time { return now })
	_, err = authenticator.Authenticate(certificate)
	require.NoError(t, err)
	now = now.Add(time.Second)
	_, err = authenticator.Authenticate(certificate)
	require.ErrorContains(t, err, "expired")
}

func TestInvalidAuthorizedKeysNameTheLine(t *testing.T) {
	_, line := generateSSHKey(t)
	validLine := `repositories="*" ` + line
	for text, expectedMessage := range map[string]string{
		line:                                   "line 1: missing option repositories",
		validLine + "\r" + line:                "line 2: missing option repositories",
		`scope="read" ` + line:                 "line 1: missing option repositories",
		"\n" + line[:40]:                       "line 2: expected [OPTIONS]",
		validLine + "\n" + validLine + " bob":  "line 2: the key is listed twice",
		`from="10.0.0.1" ` + line:              `line 1: unsupported attribute "from"`,
		`repositories="acme/app",` + validLine: "line 1: option repositories is set twice",
		`cert-authority ` + line:               `line 1: unsupported attribute "cert-authority"`,
		`refs="",` + validLine:                 "line 1: invalid ref pattern",
		`repositories="" ` + line:              "line 1: invalid repository pattern",
		`scope="everything" ` + line:           "line 1: invalid scope",
	} {
		_, err := auth.NewSSHAuthenticator("", writeFile(t, text))
		assert.ErrorContains(t, err, expectedMessage)
	}
}
