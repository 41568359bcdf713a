package httpserver_test

import (
	"crypto/ed25519"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/pktline"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/transport/api"
	"github.com/veltrane/packlog/internal/transport/auth"
	"github.com/veltrane/packlog/internal/transport/httpserver"
	"github.com/veltrane/packlog/internal/transport/lfs"
)

var (
	baseCommit = maintenancetest.NewCommit("base")
	nextCommit = maintenancetest.NewCommit("next", baseCommit)
)

type fullDuplexRecorder struct{ *httptest.ResponseRecorder }

func (fullDuplexRecorder) EnableFullDuplex() error { return nil }

func newAnonymousServer(t *testing.T, instance *node.Node) *httpserver.Server {
	return newServerWithKeys(t, instance)
}

// newServerWithKeys also accepts the tokens that verificationKeys verify.
func newServerWithKeys(t *testing.T, instance *node.Node, verificationKeys ...ed25519.PublicKey) *httpserver.Server {
	revocations, err := auth.LoadRevocations(t.Context(), instance.Store, instance.Clock)
	require.NoError(t, err)
	git := &httpserver.GitHandler{Authenticator: auth.NewAuthenticator(verificationKeys, auth.ScopeAdmin), Revocations: revocations, Repositories: instance.Repositories}
	git.UploadPack = instance.UploadPack
	git.ReceivePack, git.LFS = instance.ReceivePack, lfs.NewHandler(lfs.Options{Store: instance.Store, MaxObjectSize: 1 << 20, WriteRates: instance.Ingester.GetRateLimiter()})
	apiOptions := api.Options{Authenticator: git.Authenticator, Revocations: revocations, Repositories: instance.Repositories, MaxRequestSize: 1 << 20}
	apiOptions.Admin, apiOptions.Ingester, apiOptions.Merger = instance.Admin, instance.Ingester, instance.Merger
	return httpserver.New(httpserver.Options{
		Git: git, API: api.NewHandler(apiOptions), Metrics: http.NotFoundHandler(), Logger: slog.New(slog.DiscardHandler), OnRequest: func(string, string, int, time.Duration) {},
	})
}

// slowWrite is a request for acme/app whose body stalls before its last byte.
type slowWrite struct {
	method, path, body string
	// makeConflict changes what the request relies on, and restores its value.
	makeConflict func(*testing.T, *maintenancetest.Instance)
}

func advanceAndRollBack(_ *testing.T, instance *maintenancetest.Instance) {
	instance.Push("acme/app", "main", baseCommit, nextCommit)
	instance.Push("acme/app", "main", nextCommit, baseCommit)
}

func (w slowWrite) assertAppliesOnlyWithoutConflict(t *testing.T) {
	for _, hasConflict := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			store := objstore.NewMemory()
			other, server := maintenancetest.StartInstance(t, store), newAnonymousServer(t, maintenancetest.StartInstance(t, store).Node)
			other.Push("acme/app", "main", maintenancetest.Commit{}, baseCommit)
			other.Push("acme/app", "topic", maintenancetest.Commit{}, nextCommit)
			body, sender := io.Pipe()
			request, response := httptest.NewRequestWithContext(t.Context(), w.method, w.path, body), httptest.NewRecorder()
			request.Header.Set("Content-Type", "application/x-git-receive-pack-request")
			done := make(chan struct{})
			go func() {
				defer close(done)
				server.ServeHTTP(fullDuplexRecorder{response}, request)
			}()
			_, _ = io.WriteString(sender, w.body[:len(w.body)-1])
			time.Sleep(2 * time.Second)
			other.Push("acme/app", "unrelated", maintenancetest.Commit{}, baseCommit)
			if hasConflict {
				w.makeConflict(t, other)
			}
			sequence := other.Sync("acme/app").Sequence
			_, _ = io.WriteString(sender, w.body[len(w.body)-1:])
			require.NoError(t, sender.Close())
			<-done
			assert.Equal(t, hasConflict, other.Sync("acme/app").Sequence == sequence, "%s: %s", w.path, response.Body)
		})
	}
}

func TestPushWithASlowBodyObservesTheStateAtItsArrival(t *testing.T) {
	command := pktline.AppendLine(nil, baseCommit.ID.String(), " ", nextCommit.ID.String(), " refs/heads/main\x00report-status")
	body := string(command) + pktline.FlushPacket + string(nextCommit.Pack)
	slowWrite{http.MethodPost, "/acme/app/git-receive-pack", body, advanceAndRollBack}.assertAppliesOnlyWithoutConflict(t)
}
