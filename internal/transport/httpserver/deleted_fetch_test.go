package httpserver_test

import (
	"bytes"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/pktline"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/transport/auth"
	"github.com/veltrane/packlog/internal/transport/httpserver"
)

func TestFetchByIDFailsRightAfterADeletion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := objstore.NewMemory()
		writer, reader := maintenancetest.StartInstance(t, store), maintenancetest.StartInstance(t, store).Node
		writer.Push("acme/app", "main", maintenancetest.Commit{}, baseCommit)
		server := httpserver.New(httpserver.Options{
			Git: &httpserver.GitHandler{Authenticator: auth.NewAuthenticator(nil, auth.ScopeRead), Repositories: reader.Repositories, UploadPack: reader.UploadPack},
			API: http.NotFoundHandler(), Metrics: http.NotFoundHandler(), Logger: slog.New(slog.DiscardHandler), OnRequest: func(string, string, int, time.Duration) {},
		})
		fetchCommit := func() string {
			body := pktline.AppendLine(append(pktline.AppendLine(nil, "want ", baseCommit.ID.String()), pktline.FlushPacket...), "done")
			request, response := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/acme/app/git-upload-pack", bytes.NewReader(body)), httptest.NewRecorder()
			request.Header.Set("Content-Type", "application/x-git-upload-pack-request")
			server.ServeHTTP(fullDuplexRecorder{response}, request)
			return response.Body.String()
		}
		require.Contains(t, fetchCommit(), "PACK")
		_, err := writer.Node.Admin.Delete(t.Context(), "admin", "acme/app")
		require.NoError(t, err)
		require.Contains(t, fetchCommit(), "repository not found")
	})
}
