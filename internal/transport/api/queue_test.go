package api

import (
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/repository/logevent"
	"github.com/veltrane/packlog/internal/transport/auth"
)

// queueAPI serves a repository with the branches a and b, whose main has a merge queue with the check ci/test.
type queueAPI struct {
	t       *testing.T
	handler *Handler
	key     ed25519.PrivateKey
}

var queueGrants = map[string]auth.Grant{
	"admin":  {Scope: auth.ScopeAdmin},
	"ci":     {Scope: auth.ScopeRead, Checks: []string{"ci/*"}},
	"writer": {Scope: auth.ScopeWrite},
	"agent":  {Scope: auth.ScopeWrite, Refs: []string{"a"}, MergeRefs: []string{"main"}},
	"other":  {Scope: auth.ScopeWrite, Refs: []string{"b"}},
}

func runWithQueueAPI(t *testing.T, test func(*testing.T, *queueAPI)) {
	runWithHistory(t, func(t *testing.T, h *literalHistory) {
		h.createTopicBranches(t)
		publicKey, key, err := ed25519.GenerateKey(nil)
		require.NoError(t, err)
		served := &queueAPI{t: t, key: key, handler: NewHandler(Options{
			Authenticator: auth.NewAuthenticator([]ed25519.PublicKey{publicKey}, auth.ScopeNone), Repositories: h.Node.Repositories,
			Admin: h.Node.Admin, Ingester: h.Node.Ingester, Merger: h.Node.Merger, Queues: h.Node.Queues, MaxRequestSize: 1 << 20,
		})}
		served.expectStatus(http.StatusOK, "admin", "PATCH", "", `{"ref_rules": [{"pattern": "main", "required_checks": ["ci/test"], "merge_queue": true}]}`)
		test(t, served)
	})
}

// expectStatus sends a request with the grant of subject, and returns the body. idempotencyKeys has at most one element.
func (a *queueAPI) expectStatus(expectedStatus int, subject, method, path, body string, idempotencyKeys ...string) string {
	a.t.Helper()
	grant := queueGrants[subject]
	grant.Subject, grant.Repositories, grant.ExpiresAt = subject, []string{"*"}, time.Now().Add(time.Hour)
	token, err := auth.SignToken(a.key, &grant)
	require.NoError(a.t, err)
	request, response := httptest.NewRequest(method, BasePath+"/repositories/"+testRepository+path, strings.NewReader(body)), httptest.NewRecorder()
	request.SetBasicAuth("user", token)
	request.Header[idempotencyKeyHeader] = idempotencyKeys
	a.handler.serveAndValidate(response, request)
	assert.Equal(a.t, expectedStatus, response.Code, "%s %s %s: %s", method, path, body, response.Body)
	time.Sleep(2 * time.Second) // The steps that follow the request end within this time.
	return response.Body.String()
}

func (a *queueAPI) parseEntry(body string) (entry logevent.QueueEntry) {
	require.NoError(a.t, json.Unmarshal([]byte(body), &entry))
	return entry
}

// addEntry returns the entry after its build.
func (a *queueAPI) addEntry(subject, source string) logevent.QueueEntry {
	added := a.parseEntry(a.expectStatus(http.StatusAccepted, subject, "POST", "/queue", fmt.Sprintf(`{"ref": "main", "source": %q}`, source)))
	return a.parseEntry(a.expectStatus(http.StatusOK, subject, "GET", "/queue/"+added.ID, ""))
}

func formatCheck(commit, name, state string) string {
	return fmt.Sprintf(`{"commit": %q, "name": %q, "state": %q, "url": "https://ci.example.com/1"}`, commit, name, state)
}

func TestOnlyCILandsAnEntry(t *testing.T) {
	runWithQueueAPI(t, func(t *testing.T, a *queueAPI) {
		a.expectStatus(http.StatusForbidden, "other", "POST", "/queue", `{"ref": "main", "source": "b"}`)
		entry := a.addEntry("agent", "a")
		success := formatCheck(entry.Candidate, "ci/test", "success")
		a.expectStatus(http.StatusForbidden, "agent", "POST", "/checks", success)
		a.expectStatus(http.StatusForbidden, "writer", "POST", "/checks", success)
		a.expectStatus(http.StatusForbidden, "ci", "POST", "/checks", formatCheck(entry.Candidate, "review", "success"))

		formatUpdate := func(name, old string) string {
			return fmt.Sprintf(`{"updates": [{"ref": %q, "old": %q, "new": %q}]}`, name, old, entry.Candidate)
		}
		absent := strings.Repeat("0", 40)
		a.expectStatus(http.StatusOK, "writer", "POST", "/refs", formatUpdate("refs/checks/"+entry.Candidate+"/ci/test", absent))
		a.expectStatus(http.StatusConflict, "admin", "POST", "/refs", formatUpdate("main", entry.Base))
		a.expectStatus(http.StatusBadRequest, "admin", "POST", "/refs", formatUpdate("refs/merge-queue/0123456789abcdef/candidate", absent))
		a.expectStatus(http.StatusConflict, "admin", "POST", "/merges", `{"ref": "main", "sources": ["a"]}`)
		a.expectStatus(http.StatusConflict, "admin", "POST", "/commits", `{"ref": "main", "old": "`+entry.Base+`", "message": "m", "changes": [{"path": "x", "content": "x"}]}`)
		assert.Contains(t, a.expectStatus(http.StatusOK, "ci", "GET", "/queue?ref=main", ""), `"state":"testing"`)

		a.expectStatus(http.StatusCreated, "ci", "POST", "/checks", success)
		assert.Contains(t, a.expectStatus(http.StatusOK, "agent", "GET", "/refs/heads/main", ""), entry.Candidate)
		assert.Contains(t, a.expectStatus(http.StatusOK, "agent", "GET", "/checks?commit="+entry.Candidate, ""), `"url":"https://ci.example.com/1","updated_by":"ci"`)
		assert.JSONEq(t, `{"entries": []}`, a.expectStatus(http.StatusOK, "agent", "GET", "/queue", ""))
		assert.Contains(t, a.expectStatus(http.StatusOK, "agent", "GET", "/events", ""), `"kind":"check"`)
		a.expectStatus(http.StatusConflict, "agent", "DELETE", "/queue/"+entry.ID, "")
	})
}

func TestOnlyItsActorOrAnAdministratorCancelsAnEntry(t *testing.T) {
	runWithQueueAPI(t, func(t *testing.T, a *queueAPI) {
		first, second := a.addEntry("agent", "a"), a.addEntry("agent", "b")
		a.expectStatus(http.StatusForbidden, "writer", "DELETE", "/queue/"+first.ID, "")
		for subject, id := range map[string]string{"agent": first.ID, "admin": second.ID} {
			for range 2 {
				assert.Equal(t, "canceled by "+subject, a.parseEntry(a.expectStatus(http.StatusOK, subject, "DELETE", "/queue/"+id, "")).Reason)
			}
		}
	})
}

func TestInvalidQueueAndCheckRequests(t *testing.T) {
	runWithQueueAPI(t, func(t *testing.T, a *queueAPI) {
		entry := a.addEntry("agent", "a")
		for _, test := range []struct {
			expectedStatus                      int
			method, path, body, expectedMessage string
		}{
			{409, "POST", "/queue", `{"ref": "main", "source": "a"}`, entry.ID},
			{400, "POST", "/queue", `{"ref": "b", "source": "a"}`, "no merge queue"},
			{404, "POST", "/queue", `{"ref": "absent", "source": "a"}`, "does not exist"},
			{404, "POST", "/queue", `{"ref": "main", "source": "absent"}`, "absent"},
			{400, "POST", "/queue", `{"ref": "main"}`, "no revision"},
			{400, "POST", "/queue", `{"ref": "main", "source": "b", "method": "rebase", "message": "m"}`, "omit message"},
			{404, "GET", "/queue/0123456789abcdef", "", "does not exist"},
			{404, "DELETE", "/queue/1", "", "16 hexadecimal digits"},
			{400, "GET", "/checks", "", "commit"},
			{400, "POST", "/checks", formatCheck("main", "ci", "success"), "full sha1 ID"},
			{400, "POST", "/checks", formatCheck(strings.Repeat("1", 40), "ci", "success"), "has no commit"},
			{400, "POST", "/checks", formatCheck(entry.Candidate, "", "success"), "ref name"},
			{400, "POST", "/checks", formatCheck(entry.Candidate, "ci", "passed"), "expected pending"},
			{400, "POST", "/checks", strings.Replace(formatCheck(entry.Candidate, "ci", "success"), "https", "javascript", 1), "http or https"},
		} {
			assert.Contains(t, a.expectStatus(test.expectedStatus, "admin", test.method, test.path, test.body), test.expectedMessage)
		}
	})
}

func TestCopyOfAKeyedReportDoesNotReplaceALaterOne(t *testing.T) {
	runWithQueueAPI(t, func(t *testing.T, a *queueAPI) {
		commit := a.addEntry("agent", "a").SourceID
		a.expectStatus(http.StatusCreated, "ci", "POST", "/checks", formatCheck(commit, "ci/test", "success"), "first")
		a.expectStatus(http.StatusCreated, "ci", "POST", "/checks", formatCheck(strings.ToUpper(commit), "ci/test", "Failure"), "second")
		a.expectStatus(http.StatusCreated, "ci", "POST", "/checks", formatCheck(commit, "ci/test", "success"), "first")
		assert.Contains(t, a.expectStatus(http.StatusOK, "ci", "GET", "/checks?commit="+commit, ""), `"state":"failure"`)
	})
}
