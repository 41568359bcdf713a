package httpserver_test

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/transport/auth"
	"github.com/veltrane/packlog/internal/transport/auth/revocation"
	"github.com/veltrane/packlog/internal/transport/httpserver"
)

func TestRevocationEndsABodyWithoutWaitingForItsEnd(t *testing.T) {
	creation := fmt.Sprintf("%040d %s refs/heads/topic\x00report-status", 0, strings.Repeat("a", 40))
	for _, test := range []struct{ requestLine, contentType, prefix string }{
		{"POST /api/v1/repositories/acme/app/commits", "application/json", "{"},
		{"PUT /acme/app.git/info/lfs/objects/" + strings.Repeat("a", 64), "application/octet-stream", "a"},
		{"POST /acme/app.git/git-receive-pack", "application/x-git-receive-pack-request", fmt.Sprintf("%04x%s0000PACK", len(creation)+4, creation)},
	} {
		for _, sendInterval := range []time.Duration{100 * time.Millisecond, time.Hour} {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				instance := maintenancetest.StartInstance(t, objstore.NewMemory())
				instance.Push("acme/app", "main", maintenancetest.Commit{}, maintenancetest.NewCommit("base"))
				publicKey, key, err := ed25519.GenerateKey(nil)
				require.NoError(t, err)
				token, err := auth.SignToken(key, &auth.Grant{Subject: "agent", Scope: auth.ScopeWrite, Repositories: []string{"*"}, ExpiresAt: time.Now().Add(time.Hour)})
				require.NoError(t, err)
				connection := httpserver.ConnectInMemory(ctx, t, newServerWithKeys(t, instance.Node, publicKey))
				defer connection.Close()
				header := fmt.Sprintf("%s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Type: %s\r\nContent-Length: 100000\r\n\r\n", test.requestLine, token, test.contentType)
				go sendSlowly(ctx, connection, header+test.prefix, sendInterval)

				time.Sleep(20 * time.Second)
				require.NoError(t, revocation.AddEntry(ctx, instance.Recorder, revocation.NewSubjectTarget("agent"), revocation.Entry{RevokedAt: time.Now()}))
				require.NoError(t, connection.SetReadDeadline(time.Now().Add(10*time.Second)))
				response, err := http.ReadResponse(bufio.NewReader(connection), nil)
				require.NoError(t, err, test.requestLine)
				defer response.Body.Close()
				body, _ := io.ReadAll(response.Body)
				assert.Contains(t, string(body), "were revoked", test.requestLine)
				assert.True(t, response.StatusCode == http.StatusUnauthorized || strings.HasSuffix(test.requestLine, "git-receive-pack"), response.Status)
				_, err = connection.Read(make([]byte, 1))
				assert.ErrorIs(t, err, io.EOF, test.requestLine)
			})
		}
	}
}

// sendSlowly writes text, and then one space for each interval.
func sendSlowly(ctx context.Context, connection net.Conn, text string, interval time.Duration) {
	for ; ctx.Err() == nil; text = " " {
		if _, err := io.WriteString(connection, text); err != nil {
			return
		}
		ctxtime.Sleep(ctx, interval)
	}
}
