package httpserver

import (
	"net/http"
	"strings"

	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/trace"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/service/receivepack"
	"github.com/veltrane/packlog/internal/service/uploadpack"
	"github.com/veltrane/packlog/internal/transport/auth"
	"github.com/veltrane/packlog/internal/transport/httperror"
	"github.com/veltrane/packlog/internal/transport/lfs"
)

const (
	advertisementPath  = "info/refs"
	lfsBatchPath       = lfs.PathPrefix + "/objects/batch"
	uploadPackService  = "git-upload-pack"
	receivePackService = "git-receive-pack"
)

// GitHandler serves the endpoints under /NAMESPACE/NAME.git/.
type GitHandler struct {
	Authenticator *auth.Authenticator
	Revocations   *auth.Revocations
	Repositories  *repository.Manager
	UploadPack    *uploadpack.Service
	ReceivePack   *receivepack.Service
	LFS           *lfs.Handler
}

// gitRequest is an authorized request for a repository.
type gitRequest struct {
	*http.Request
	repository *repository.Repository
	grant      *auth.Grant
	endpoint   string
	arrival    commit.Precondition
	// confirmAccess finishes the check for a revocation of grant.
	confirmAccess func() error
}

// route is one endpoint of a repository.
type route struct {
	operation string
	cause     trace.Cause
	// method is empty if serve checks it.
	method string
	scope  auth.Scope
	serve  func(*GitHandler, http.ResponseWriter, gitRequest) error
}

var (
	advertiseFetchRoute = route{"advertise_fetch", trace.CauseFetch, http.MethodGet, auth.ScopeRead, (*GitHandler).advertiseFetch}
	advertisePushRoute  = route{"advertise_push", trace.CausePush, http.MethodGet, auth.ScopeWrite, (*GitHandler).advertisePush}
	fetchRoute          = route{"fetch", trace.CauseFetch, http.MethodPost, auth.ScopeRead, (*GitHandler).serveFetch}
	pushRoute           = route{"push", trace.CausePush, http.MethodPost, auth.ScopeWrite, (*GitHandler).servePush}
	lfsRoute            = route{"lfs", trace.CauseLFS, "", auth.ScopeRead, (*GitHandler).serveLFS}
	dumbProtocolRoute   = route{"advertise_fetch", trace.CauseFetch, http.MethodGet, auth.ScopeRead, (*GitHandler).refuseDumbProtocol}
)

// splitRepositoryPath splits a decoded URL path after its second segment, if
// the rest names an endpoint of a repository.
func splitRepositoryPath(path string) (repositoryPath, endpoint string, found bool) {
	path = strings.Trim(path, "/")
	_, afterNamespace, _ := strings.Cut(path, "/")
	_, endpoint, _ = strings.Cut(afterNamespace, "/")
	repositoryPath = path[:len(path)-len(endpoint)]
	endpoint = strings.TrimLeft(endpoint, "/")
	found = endpoint == advertisementPath || endpoint == uploadPackService || endpoint == receivePackService ||
		strings.HasPrefix(endpoint, lfs.PathPrefix+"/")
	return repositoryPath, endpoint, found
}

func selectRoute(request *http.Request, endpoint string) *route {
	switch endpoint {
	case uploadPackService:
		return &fetchRoute
	case receivePackService:
		return &pushRoute
	case advertisementPath:
		switch request.URL.Query().Get("service") {
		case uploadPackService:
			return &advertiseFetchRoute
		case receivePackService:
			return &advertisePushRoute
		}
		return &dumbProtocolRoute
	}
	return &lfsRoute
}

func (h *GitHandler) serve(current *exchange, request *http.Request, repositoryPath, endpoint string) {
	selected := selectRoute(request, endpoint)
	current.operation = selected.operation
	current.Header().Set("Cache-Control", "no-store")
	if selected == &pushRoute && (isProbe(request) || request.Header.Get("Authorization") == "") {
		preventResend(current, request)
	}
	current.err = h.authorizeAndServe(current, request, selected, repositoryPath, endpoint)
	if current.err == nil || current.hasResponded() {
		return
	}
	status, message := httperror.Describe(current.err)
	httperror.SetHeaders(current.Header(), status, current.err)
	if selected == &lfsRoute {
		lfs.WriteError(current, request, message, status)
	} else {
		// Git shows a text/plain body to its user.
		http.Error(current, message, status)
	}
}

// authorizeAndServe sends no store request for a client that it refuses. The
// name that it authorizes is the normalized one that selects the repository.
func (h *GitHandler) authorizeAndServe(current *exchange, request *http.Request, selected *route, repositoryPath, endpoint string) error {
	name, err := reponame.Parse(repositoryPath)
	if err != nil {
		return httperror.Errorf(http.StatusNotFound, "%w", err)
	}
	if selected.method != "" && request.Method != selected.method {
		current.Header().Set("Allow", selected.method)
		return httperror.Errorf(http.StatusMethodNotAllowed, "expected method %s", selected.method)
	}
	if selected.method == http.MethodPost && isAnonymousProbe(request) {
		_, err := startServiceRequest(current, request, endpoint)
		return err
	}
	authenticate := h.Authenticator.AuthenticateRequest
	if selected == &lfsRoute {
		authenticate = h.Authenticator.AuthenticateLFSRequest
	}
	grant, err := authenticate(request)
	if err != nil {
		return err
	}
	current.repository, current.actor = string(name), grant.Subject
	if err := grant.Authorize(name, selected.scope); err != nil {
		return err
	}
	request = request.WithContext(admission.WithRepository(trace.WithCause(request.Context(), selected.cause), string(name)))
	if err := h.Revocations.StartCheck(grant); err != nil {
		return err
	}
	current.WatchAccess(func() error { return h.Revocations.StartCheck(grant) })
	return h.serveAuthorized(current, selected, gitRequest{
		Request: request, repository: h.Repositories.Open(name), grant: grant, endpoint: endpoint, arrival: current.arrival,
		confirmAccess: func() error { return h.Revocations.FinishCheck(request.Context(), grant) },
	})
}

// serveAuthorized calls request.confirmAccess as late as the route allows.
func (h *GitHandler) serveAuthorized(current *exchange, selected *route, request gitRequest) error {
	if err := current.AdmitResponse(); err != nil {
		return err
	}
	release, err := admitRequest(selected, request)
	if err != nil {
		return err
	}
	defer release()
	serve := func(response http.ResponseWriter) error { return selected.serve(h, response, request) }
	switch selected {
	case &pushRoute: // The service calls it.
		return serve(current)
	case &lfsRoute:
		if request.Method == http.MethodPut { // A change during the next wait follows the upload.
			request.arrival = request.repository.Committer.BindPrecondition(request.Context(), request.arrival)
		}
		if err := request.confirmAccess(); err != nil {
			return err
		}
		return serve(current)
	default:
		return serveConfirmed(current, request.confirmAccess, serve)
	}
}

// admitRequest charges the state of the request's repository until release is called.
func admitRequest(selected *route, request gitRequest) (release func(), err error) {
	ctx := request.Context()
	switch {
	case selected == &advertiseFetchRoute || selected == &fetchRoute:
		ctx, cancel := uploadpack.WithSilentWaitTimeout(ctx)
		defer cancel()
		return request.repository.Account.AdmitFetch(ctx)
	case request.Method == http.MethodGet || request.endpoint == lfsBatchPath:
		return request.repository.Account.AdmitRead(ctx)
	default:
		return request.repository.Account.AdmitWrite(ctx), nil
	}
}

func (h *GitHandler) serveLFS(response http.ResponseWriter, request gitRequest) error {
	return h.LFS.Serve(response, lfs.Request{
		Request: request.Request, Repository: request.repository, Grant: request.grant, Revocations: h.Revocations, Endpoint: request.endpoint,
		OpenRepository: h.Repositories.Open, RemainingTime: h.Authenticator.GetRemainingTime(request.grant.ExpiresAt),
		Arrival: request.arrival,
	})
}

func (*GitHandler) refuseDumbProtocol(http.ResponseWriter, gitRequest) error {
	return httperror.Errorf(http.StatusForbidden, "only the smart protocol is supported: expected ?service=%s or ?service=%s", uploadPackService, receivePackService)
}
