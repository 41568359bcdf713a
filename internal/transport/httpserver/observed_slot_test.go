package httpserver_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/pktline"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/transport/api"
)

// stateSlot returns write with an observed slot. A push must be that of encodeAdvancingPush.
func stateSlot(write encodedWrite, slot string) encodedWrite {
	if strings.HasPrefix(write.path, api.BasePath) {
		write.path += "?observed_slot=" + slot
		return write
	}
	command := pktline.AppendLine(nil, baseCommit.ID.String(), " ", nextCommit.ID.String(), " refs/heads/main\x00report-status push-options")
	option := pktline.AppendLine(nil, "observed-slot=", slot)
	write.body = string(command) + pktline.FlushPacket + string(option) + pktline.FlushPacket + string(nextCommit.Pack)
	return write
}

// The copy waits in the network, so no instance can tell that it is late.
func TestWriteWithAnObservedSlotDoesNotUndoARollback(t *testing.T) {
	creation, rewind := encodeCall("", `{"name":"acme/app"}`), encodeMainPush("app", nextCommit, baseCommit, "", 0)
	path := creation.path + "/acme/app"
	update := fmt.Sprintf(`{"updates":[{"ref":"main","old":"%s","new":"%s"}]}`, baseCommit.ID, nextCommit.ID)
	for name, test := range map[string]struct{ write, rollback encodedWrite }{
		"push":            {encodedWrite{http.MethodPost, rewind.path, encodeAdvancingPush()}, rewind},
		"ref update":      {encodeCall("/acme/app/refs", update), rewind},
		"ref restoration": {encodeCall("/acme/app/restore-ref", `{"ref":"main","slot":2}`), rewind},
		"setting":         {encodedWrite{http.MethodPatch, path, `{"protect":["main"]}`}, encodedWrite{http.MethodPatch, path, `{"unprotect":["main"]}`}},
		"deletion":        {encodedWrite{http.MethodDelete, path, ""}, creation},
		"rename":          {encodeCall("/acme/app/rename", `{"name":"acme/new"}`), encodeCall("/acme/new/rename", `{"name":"acme/app"}`)},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				instance := maintenancetest.StartInstance(t, objstore.NewMemory())
				instance.Push("acme/app", "main", maintenancetest.Commit{}, baseCommit)
				advanceAndRollBack(t, instance)
				server := newAnonymousServer(t, instance.Node)
				requireOutcome := func(write encodedWrite, expectsSuccess bool) http.Header {
					request, response := httptest.NewRequestWithContext(t.Context(), write.method, write.path, strings.NewReader(write.body)), httptest.NewRecorder()
					request.Header.Set("Content-Type", "application/x-git-receive-pack-request")
					server.ServeHTTP(fullDuplexRecorder{response}, request)
					isSuccess := response.Code < 300 && (strings.HasPrefix(write.path, api.BasePath) || strings.Contains(response.Body.String(), "ok refs/heads/main"))
					require.Equal(t, expectsSuccess, isSuccess, "%s: %s", write.path, response.Body)
					require.Less(t, response.Code, http.StatusInternalServerError)
					return response.Header()
				}
				slot := requireOutcome(encodedWrite{http.MethodGet, path + "/commits/main", ""}, true).Get("Packlog-Slot")
				require.Equal(t, "3", slot)
				for _, invalidSlot := range []string{"", "-1", "x", "4"} {
					requireOutcome(stateSlot(test.write, invalidSlot), false)
				}
				requireOutcome(stateSlot(test.write, slot), true)
				requireOutcome(test.rollback, true)
				requireOutcome(stateSlot(test.write, slot), false)
				slot = requireOutcome(encodedWrite{http.MethodGet, path, ""}, true).Get("Packlog-Slot")
				requireOutcome(stateSlot(test.write, slot), true)
			})
		})
	}
}
