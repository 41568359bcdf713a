package httpserver_test

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/transport/api"
	"github.com/veltrane/packlog/internal/transport/auth"
	"github.com/veltrane/packlog/internal/transport/auth/revocation"
	"github.com/veltrane/packlog/internal/transport/httpserver"
	"github.com/veltrane/packlog/internal/transport/lfs"
)

// newServerWithToken returns a server of the API and of Git LFS, and an admin token of subject.
func newServerWithToken(t *testing.T, instance *node.Node, subject string) (server *httpserver.Server, token string) {
	publicKey, key, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	token, err = auth.SignToken(key, &auth.Grant{Subject: subject, Scope: auth.ScopeAdmin, Repositories: []string{"*"}, ExpiresAt: time.Now().Add(time.Hour)})
	require.NoError(t, err)
	revocations, err := auth.LoadRevocations(t.Context(), instance.Store, instance.Clock)
	require.NoError(t, err)
	authenticator := auth.NewAuthenticator([]ed25519.PublicKey{publicKey}, auth.ScopeNone)
	return httpserver.New(httpserver.Options{
		Git: &httpserver.GitHandler{
			Authenticator: authenticator, Revocations: revocations, Repositories: instance.Repositories, ReceivePack: instance.ReceivePack,
			LFS: lfs.NewHandler(lfs.Options{Store: instance.Store, MaxObjectSize: 1 << 20}),
		},
		API: api.NewHandler(api.Options{
			Authenticator: authenticator, Revocations: revocations, Repositories: instance.Repositories,
			Admin: instance.Admin, Ingester: instance.Ingester, Merger: instance.Merger, MaxRequestSize: 1 << 20,
		}),
		Metrics: http.NotFoundHandler(), Logger: slog.New(slog.DiscardHandler), OnRequest: func(string, string, int, time.Duration) {},
	}), token
}

func TestRevocationEndsARequestWhoseBodyIsStillArriving(t *testing.T) {
	const repositoryPath, lfsPath = "/api/v1/repositories/acme/app", "/acme/app.git/info/lfs/objects/"
	oid := fmt.Sprintf("%x", sha256.Sum256([]byte("content")))
	for _, test := range []struct{ method, path, body string }{
		{http.MethodPost, repositoryPath + "/commits", `{"ref": "new", "old": "", "message": "m"}`},
		{http.MethodPost, repositoryPath + "/merges", `{"ref": "main", "sources": ["main"]}`},
		{http.MethodPost, repositoryPath + "/fork", `{"name": "acme/fork"}`},
		{http.MethodDelete, repositoryPath, "{}"},
		{http.MethodPut, lfsPath + oid, "content"},
		{http.MethodPost, lfsPath + "batch", `{"operation": "download"}`},
		{http.MethodPost, lfsPath + "verify", `{"oid": "` + oid + `"}`},
	} {
		synctest.Test(t, func(t *testing.T) {
			instance := maintenancetest.StartInstance(t, objstore.NewMemory())
			slot := instance.Push("acme/app", "main", maintenancetest.Commit{}, maintenancetest.NewCommit("base")).Slot
			server, token := newServerWithToken(t, instance.Node, "agent")
			body, sender := io.Pipe()
			go func() {
				defer sender.Close()
				_, _ = io.WriteString(sender, test.body[:1])
				assert.NoError(t, revocation.AddEntry(t.Context(), instance.Recorder, revocation.NewSubjectTarget("agent"), revocation.Entry{RevokedAt: time.Now()}))
				time.Sleep(10 * time.Second)
				_, _ = io.WriteString(sender, test.body[1:])
			}()
			request, response := httptest.NewRequest(test.method, test.path, body), httptest.NewRecorder()
			request.SetBasicAuth("user", token)
			server.ServeHTTP(response, request)
			assert.Equal(t, http.StatusUnauthorized, response.Code, test.path)
			assert.Equal(t, slot, instance.Sync("acme/app").Slot, test.path)
		})
	}
}

func TestPushAdvertisementForARevokedTokenWritesNoSlot(t *testing.T) {
	for _, isRevoked := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			memory := objstore.NewMemory()
			writer := maintenancetest.StartInstance(t, memory)
			slot := writer.Push("acme/app", "main", maintenancetest.Commit{}, maintenancetest.NewCommit("base")).Slot
			cold := maintenancetest.StartInstance(t, storetest.NewRecorder(objstore.WithProfile(memory, objstore.CephProfile), 20*time.Millisecond))
			server, token := newServerWithToken(t, cold.Node, "agent")
			if isRevoked {
				require.NoError(t, revocation.AddEntry(t.Context(), memory, revocation.NewSubjectTarget("agent"), revocation.Entry{RevokedAt: time.Now()}))
			}
			time.Sleep(time.Minute)
			cold.Sync("acme/app") // A claim needs an earlier request on the cold instance.
			request, response := httptest.NewRequest(http.MethodGet, "/acme/app.git/info/refs?service=git-receive-pack", nil), httptest.NewRecorder()
			request.SetBasicAuth("user", token)

			server.ServeHTTP(response, request)

			time.Sleep(10 * time.Second)
			assert.Equal(t, isRevoked, response.Code == http.StatusUnauthorized, "status %d", response.Code)
			assert.Equal(t, isRevoked, writer.Sync("acme/app").Slot == slot, "isRevoked is %t", isRevoked)
		})
	}
}
