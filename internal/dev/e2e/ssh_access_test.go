package e2e

import (
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/transport/auth"
	"github.com/veltrane/packlog/internal/transport/lfs"
)

func TestOpenSSHSessionEndsWithItsKey(t *testing.T) {
	t.Parallel()
	for change, options := range map[string]string{"removed": "#", "narrowed": `repositories="other/*" `, "unchanged": `repositories="*" `} {
		t.Run(change, func(t *testing.T) {
			t.Parallel()
			cluster, fixture := GetSharedCluster(t), newSSHFixture(t)
			name, workspace := pushNewRepository(t, cluster)
			publicKey := fixture.generateKey("agent")
			fixture.files.WriteFile("authorized_keys", `repositories="*" `+publicKey)
			input, reader := fixture.openFetchSession(t, workspace, fixture.startServer(t, cluster), name)

			fixture.files.WriteFile("authorized_keys", options+publicKey)
			time.Sleep(time.Second)
			_, _ = io.WriteString(input, "0014command=ls-refs\n00000000") // The session may have ended already.
			rest, err := io.ReadAll(reader)
			require.NoError(t, err)
			assert.Equal(t, change == "unchanged", strings.Contains(string(rest), "refs/heads/main"))
		})
	}
}

// authenticateLFS returns the endpoint and the token for uploads to the repository name.
func (f *sshFixture) authenticateLFS(t *testing.T, server *Server, key, name string) (url, token string) {
	var action lfs.Action
	line := f.formatCommand(key) + " ssh://git@" + server.SSHAddress + " git-lfs-authenticate " + name + " upload"
	require.NoError(t, json.Unmarshal([]byte(f.files.Run("", "sh", "-c", line)), &action))
	return action.URL, strings.TrimPrefix(action.Header["Authorization"], "Bearer ")
}

func TestLFSTokenAllowsNoMoreThanItsCertificate(t *testing.T) {
	t.Parallel()
	cluster, fixture := GetSharedCluster(t), newSSHFixture(t)
	name, workspace := pushNewRepository(t, cluster)
	fixture.issueCertificate("agent", "authority", "-O", "source-address=127.0.0.1/32", "-O", "extension:scope@packlog=write", "-O", "extension:repositories@packlog=*")
	server := fixture.startServer(t, cluster, "--public-url", cluster.URL, "--ssh-lfs-signing-key", cluster.Env["PACKLOG_SIGNING_KEY"])
	url, token := fixture.authenticateLFS(t, server, "agent", name)

	assert.Equal(t, http.StatusOK, sendHTTPRequest(t, "POST", url+"/objects/batch", token, `{"operation":"upload"}`).status)
	requireFailure(t, workspace.TryGit("push", FormatRemote(cluster.URL, token, name), "main:other"), "limited to Git LFS")
	assert.Equal(t, http.StatusForbidden, sendHTTPRequest(t, "GET", cluster.URL+"/api/v1/repositories/"+name, token, "").status)

	publicKeys, err := auth.LoadVerificationKeys(cluster.Env["PACKLOG_VERIFICATION_KEY"])
	require.NoError(t, err)
	request := &http.Request{RemoteAddr: "127.0.0.2:1000", Header: http.Header{"Authorization": {"Bearer " + token}}}
	_, err = auth.NewAuthenticator(publicKeys, auth.ScopeNone).AuthenticateLFSRequest(request)
	assert.ErrorContains(t, err, "limited to the source addresses 127.0.0.1/32")
}
