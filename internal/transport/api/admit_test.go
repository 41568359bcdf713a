package api

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/admission/admissiontest"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/transport/auth"
)

const testRepository = "acme/app"

// sendRequest serves a request to path, which is relative to testRepository.
func sendRequest(ctx context.Context, instance *maintenancetest.Instance, method, path, body string, headers ...string) *httptest.ResponseRecorder {
	request := httptest.NewRequestWithContext(ctx, method, BasePath+"/repositories/"+testRepository+path, strings.NewReader(body))
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	node, response := instance.Node, httptest.NewRecorder()
	NewHandler(Options{
		Authenticator: auth.NewAuthenticator(nil, auth.ScopeAdmin), Repositories: node.Repositories,
		Admin: node.Admin, Ingester: node.Ingester, Merger: node.Merger, MaxRequestSize: 4 << 20,
	}).serveAndValidate(response, request)
	return response
}

func TestRequestWaitsForTheMemoryOfLargeInputs(t *testing.T) {
	const capacity, busyTime = 1 << 30, time.Minute
	synctest.Test(t, func(t *testing.T) {
		instance, filler := maintenancetest.StartInstance(t, objstore.NewMemory()), "\n"+strings.Repeat("x", 1<<20)+"\n"
		base := maintenancetest.NewCommit("a" + filler + "z")
		instance.Push(testRepository, "base", maintenancetest.Commit{}, base)
		instance.Push(testRepository, "ours", maintenancetest.Commit{}, maintenancetest.NewCommit("A"+filler+"z", base))
		instance.Push(testRepository, "theirs", maintenancetest.Commit{}, maintenancetest.NewCommit("a"+filler+"Z", base))
		sendRequest(t.Context(), instance, http.MethodPost, "/commits", fmt.Sprintf(`{"ref": "verbose", "old": "", "message": %q}`, filler))
		// The tip of a page is small, because resolving it makes a reservation of its own.
		sendRequest(t.Context(), instance, http.MethodPost, "/commits", `{"ref": "brief", "old": "", "parents": ["verbose"], "message": "m"}`)
		var files []string
		for index := range 1000 {
			files = append(files, fmt.Sprintf(`{"path": "%s%d", "content": ""}`, strings.Repeat(strings.Repeat("d", 200)+"/", 5), index))
		}
		sendRequest(t.Context(), instance, http.MethodPost, "/commits", `{"ref": "wide", "old": "", "message": "m", "changes": [`+strings.Join(files, ",")+`]}`)
		var updates []repostate.RefUpdate
		for index := range 3000 {
			updates = append(updates, repostate.RefUpdate{Name: fmt.Sprint("refs/heads/", index), New: base.ID})
		}
		instance.Submit(testRepository, repostate.Operation{Push: &repostate.Push{Updates: updates}})

		for _, test := range []struct {
			method, path, body string
			// freeMemory is enough for the same request with small objects and few refs.
			freeMemory int64
		}{
			{http.MethodGet, "/commits/verbose", "", 4 << 20},
			{http.MethodGet, "/commits?revision=brief", "", 4 << 20},
			{http.MethodGet, "/commits?cursor=" + cursor{To: "brief"}.toLink().NextCursor, "", 4 << 20},
			{http.MethodHead, "/archive?revision=wide", "", 4 << 20},
			{http.MethodGet, "/events", "", 2 << 20},
			{http.MethodPost, "/fork", `{"name": "acme/fork"}`, 2 << 20},
			{http.MethodGet, "/diff?to=ours", "", 4 << 20},
			{http.MethodPost, "/merges", `{"ref": "ours", "sources": ["theirs"]}`, 40 << 20},
			{http.MethodPost, "/rename", `{"name": "acme/renamed"}`, 2 << 20},
		} {
			ctx, pool := admissiontest.NewContext(t, admission.Memory, capacity)
			lease, err := pool.Acquire(t.Context(), capacity-test.freeMemory)
			require.NoError(t, err)
			startedAt := time.Now()
			time.AfterFunc(busyTime, lease.Release)
			assert.Less(t, sendRequest(ctx, instance, test.method, test.path, test.body).Code, http.StatusMultipleChoices, test.path)
			assert.GreaterOrEqual(t, time.Since(startedAt), busyTime, test.path)
			assert.Equal(t, admission.Usage{Capacity: capacity}, pool.GetUsage(), test.path)
		}
	})
}

func TestWriteHoldsNoMemoryWhileItsPushWaitsForMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		instance, base := maintenancetest.StartInstance(t, objstore.NewMemory()), maintenancetest.NewCommit("base")
		instance.Push(testRepository, "main", maintenancetest.Commit{}, base)
		instance.Push(testRepository, "main", base, maintenancetest.NewCommit("next", base))
		for path, body := range map[string]string{
			"/restore-ref": `{"ref": "main", "slot": 1}`,
			"/refs":        fmt.Sprintf(`{"updates": [{"ref": "copy", "old": "", "new": "%s"}]}`, base.ID),
			"/commits":     `{"ref": "new", "old": "", "message": "m"}`,
			"/merges":      `{"ref": "main", "sources": ["main"]}`,
		} {
			ctx, _ := admissiontest.NewContext(t, admission.Memory, 1<<20)
			ctx, cancel := context.WithTimeout(ctx, time.Minute)
			assert.Less(t, sendRequest(ctx, instance, http.MethodPost, path, body).Code, http.StatusMultipleChoices, path)
			cancel()
		}
	})
}
