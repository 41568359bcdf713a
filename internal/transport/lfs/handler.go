// Package lfs implements the Git LFS batch API and its basic transfer adapter.
// An object is visible in a repository only once that repository's log
// registers it, so its ID alone gives no access.
package lfs

import (
	"encoding/json"
	"net/http"
	"regexp"
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/service/writelimit"
	"github.com/veltrane/packlog/internal/transport/auth"
	"github.com/veltrane/packlog/internal/transport/httperror"
)

// PathPrefix is the root of the API, relative to a repository's URL.
const PathPrefix = "info/lfs"

const (
	mediaType   = "application/vnd.git-lfs+json"
	objectsPath = PathPrefix + "/objects/"
)

var oidSyntax = regexp.MustCompile(`^[0-9a-f]{64}$`)

var errOtherTransfer = httperror.Errorf(http.StatusForbidden, "the credential in %s is for another object or operation", auth.LFSTransferHeader)

// Options configures a Handler.
type Options struct {
	Store objstore.Store
	// PublicURL is the base of transfer URLs. If empty, each request supplies it.
	PublicURL string
	// SpoolDirectory holds uploads until they are verified. If empty, it is os.TempDir().
	SpoolDirectory string
	MaxObjectSize  int64
	// WriteRates counts each upload as a write. Only a credential with a rate limit needs it.
	WriteRates *writelimit.RateLimiter
}

// Handler serves the Git LFS endpoints of every repository.
type Handler struct {
	options Options
}

// NewHandler returns a Handler.
func NewHandler(options Options) *Handler { return &Handler{options: options} }

// Request is an HTTP request whose Grant allows reading Repository.
type Request struct {
	*http.Request
	Repository *repository.Repository
	Grant      *auth.Grant
	// RemainingTime is the time until Grant expires, by the store's clock.
	RemainingTime time.Duration
	// Revocations is checked again once the body has arrived.
	Revocations *auth.Revocations
	// Arrival holds the PausedAt and SentAt of an upload.
	Arrival commit.Precondition
	// Endpoint is the path relative to the repository's URL. It starts with PathPrefix.
	Endpoint string
	// OpenRepository opens the new name of a renamed Repository.
	OpenRepository func(reponame.Name) *repository.Repository
}

// Serve answers request. If it returns an error before writing anything, the
// caller sends that error with WriteError.
func (h *Handler) Serve(response http.ResponseWriter, request Request) error {
	ctx, endRequest, err := admission.StartLowPriorityRequest(request.Context())
	if err != nil {
		return err
	}
	defer endRequest()
	request.Request = request.WithContext(ctx)
	oid, isObjectPath := strings.CutPrefix(request.Endpoint, objectsPath)
	switch {
	case !isWithinTransfer(request):
		return errOtherTransfer
	case !isObjectPath:
		return httperror.Errorf(http.StatusNotFound, "only the batch API is supported, without file locking")
	case oid == "batch" && request.Method == http.MethodPost:
		return h.serveBatch(response, request)
	case oid == verifyAction && request.Method == http.MethodPost:
		return h.serveVerify(request)
	case !oidSyntax.MatchString(oid):
		return httperror.Errorf(http.StatusNotFound, "expected POST objects/batch or objects/verify, or GET or PUT objects/<SHA-256>")
	case request.Method == http.MethodGet || request.Method == http.MethodHead:
		return h.serveDownload(response, request, oid)
	case request.Method == http.MethodPut:
		return h.serveUpload(response, request, oid)
	default:
		response.Header().Set("Allow", "GET, HEAD, PUT")
		return httperror.Errorf(http.StatusMethodNotAllowed, "expected method GET or PUT")
	}
}

// isWithinTransfer reports whether the transfer credential of request, if it has one, covers its method and endpoint.
func isWithinTransfer(request Request) bool {
	oid, isUpload := request.Grant.TransferOID, request.Grant.Scope == auth.ScopeWrite
	return oid == "" || request.Endpoint == objectsPath+oid && isUpload == (request.Method == http.MethodPut) ||
		request.Endpoint == objectsPath+verifyAction && isUpload
}

// WriteError sends an error response in the form that git-lfs displays.
func WriteError(response http.ResponseWriter, request *http.Request, message string, status int) {
	if status == http.StatusUnauthorized && request.Header.Get(auth.LFSTransferHeader) != "" {
		status = http.StatusForbidden // After 401 git-lfs repeats the transfer without bound, and after 403 it sends a new batch request.
	}
	_ = writeJSON(response, status, map[string]string{"message": message})
}

func writeJSON(response http.ResponseWriter, status int, value any) error {
	response.Header().Set("Content-Type", mediaType)
	response.WriteHeader(status)
	return json.NewEncoder(response).Encode(value)
}
