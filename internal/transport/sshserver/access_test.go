package sshserver

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/ssh"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/admission/admissiontest"
	"github.com/veltrane/packlog/internal/transport/auth"
	"github.com/veltrane/packlog/internal/transport/auth/revocation"
)

// newRepositoryServer returns a server of the repository acme/app, whose host key is also that of the subject "agent".
func newRepositoryServer(t *testing.T) (server *Server, instance *maintenancetest.Instance, authorizedKeysPath string) {
	server, instance = newTestServer(t), maintenancetest.StartInstance(t, objstore.NewMemory())
	instance.Push("acme/app", "main", maintenancetest.Commit{}, maintenancetest.NewCommit("base"))
	options, authorizedKeysPath := &server.options, filepath.Join(t.TempDir(), "authorized_keys")
	require.NoError(t, os.WriteFile(authorizedKeysPath, append([]byte(`subject="agent",repositories="*" `), ssh.MarshalAuthorizedKey(options.HostKey.PublicKey())...), 0o600))
	var err error
	options.Authenticator, err = auth.NewSSHAuthenticator("", authorizedKeysPath)
	require.NoError(t, err)
	options.Revocations, options.Repositories = auth.NewRevocations(instance.Node.Store, instance.Node.Clock), instance.Node.Repositories
	options.UploadPack, options.ReceivePack, options.OnCommand = instance.Node.UploadPack, instance.Node.ReceivePack, func(string, bool, time.Duration) {}
	t.Cleanup(func() { time.Sleep(time.Minute) }) // A refresh of the revocation list outlives its request.
	return server, instance, authorizedKeysPath
}

// startCommand runs service on acme/app, and keeps its input open.
func startCommand(t *testing.T, client *ssh.Client, service string) (_ *ssh.Session, stdin io.Writer, stderr *bytes.Buffer) {
	session, err := client.NewSession()
	require.NoError(t, err)
	stdin, err = session.StdinPipe()
	require.NoError(t, err)
	stderr = new(bytes.Buffer)
	session.Stderr = stderr
	require.NoError(t, session.Start(service+" acme/app"))
	return session, stdin, stderr
}

func encodeCreation(commit maintenancetest.Commit) string {
	line := fmt.Sprintf("%040d %s refs/heads/topic\x00report-status", 0, commit.ID)
	return fmt.Sprintf("%04x%s0000", len(line)+4, line)
}

func TestLossOfAccessEndsASessionThatWaitsForItsClient(t *testing.T) {
	creation := encodeCreation(maintenancetest.NewCommit("topic"))
	for _, test := range []struct{ service, input string }{{"git-upload-pack", ""}, {"git-receive-pack", ""}, {"git-receive-pack", creation + "PACK"}} {
		for _, expectedMessage := range []string{"were revoked", "is not authorized"} {
			synctest.Test(t, func(t *testing.T) {
				server, instance, authorizedKeysPath := newRepositoryServer(t)
				client := connectClientTo(t, server, func(socket net.Conn) { server.serveConnection(t.Context(), socket, nil) })
				defer client.Close()
				session, stdin, stderr := startCommand(t, client, test.service)
				_, err := io.WriteString(stdin, test.input)
				require.NoError(t, err)
				time.Sleep(time.Minute)
				if expectedMessage == "were revoked" {
					require.NoError(t, revocation.AddEntry(t.Context(), instance.Recorder, revocation.NewSubjectTarget("agent"), revocation.Entry{RevokedAt: time.Now()}))
				} else {
					require.NoError(t, os.WriteFile(authorizedKeysPath, nil, 0o600))
				}
				revokedAt := time.Now()
				require.Error(t, session.Wait())
				assert.Less(t, time.Since(revokedAt), 10*time.Second, test)
				assert.Contains(t, stderr.String(), expectedMessage, test)
			})
		}
	}
}

func TestLogCountsTheBytesOfACommand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log bytes.Buffer
		server, _, _ := newRepositoryServer(t)
		server.options.Logger = slog.New(slog.NewJSONHandler(&log, nil))
		client, commit := connectClientTo(t, server, func(socket net.Conn) { server.serveConnection(t.Context(), socket, nil) }), maintenancetest.NewCommit("topic")
		defer client.Close()
		session, err := client.NewSession()
		require.NoError(t, err)
		input := encodeCreation(commit) + string(commit.Pack)
		session.Stdin = strings.NewReader(input)
		output, err := session.Output("git-receive-pack acme/app")
		require.NoError(t, err)
		require.Contains(t, string(output), "ok refs/heads/topic")
		synctest.Wait()
		var record map[string]any
		require.NoError(t, json.Unmarshal(log.Bytes(), &record))
		assert.EqualValues(t, len(input), record["bytes_read"])
		assert.EqualValues(t, len(output), record["bytes_written"])
	})
}

func TestPushIsChargedWhileItWaitsForItsCommands(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, _, _ := newRepositoryServer(t)
		ctx, pool := admissiontest.NewContext(t, admission.Requests, 64<<20)
		client := connectClientTo(t, server, func(socket net.Conn) { server.serveConnection(ctx, socket, nil) })
		defer client.Close()
		session, stdin, _ := startCommand(t, client, "git-receive-pack")
		time.Sleep(time.Minute)
		assert.GreaterOrEqual(t, pool.GetUsage().Held, int64(waitingPushSize))
		_, err := io.WriteString(stdin, "0000")
		require.NoError(t, err)
		require.NoError(t, session.Wait())
		assert.Zero(t, pool.GetUsage().Held)
	})
}
