package httpserver_test

import (
	"fmt"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestOldNameAnswersAlikeBeforeAndAfterItsRedirect(t *testing.T) {
	comparedFields := regexp.MustCompile(`"(code|kind|name|status)":"[^"]*"`)
	for _, call := range []struct{ method, path, body string }{
		{"GET", "", ""},
		{"POST", "", `{"name": "acme/old"}`},
		{"GET", "/acme/old", ""},
		{"GET", "/acme/old/refs", ""},
		{"GET", "/acme/old/events", ""},
		{"GET", "/acme/new/events", ""},
		{"PATCH", "/acme/old", `{"default_branch": "next"}`},
		{"DELETE", "/acme/new", ""},
		{"POST", "/acme/old/restore", `{}`},
		{"POST", "/acme/old/fork", `{"name": "acme/free"}`},
		{"POST", "/acme/old/rename", `{"name": "acme/free"}`},
		{"POST", "/acme/old/rename", `{"name": "acme/new"}`},
		{"POST", "/acme/new/fork", `{"name": "acme/old"}`},
		{"POST", "/acme/new/rename", `{"name": "acme/old"}`},
		{"POST", "/acme/other/rename", `{"name": "acme/old"}`},
	} {
		t.Run(fmt.Sprint(call), func(t *testing.T) {
			answers := map[bool]string{}
			for _, isRedirected := range []bool{false, true} {
				synctest.Test(t, func(t *testing.T) {
					instance := maintenancetest.StartInstance(t, objstore.NewMemory())
					instance.Push("acme/old", "main", maintenancetest.Commit{}, baseCommit)
					instance.Push("acme/other", "main", maintenancetest.Commit{}, baseCommit)
					frozen := instance.Submit("acme/old", repostate.Operation{Freeze: &repostate.Freeze{Target: "acme/new"}}).State
					creation := instance.StartFork("acme/old", "acme/new")
					creation.Create.Settings = repostate.Settings{RenamedFrom: "acme/old", OriginSlot: frozen.FrozenSlot}
					instance.Submit("acme/new", creation)
					if isRedirected {
						instance.Submit("acme/old", repostate.Operation{Delete: &repostate.Delete{RedirectTo: "acme/new"}})
					}
					request := httptest.NewRequestWithContext(t.Context(), call.method, "/api/v1/repositories"+call.path, strings.NewReader(call.body))
					response := httptest.NewRecorder()
					newAnonymousServer(t, instance.Node).ServeHTTP(fullDuplexRecorder{response}, request)
					answers[isRedirected] = fmt.Sprint(response.Code, comparedFields.FindAllString(response.Body.String(), -1))
				})
			}
			require.Equal(t, answers[true], answers[false])
		})
	}
}
