// Package api serves the JSON API that openapi.yaml describes.
package api

import (
	"cmp"
	"context"
	_ "embed"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"

	"github.com/veltrane/packlog/internal/auth"
	"github.com/veltrane/packlog/internal/httperror"
	"github.com/veltrane/packlog/internal/ingest"
	"github.com/veltrane/packlog/internal/repoadmin"
	"github.com/veltrane/packlog/internal/reponame"
	"github.com/veltrane/packlog/internal/repository"
)

const (
	// BasePath precedes the path of every route.
	BasePath        = "/api/v1"
	repositoryPath  = "/repositories/{namespace}/{name}"
	fallbackPattern = "/"
)

//go:embed openapi.yaml
var openAPIDescription []byte

// Options holds the dependencies and limits of a Handler. Every field is required.
type Options struct {
	Authenticator *auth.Authenticator
	Repositories  *repository.Manager
	Admin         *repoadmin.Service
	Ingester      *ingest.Service
	// MaxRequestSize limits the bytes of a request body.
	MaxRequestSize int64
	// Admit blocks until a request for repositoryName may use CPU and memory.
	Admit func(ctx context.Context, repositoryName string) (release func(), err error)
	// Stopping is closed when the server drains, which ends the event streams.
	Stopping <-chan struct{}
}

// route is one operation of the API.
type route struct {
	method, path string
	// scope is required on the repository in path. Without one, serve authorizes the request.
	scope auth.Scope
	serve func(*call) error
	// parameters holds the names of the accepted query parameters, separated by spaces.
	parameters string
}

var routes = []route{
	{http.MethodGet, "/repositories", auth.ScopeNone, listRepositories, "prefix limit cursor"},
	{http.MethodPost, "/repositories", auth.ScopeNone, createRepository, ""},
	{http.MethodGet, repositoryPath, auth.ScopeRead, getRepository, ""},
	{http.MethodPatch, repositoryPath, auth.ScopeAdmin, configureRepository, ""},
	{http.MethodDelete, repositoryPath, auth.ScopeAdmin, deleteRepository, ""},
	{http.MethodPost, repositoryPath + "/fork", auth.ScopeRead, withAdmission(forkRepository), ""},
	{http.MethodPost, repositoryPath + "/rename", auth.ScopeAdmin, renameRepository, ""},
	{http.MethodPost, repositoryPath + "/restore", auth.ScopeAdmin, restoreRepository, ""},
	{http.MethodPost, repositoryPath + "/restore-ref", auth.ScopeWrite, restoreRef, ""},
	{http.MethodGet, repositoryPath + "/refs", auth.ScopeRead, listRefs, "prefix limit cursor"},
	{http.MethodPost, repositoryPath + "/refs", auth.ScopeWrite, withAdmission(updateRefs), ""},
	{http.MethodGet, repositoryPath + "/refs/{ref...}", auth.ScopeRead, getRef, ""},
	{http.MethodGet, repositoryPath + "/commits", auth.ScopeRead, withAdmission(listCommits), "revision path limit cursor"},
	{http.MethodPost, repositoryPath + "/commits", auth.ScopeWrite, withAdmission(createCommit), ""},
	{http.MethodGet, repositoryPath + "/commits/{revision...}", auth.ScopeRead, getCommit, ""},
	{http.MethodGet, repositoryPath + "/tree", auth.ScopeRead, withAdmission(listTree), "revision path recursive limit cursor"},
	{http.MethodGet, repositoryPath + "/raw", auth.ScopeRead, withAdmission(getRawFile), "revision path"},
	{http.MethodGet, repositoryPath + "/changes", auth.ScopeRead, withAdmission(listChanges), "from to limit cursor"},
	{http.MethodGet, repositoryPath + "/archive", auth.ScopeRead, withAdmission(getArchive), "revision path prefix"},
	{http.MethodGet, repositoryPath + "/events", auth.ScopeRead, listEvents, "after limit"},
	{http.MethodGet, repositoryPath + "/events/stream", auth.ScopeRead, streamEvents, "after"},
}

// accessRecorder is an http.ResponseWriter that keeps an access log.
type accessRecorder interface {
	RecordAccess(repository, actor string)
}

// Handler serves the paths under BasePath.
type Handler struct {
	options     Options
	mux         *http.ServeMux
	crossOrigin http.CrossOriginProtection
}

// NewHandler returns a Handler.
func NewHandler(options Options) *Handler {
	h := &Handler{options: options, mux: http.NewServeMux()}
	for _, route := range routes {
		h.mux.HandleFunc(route.method+" "+BasePath+route.path, func(response http.ResponseWriter, request *http.Request) {
			current := &call{Options: &h.options, response: response, request: request, ctx: request.Context()}
			if err := h.authorizeAndServe(current, route); err != nil {
				writeError(response, err)
			}
		})
	}
	h.mux.HandleFunc("GET "+BasePath+"/openapi.yaml", func(response http.ResponseWriter, _ *http.Request) {
		response.Header().Set("Content-Type", "application/yaml")
		_, _ = response.Write(openAPIDescription) // Only a disconnected client fails.
	})
	h.mux.HandleFunc(fallbackPattern, h.refuseUnknownRoute)
	return h
}

func (h *Handler) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	header := response.Header()
	header.Set("Cache-Control", "private, no-cache")
	// Responses hold users' bytes, which no browser may render or run.
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Content-Security-Policy", "default-src 'none'; sandbox")
	if strings.HasSuffix(request.URL.Path, "/") {
		request = request.Clone(request.Context())
		request.URL.Path, request.URL.RawPath = strings.TrimRight(request.URL.Path, "/"), ""
	}
	h.mux.ServeHTTP(response, request)
}

// authorizeAndServe sends no store request for a client that it refuses.
func (h *Handler) authorizeAndServe(c *call, route route) (err error) {
	// A browser would attach its cached Basic credentials to another site's form.
	if err := h.crossOrigin.Check(c.request); err != nil {
		return httperror.Errorf(http.StatusForbidden, "%w", err)
	}
	if c.grant, err = c.Authenticator.AuthenticateRequest(c.request); err != nil {
		return err
	}
	if route.scope != auth.ScopeNone {
		name, err := c.authorizeName(c.request.PathValue("namespace")+"/"+c.request.PathValue("name"), route.scope)
		if err != nil {
			return err
		}
		c.repo = c.Repositories.Open(name)
		if recorder, isRecorder := c.response.(accessRecorder); isRecorder {
			recorder.RecordAccess(string(name), c.grant.Subject)
		}
	}
	if c.query, err = url.ParseQuery(c.request.URL.RawQuery); err != nil {
		return newBadRequest("invalid query: %w", err)
	}
	if err := route.checkParameters(c.query); err != nil {
		return err
	}
	return route.serve(c)
}

// checkParameters refuses unknown and repeated query parameters. Ignoring one,
// such as "ref" in place of "revision", would answer for the wrong commit.
func (r *route) checkParameters(query url.Values) error {
	accepted := strings.Fields(r.parameters)
	for name, values := range query {
		if !slices.Contains(accepted, name) {
			return newBadRequest("unknown query parameter %.40q: expected %s", name, cmp.Or(strings.Join(accepted, ", "), "none"))
		}
		if len(values) > 1 {
			return newBadRequest("query parameter %q is repeated: expected one value", name)
		}
	}
	return nil
}

// authorizeName returns the normalized name if the caller has scope on it.
func (c *call) authorizeName(text string, scope auth.Scope) (reponame.Name, error) {
	name, err := reponame.Parse(text)
	if err != nil {
		return "", newBadRequest("%w", err)
	}
	return name, c.grant.Authorize(name, scope)
}

func (h *Handler) refuseUnknownRoute(response http.ResponseWriter, request *http.Request) {
	methods := slices.DeleteFunc([]string{http.MethodGet, http.MethodPost, http.MethodPatch, http.MethodDelete}, func(method string) bool {
		_, pattern := h.mux.Handler(&http.Request{Method: method, URL: request.URL})
		return pattern == fallbackPattern
	})
	if len(methods) == 0 {
		writeError(response, httperror.Errorf(http.StatusNotFound, "unknown path; see %s/openapi.yaml", BasePath))
		return
	}
	response.Header().Set("Allow", strings.Join(methods, ", "))
	writeError(response, httperror.Errorf(http.StatusMethodNotAllowed, "expected method %s", strings.Join(methods, " or ")))
}

// withAdmission queues a route whose cost depends on the size of the repository or of the request.
func withAdmission(serve func(*call) error) func(*call) error {
	return func(c *call) (err error) {
		if c.releaseAdmission, err = c.Admit(c.ctx, string(c.repo.Name)); err != nil {
			return err
		}
		c.releaseAdmission = sync.OnceFunc(c.releaseAdmission)
		defer c.releaseAdmission()
		return serve(c)
	}
}
