// Package api serves the JSON API that openapi.yaml describes.
package api

import (
	_ "embed"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"golang.org/x/sync/singleflight"

	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/trace"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/service/ingest"
	"github.com/veltrane/packlog/internal/service/merge"
	"github.com/veltrane/packlog/internal/service/mergequeue"
	"github.com/veltrane/packlog/internal/service/repoadmin"
	"github.com/veltrane/packlog/internal/transport/admissionhook"
	"github.com/veltrane/packlog/internal/transport/auth"
	"github.com/veltrane/packlog/internal/transport/httperror"
	"github.com/veltrane/packlog/internal/transport/remotesync"
)

const (
	// BasePath precedes the path of every route.
	BasePath        = "/api/v1"
	repositoryPath  = "/repositories/{namespace}/{name}"
	forkPath        = repositoryPath + "/fork"
	mergesPath      = repositoryPath + "/merges"
	queuePath       = repositoryPath + "/queue"
	fallbackPattern = "/"
)

//go:embed openapi.yaml
var openAPIDescription []byte

// Options holds the dependencies and limits of a Handler. Every field is required.
type Options struct {
	Authenticator *auth.Authenticator
	Revocations   *auth.Revocations
	Repositories  *repository.Manager
	Admin         *repoadmin.Service
	Ingester      *ingest.Service
	Merger        *merge.Service
	Queues        *mergequeue.Service
	Remotes       *remotesync.Service
	Namespaces    NamespaceOptions
	// AdmissionHook is nil without an admission service.
	AdmissionHook *admissionhook.Hook
	// MaxRequestSize limits the bytes of a request body.
	MaxRequestSize int64
	// SpoolDirectory holds large bodies, and responses to slow clients. If empty, it is os.TempDir().
	SpoolDirectory string
	// Stopping is closed when the server drains, which ends the event streams.
	Stopping <-chan struct{}
}

// Handler serves the paths under BasePath.
type Handler struct {
	options     Options
	mux         *http.ServeMux
	crossOrigin http.CrossOriginProtection
	// eventPageReads joins concurrent reads of the same page of events.
	eventPageReads singleflight.Group
}

// NewHandler returns a Handler.
func NewHandler(options Options) *Handler {
	h := &Handler{options: options, mux: http.NewServeMux()}
	for _, route := range routes {
		label := route.method + " " + strings.ReplaceAll(route.path, "...}", "}")
		cause := trace.CauseAPI
		if route.path == mergesPath || route.path == queuePath {
			cause = trace.CauseMergeAPI
		}
		h.mux.HandleFunc(route.method+" "+BasePath+route.path, func(response http.ResponseWriter, request *http.Request) {
			if recorder, found := response.(interface{ RecordRoute(route string) }); found {
				recorder.RecordRoute(label)
			}
			current := &call{Options: &h.options, response: response, request: request, ctx: trace.WithCause(request.Context(), cause), eventPageReads: &h.eventPageReads}
			if err := h.authorizeAndServe(current, route); err != nil {
				writeError(response, err)
			}
		})
	}
	h.mux.HandleFunc("GET "+BasePath+"/openapi.yaml", func(response http.ResponseWriter, request *http.Request) {
		if (&call{response: response, request: request}).respondIfUnmodified(computeETag(openAPIDescription)) {
			return
		}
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
	if strings.HasPrefix(route.path, admissionPath) {
		return route.serve(c)
	}
	if c.grant, err = c.Authenticator.AuthenticateRequest(c.request); err != nil {
		return err
	}
	c.recordAccess("")
	if route.scope != auth.ScopeNone {
		name, err := c.authorizeName(c.request.PathValue("namespace")+"/"+c.request.PathValue("name"), route.scope)
		if err != nil {
			return err
		}
		c.ctx, c.repo = admission.WithRepository(c.ctx, string(name)), c.Repositories.Open(name)
		c.recordAccess(name)
	}
	if c.query, err = url.ParseQuery(c.request.URL.RawQuery); err != nil {
		return newBadRequest("invalid query: %w", err)
	}
	if route.method != http.MethodGet {
		if err := c.takePrecondition(); err != nil {
			return err
		}
	}
	if err := route.checkParameters(c.query); err != nil {
		return err
	}
	serve, err := c.admitCredential(route)
	if err != nil {
		return err
	}
	return c.serveWithinBudget(serve)
}

func (h *Handler) refuseUnknownRoute(response http.ResponseWriter, request *http.Request) {
	methods := slices.DeleteFunc([]string{http.MethodGet, http.MethodPost, http.MethodPut, http.MethodPatch, http.MethodDelete}, func(method string) bool {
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
