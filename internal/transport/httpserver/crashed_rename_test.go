package httpserver_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestAPIWriteFinishesACrashedRename(t *testing.T) {
	for route, body := range map[string]string{
		"PATCH ":            `{"default_branch": "next"}`,
		"DELETE ":           "",
		"POST /commits":     `{"ref": "topic", "old": "", "message": "Add", "changes": [{"path": "file", "content": "1"}]}`,
		"POST /refs":        fmt.Sprintf(`{"updates": [{"ref": "topic", "old": "", "new": "%s"}]}`, baseCommit.ID),
		"POST /merges":      `{"ref": "main", "sources": ["main"]}`,
		"POST /rename":      `{"name": "acme/other"}`,
		"POST /restore-ref": `{"ref": "main", "slot": 1}`,
	} {
		t.Run(route, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				instance := maintenancetest.StartInstance(t, objstore.NewMemory())
				instance.Push("acme/app", "main", maintenancetest.Commit{}, baseCommit)
				instance.Push("acme/app", "main", baseCommit, nextCommit)
				instance.Submit("acme/app", repostate.Operation{Freeze: &repostate.Freeze{Target: "acme/new"}})
				method, suffix, _ := strings.Cut(route, " ")
				request, response := httptest.NewRequestWithContext(t.Context(), method, "/api/v1/repositories/acme/app"+suffix, strings.NewReader(body)), httptest.NewRecorder()
				newAnonymousServer(t, instance.Node).ServeHTTP(fullDuplexRecorder{response}, request)
				require.Equal(t, http.StatusConflict, response.Code, response.Body.String())
				require.Equal(t, nextCommit.ID, instance.Sync("acme/new").GetHeadID())
			})
		})
	}
}
