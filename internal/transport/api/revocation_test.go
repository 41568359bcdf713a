package api

import (
	"crypto/ed25519"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/transport/auth"
	"github.com/veltrane/packlog/internal/transport/auth/revocation"
)

// tokenClient has a token, and a cold instance that checks revocations.
type tokenClient struct {
	*maintenancetest.Instance
	handler *Handler
	token   string
}

func newTokenClient(t *testing.T, h *literalHistory, subject string) *tokenClient {
	publicKey, key, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	client := &tokenClient{Instance: maintenancetest.StartInstance(t, h.Recorder)}
	client.token, err = auth.SignToken(key, &auth.Grant{Subject: subject, Scope: auth.ScopeAdmin, Repositories: []string{"*"}, ExpiresAt: time.Now().Add(time.Hour)})
	require.NoError(t, err)
	node := client.Node
	revocations, err := auth.LoadRevocations(t.Context(), h.Recorder, node.Clock)
	require.NoError(t, err)
	client.handler = NewHandler(Options{
		Authenticator: auth.NewAuthenticator([]ed25519.PublicKey{publicKey}, auth.ScopeNone), Revocations: revocations,
		Repositories: node.Repositories, Admin: node.Admin, Ingester: node.Ingester, Merger: node.Merger, MaxRequestSize: 1 << 20,
	})
	return client
}

func (c *tokenClient) startRequest(method, path, body string) <-chan *httptest.ResponseRecorder {
	request, result := httptest.NewRequest(method, BasePath+"/repositories/"+testRepository+path, strings.NewReader(body)), make(chan *httptest.ResponseRecorder, 1)
	request.SetBasicAuth("user", c.token)
	go func() {
		response := httptest.NewRecorder()
		c.handler.serveAndValidate(response, request)
		result <- response
	}()
	return result
}

func revokeSubject(t *testing.T, h *literalHistory, subject string) {
	require.NoError(t, revocation.AddEntry(t.Context(), h.Recorder, revocation.NewSubjectTarget(subject), revocation.Entry{RevokedAt: time.Now().Add(time.Second)}))
	time.Sleep(15 * time.Second)
}

// createTopicBranches creates main, and the branches a and b, which each add a file.
func (h *literalHistory) createTopicBranches(t *testing.T) {
	base := h.createBranch(t, "main", "")
	for _, name := range []string{"a", "b"} {
		h.createBranch(t, name, formatEntry(object.ModeFile, name, h.addObject(object.TypeBlob, name)), base)
	}
}

func TestDelayedWriteIsRefusedAfterARevocation(t *testing.T) {
	for _, write := range []struct{ method, path, body string }{
		{http.MethodPost, "/merges", `{"ref": "main", "sources": ["a"]}`},
		{http.MethodPost, "/restore-ref", `{"ref": "b", "slot": 3}`},
		{http.MethodPost, "/fork", `{"name": "acme/other"}`},
		{http.MethodPost, "/rename", `{"name": "acme/other"}`},
		{http.MethodPatch, "", `{"default_branch": "a"}`},
		{http.MethodDelete, "", ""},
	} {
		runWithHistory(t, func(t *testing.T, h *literalHistory) {
			h.createTopicBranches(t)
			deleted, _ := h.Sync(testRepository).MustViewRefs().Get("refs/heads/b")
			h.Push(testRepository, "b", maintenancetest.Commit{ID: deleted.ID}, maintenancetest.Commit{})
			client := newTokenClient(t, h, "agent")
			pause := client.PauseAfterRequests(0)
			response := client.startRequest(write.method, write.path, write.body)
			<-pause.Reached
			revokeSubject(t, h, "agent")
			pause.Resume()
			assert.Equal(t, http.StatusUnauthorized, (<-response).Code, write)
			assert.NotContains(t, sendRequest(t.Context(), h.Instance, http.MethodGet, "/events", "").Body.String(), "agent", write)
			assert.False(t, h.Sync("acme/other").Exists(), write)
		})
	}
}

func TestStoredMergeRequestIsNotMergedAfterARevocation(t *testing.T) {
	for subject, expectedStatus := range map[string]int{"agent": http.StatusNotFound, "unrelated": http.StatusOK} {
		runWithHistory(t, func(t *testing.T, h *literalHistory) {
			h.createTopicBranches(t)
			client := newTokenClient(t, h, "agent")
			var isStored atomic.Bool
			pause := client.PauseBefore(func(request objstore.Request) bool {
				isInQueue := strings.HasPrefix(request.Key, keys.GetDerivedKey(testRepository, keys.MergeRequest, ""))
				if isInQueue && request.Kind == objstore.KindPut {
					isStored.Store(true)
				}
				return isInQueue && request.Kind == objstore.KindList && isStored.Load()
			})
			response := client.startRequest(http.MethodPost, "/merges", `{"ref": "main", "sources": ["a"]}`)
			<-pause.Reached
			revokeSubject(t, h, subject)
			assert.Equal(t, http.StatusOK, (<-newTokenClient(t, h, "other").startRequest(http.MethodPost, "/merges", `{"ref": "main", "sources": ["b"]}`)).Code)
			assert.Equal(t, expectedStatus, sendRequest(t.Context(), h.Instance, http.MethodGet, "/raw?path=a", "").Code)
			pause.Resume()
			<-response
			assert.Equal(t, expectedStatus, sendRequest(t.Context(), h.Instance, http.MethodGet, "/raw?path=a", "").Code)
		})
	}
}

func TestSubjectWithAnAddressCanBeTheAuthor(t *testing.T) {
	runWithHistory(t, func(t *testing.T, h *literalHistory) {
		h.createTopicBranches(t)
		client := newTokenClient(t, h, "Build Bot <bot@example.com>")
		<-client.startRequest(http.MethodPost, "/merges", `{"ref": "main", "sources": ["a"]}`)
		<-client.startRequest(http.MethodPost, "/commits", `{"ref": "new", "old": "", "message": "m"}`)
		for _, branch := range []string{"main", "new"} {
			assert.Contains(t, (<-client.startRequest(http.MethodGet, "/commits/"+branch, "")).Body.String(), `"name":"Build Bot","email":"bot@example.com"`, branch)
		}
	})
}

func TestRevocationThroughTheAPIReachesAnotherInstance(t *testing.T) {
	runWithHistory(t, func(t *testing.T, h *literalHistory) {
		publicKey, key, err := ed25519.GenerateKey(nil)
		require.NoError(t, err)
		writer, other := newTokenClient(t, h, "writer").handler, newTokenClient(t, h, "other").handler
		writer.options.Authenticator.ReplaceKeys([]ed25519.PublicKey{publicKey})
		other.options.Authenticator.ReplaceKeys([]ed25519.PublicKey{publicKey})
		signToken := func(subject string, scope auth.Scope, patterns ...string) string {
			token, err := auth.SignToken(key, &auth.Grant{Subject: subject, Scope: scope, Repositories: patterns, IssuedAt: time.Now(), ExpiresAt: time.Now().Add(time.Hour)})
			require.NoError(t, err)
			return token
		}
		requireStatus := func(expectedStatus int, handler *Handler, token, method, path, body string) {
			t.Helper()
			request, response := httptest.NewRequest(method, BasePath+path, strings.NewReader(body)), httptest.NewRecorder()
			request.SetBasicAuth("user", token)
			handler.serveAndValidate(response, request)
			require.Equal(t, expectedStatus, response.Code, "%s: %s", body, response.Body)
		}
		requireAccess := func(expectedStatus int, handler *Handler, tokens ...string) {
			t.Helper()
			for _, token := range tokens {
				requireStatus(expectedStatus, handler, token, http.MethodGet, "/repositories", "")
			}
		}
		admin, leaked, sibling := signToken("admin", auth.ScopeAdmin, "*"), signToken("a", auth.ScopeWrite, "*"), signToken("a", auth.ScopeRead, "globex2/*")
		tenant, agent, member := signToken("b", auth.ScopeAdmin, "globex/*"), signToken("agent", auth.ScopeRead, "*"), signToken("c", auth.ScopeRead, "a/*", "globex/app")
		for _, token := range []string{leaked, tenant} {
			requireStatus(http.StatusForbidden, writer, token, http.MethodPost, "/revocations", `{"namespace": "globex"}`)
		}
		for _, body := range []string{
			`{}`, `{"subject": "a", "namespace": "a"}`, `{"namespace": "*"}`, `{"namespace": "a/b"}`, `{"token": "a"}`,
			`{"subject": "a", "ttl_seconds": -1}`, `{"token": "` + leaked + `", "ttl_seconds": 1}`,
		} {
			requireStatus(http.StatusBadRequest, writer, admin, http.MethodPost, "/revocations", body)
		}
		requireAccess(http.StatusOK, other, leaked, agent, tenant, member)
		for _, body := range []string{`{"token": "` + leaked + `"}`, `{"subject": "agent", "ttl_seconds": 60}`, `{"namespace": "Globex/"}`} {
			requireStatus(http.StatusCreated, writer, admin, http.MethodPost, "/revocations", body)
		}
		later := signToken("agent", auth.ScopeRead, "globex/*")
		requireAccess(http.StatusUnauthorized, writer, leaked, agent, tenant, member)
		time.Sleep(revocation.MaxAge)
		requireAccess(http.StatusUnauthorized, other, leaked, agent, tenant, member)
		requireAccess(http.StatusOK, other, admin, sibling, later)
		time.Sleep(time.Minute)
		requireAccess(http.StatusOK, other, agent)
		requireAccess(http.StatusUnauthorized, other, leaked, tenant)
	})
}
