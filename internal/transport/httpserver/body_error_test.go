package httpserver_test

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"syscall"
	"testing"
	"testing/iotest"
	"testing/synctest"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/git/pktline"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
)

func TestResetDuringARequestBodyIsNoServerError(t *testing.T) {
	push := string(pktline.AppendLine(nil, baseCommit.ID.String(), " ", nextCommit.ID.String(), " refs/heads/main\x00report-status")) + pktline.FlushPacket + "PACK"
	for _, test := range [][3]string{
		{http.MethodPut, "/acme/app.git/info/lfs/objects/" + strings.Repeat("a", 64), "content"},
		{http.MethodPost, "/acme/app.git/info/lfs/objects/batch", "{"},
		{http.MethodPost, "/acme/app.git/info/lfs/objects/verify", "{"},
		{http.MethodPost, "/acme/app/git-receive-pack", "00"},
		{http.MethodPost, "/acme/app/git-receive-pack", push},
		{http.MethodPost, "/api/v1/repositories/acme/app/commits", "{"},
		{http.MethodPost, "/api/v1/repositories/acme/app/refs", "{"},
	} {
		synctest.Test(t, func(t *testing.T) {
			instance := maintenancetest.StartInstance(t, objstore.NewMemory())
			instance.Push("acme/app", "main", maintenancetest.Commit{}, baseCommit)
			body := io.MultiReader(strings.NewReader(test[2]), iotest.ErrReader(&net.OpError{Op: "read", Net: "tcp", Err: syscall.ECONNRESET}))
			request, response := httptest.NewRequestWithContext(t.Context(), test[0], test[1], body), httptest.NewRecorder()
			request.Header.Set("Content-Type", "application/x-git-receive-pack-request")

			func() {
				defer func() { assert.Contains(t, []any{nil, http.ErrAbortHandler}, recover()) }()
				newAnonymousServer(t, instance.Node).ServeHTTP(fullDuplexRecorder{response}, request)
			}()

			assert.Less(t, response.Code, http.StatusInternalServerError, test[1])
			assert.NotContains(t, response.Body.String(), "internal error", test[1])
		})
	}
}
