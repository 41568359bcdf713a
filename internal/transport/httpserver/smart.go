package httpserver

import (
	"io"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/klauspost/compress/gzip"

	"github.com/veltrane/packlog/internal/git/pktline"
	"github.com/veltrane/packlog/internal/git/protocol"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/service/advertise"
	"github.com/veltrane/packlog/internal/service/receivepack"
	"github.com/veltrane/packlog/internal/service/uploadpack"
	"github.com/veltrane/packlog/internal/transport/auth"
	"github.com/veltrane/packlog/internal/transport/httperror"
)

func (h *GitHandler) advertiseFetch(response http.ResponseWriter, request gitRequest) error {
	response.Header().Set("Content-Type", "application/x-git-upload-pack-advertisement")
	err := h.UploadPack.Advertise(request.Context(), request.repository, describeFetch(response, request.Request), response)
	return h.redirectIfRenamed(response, request, err)
}

func (h *GitHandler) advertisePush(response http.ResponseWriter, request gitRequest) error {
	client := advertise.Client{Version: getVersion(request.Request), HTTP: true, AcceptsGzip: acceptsGzip(request.Request), UserAgent: request.UserAgent()}
	client.CredentialIssuedAt, client.ConfirmAccess = request.grant.IssuedAt, request.confirmAccess
	advertisement, err := h.ReceivePack.Advertise(request.Context(), request.repository, client, request.grant.Refs)
	if err != nil {
		return h.redirectIfRenamed(response, request, err)
	}
	preventResend(response, request.Request)
	header := response.Header()
	header.Set("Content-Type", "application/x-git-receive-pack-advertisement")
	header.Set("Content-Length", strconv.FormatInt(advertisement.Size, 10))
	if advertisement.IsGzip {
		header.Set("Content-Encoding", "gzip")
	}
	_, err = advertisement.WriteTo(response)
	return err
}

// proxyHeaders holds the headers by which a proxy marks the requests that it forwards.
var proxyHeaders = []string{"X-Forwarded-For", "X-Forwarded-Proto", "Forwarded", "Via"}

// preventResend closes the connection, with GOAWAY in HTTP/2, after a response that precedes a push.
// libcurl silently resends a request that gets no response, but only on a reused connection.
// That is harmless with an idempotency key, which git sends in all requests of a push or in none.
// The HTTP/2 connection of a proxy stays open: git does not see it, and GOAWAY would discard other clients' requests.
func preventResend(response http.ResponseWriter, request *http.Request) {
	isShared := request.ProtoMajor == 2 && slices.ContainsFunc(proxyHeaders, func(name string) bool { return request.Header.Get(name) != "" })
	if request.Header.Get(idempotencyKeyHeader) == "" && !isShared {
		response.Header().Set("Connection", "close")
	}
}

// redirectIfRenamed returns err unless that reports a renamed repository.
// The redirect is temporary, since the old name can be used again.
func (h *GitHandler) redirectIfRenamed(response http.ResponseWriter, request gitRequest, err error) error {
	target, isRenamed := repository.GetRenameTarget(err)
	if !isRenamed {
		return err
	}
	location := url.URL{
		Path:     h.getRootPath(request) + string(target) + ".git/" + request.endpoint,
		RawQuery: request.URL.RawQuery,
	}
	response.Header().Set("Location", location.String())
	response.WriteHeader(http.StatusTemporaryRedirect)
	return nil
}

// relativeRedirectAgents matches git and git-lfs. libgit2, which is "git/2.0 (...)", and isomorphic-git resolve no relative Location.
var relativeRedirectAgents = regexp.MustCompile(`^git(-lfs)?/\d+\.\d+\.\d`)

// getRootPath returns the path of the server's root for a redirect. A relative one keeps a proxy's path prefix without a public URL.
func (h *GitHandler) getRootPath(request gitRequest) string {
	if relativeRedirectAgents.MatchString(request.UserAgent()) {
		return strings.Repeat("../", 2+strings.Count(request.endpoint, "/"))
	}
	return h.LFS.GetPublicPath() + "/"
}

// newAuthorizedOpener returns a function that opens a repository, or returns nil unless grant has scope for it.
func (h *GitHandler) newAuthorizedOpener(grant *auth.Grant, scope auth.Scope) func(reponame.Name) *repository.Repository {
	return func(name reponame.Name) *repository.Repository {
		if !grant.Allows(name, scope) {
			return nil
		}
		return h.Repositories.Open(name)
	}
}

func (h *GitHandler) serveFetch(response http.ResponseWriter, request gitRequest) error {
	body, err := startServiceRequest(response, request.Request, uploadPackService)
	if err != nil {
		return err
	}
	fetch := describeFetch(response, request.Request)
	fetch.AuthorizedSince = time.Now()
	fetch.OpenRenameTarget = h.newAuthorizedOpener(request.grant, auth.ScopeRead)
	return h.UploadPack.ServeStateless(request.Context(), request.repository, fetch, body, response)
}

func (h *GitHandler) servePush(response http.ResponseWriter, request gitRequest) error {
	precondition := request.repository.Committer.BindPrecondition(request.Context(), request.arrival)
	request.Body = precondition.WatchBody(request.Body)
	body, err := startServiceRequest(response, request.Request, receivePackService)
	if err != nil {
		return err
	}
	// The service reads on after it has refused a very large push.
	if err := http.NewResponseController(response).EnableFullDuplex(); err != nil {
		return err
	}
	pusher := receivepack.Pusher{Actor: request.grant.Subject, AuthorizeRef: request.grant.AuthorizeRef, ConfirmAccess: request.confirmAccess, IsRefLimited: request.grant.IsRefLimited()}
	pusher.Precondition, pusher.IdempotencyKey = precondition, request.Header.Get(idempotencyKeyHeader)
	pusher.Policy = request.grant.GetWritePolicy()
	pusher.MayResend = isGitWithLibcurl(request.Request) // A proxy may defeat preventResend.
	pusher.OpenRenameTarget = h.newAuthorizedOpener(request.grant, auth.ScopeWrite)
	return h.ReceivePack.ServeStateless(request.Context(), request.repository, pusher, body, response)
}

// isGitWithLibcurl tells git from the libraries that also send its User-Agent, by libcurl's order of encodings.
func isGitWithLibcurl(request *http.Request) bool {
	return strings.HasPrefix(request.UserAgent(), "git/") && strings.HasPrefix(request.Header.Get("Accept-Encoding"), "deflate")
}

// isProbe reports whether a POST has only room for the flush packet that git sends before a large request.
func isProbe(request *http.Request) bool { return request.ContentLength == pktline.HeaderSize }

// isAnonymousProbe reports whether a probe has no credential. Git 2.49 omits a helper's
// Bearer token from it, and fails on status 401. The empty answer reveals nothing.
func isAnonymousProbe(request *http.Request) bool {
	return isProbe(request) && request.Header.Get("Authorization") == ""
}

func getVersion(request *http.Request) protocol.Version {
	return protocol.ParseVersion(request.Header.Get("Git-Protocol"))
}

func describeFetch(response http.ResponseWriter, request *http.Request) uploadpack.Request {
	fetch := uploadpack.Request{Version: getVersion(request)}
	if acceptsGzip(request) {
		fetch.EnableGzip = func() { response.Header().Set("Content-Encoding", "gzip") }
	}
	return fetch
}

func acceptsGzip(request *http.Request) bool {
	for coding := range strings.SplitSeq(request.Header.Get("Accept-Encoding"), ",") {
		name, weight, hasWeight := strings.Cut(strings.ToLower(strings.ReplaceAll(coding, " ", "")), ";q=")
		if name == "gzip" {
			return !hasWeight || strings.Trim(weight, "0.") != ""
		}
	}
	return false
}

// startServiceRequest returns the decoded body of a POST. The services apply
// their limits to the decoded bytes, which bounds a compressed body too.
func startServiceRequest(response http.ResponseWriter, request *http.Request, service string) (io.Reader, error) {
	// A browser cannot send this type across origins, with its cached credentials, without permission.
	expectedType := "application/x-" + service + "-request"
	if mediaType, _, _ := strings.Cut(request.Header.Get("Content-Type"), ";"); !strings.EqualFold(strings.TrimSpace(mediaType), expectedType) {
		return nil, httperror.Errorf(http.StatusUnsupportedMediaType, "expected Content-Type %s", expectedType)
	}
	response.Header().Set("Content-Type", "application/x-"+service+"-result")
	// nginx would otherwise buffer keepalives.
	response.Header().Set("X-Accel-Buffering", "no")
	switch encoding := strings.ToLower(request.Header.Get("Content-Encoding")); encoding {
	case "", "identity":
		return request.Body, nil
	case "gzip", "x-gzip":
		body, err := gzip.NewReader(request.Body)
		if err != nil {
			return nil, httperror.Errorf(http.StatusBadRequest, "invalid gzip request body: %w", err)
		}
		return body, nil
	default:
		return nil, httperror.Errorf(http.StatusUnsupportedMediaType, "unsupported Content-Encoding %.40q: expected gzip or none", encoding)
	}
}
