package api

import (
	"cmp"
	"errors"
	"net/http"

	"github.com/veltrane/packlog/internal/git/gitattributes"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/repository/revwalk"
	"github.com/veltrane/packlog/internal/service/browse"
	"github.com/veltrane/packlog/internal/service/commitbuilder"
	"github.com/veltrane/packlog/internal/service/ingest"
	"github.com/veltrane/packlog/internal/service/repoadmin"
	"github.com/veltrane/packlog/internal/service/writelimit"
	"github.com/veltrane/packlog/internal/transport/httperror"
	"github.com/veltrane/packlog/internal/transport/remotesync"
)

// errorBody is the response to every failed request.
type errorBody struct {
	Code    string `json:"code"`
	Message string `json:"message"`
	Ref     string `json:"ref,omitempty"`
}

var statusByVerdict = map[repostate.VerdictCode]int{
	repostate.Invalid:    http.StatusBadRequest,
	repostate.NotFound:   http.StatusNotFound,
	repostate.Restricted: http.StatusForbidden,
}

var codeByStatus = map[int]string{
	http.StatusBadRequest:                   "invalid",
	http.StatusUnauthorized:                 "unauthenticated",
	http.StatusForbidden:                    "forbidden",
	http.StatusNotFound:                     "not_found",
	http.StatusMethodNotAllowed:             "method_not_allowed",
	http.StatusRequestTimeout:               "timeout",
	http.StatusRequestEntityTooLarge:        "limit_exceeded",
	http.StatusRequestedRangeNotSatisfiable: "range_not_satisfiable",
	http.StatusFailedDependency:             "remote_failed",
	http.StatusTooManyRequests:              "rate_limited",
	http.StatusServiceUnavailable:           "unavailable",
}

func newBadRequest(format string, arguments ...any) error {
	return httperror.Errorf(http.StatusBadRequest, format, arguments...)
}

func writeError(response http.ResponseWriter, err error) {
	httperror.Record(response, err)
	status, body := describeError(err)
	response.Header().Del("ETag")
	httperror.SetHeaders(response.Header(), status, err)
	writeJSON(response, status, encodeJSON(body))
}

func describeError(err error) (int, errorBody) {
	if failure, found := errors.AsType[*remotesync.RetainedError](err); found {
		return failure.Status, errorBody{failure.Code, failure.Error(), failure.Ref}
	}
	if rejection, found := errors.AsType[*repoadmin.RejectionError](err); found {
		verdict := rejection.Verdict
		return cmp.Or(statusByVerdict[verdict.Code], http.StatusConflict), errorBody{verdict.Code.String(), err.Error(), verdict.Ref}
	}
	if errors.Is(err, browse.ErrPatchConflict) {
		return http.StatusConflict, errorBody{Code: "stale", Message: err.Error()}
	}
	if errors.Is(err, commit.ErrChangedAgain) {
		return http.StatusGatewayTimeout, errorBody{Code: "outcome_unknown", Message: commit.ErrChangedAgain.Error() + "; this copy was not applied"}
	}
	if errors.Is(err, repolog.ErrOutcomeUnknown) {
		message := "the object store did not confirm the change, which may still be applied; read the current state before you retry"
		switch {
		case errors.Is(err, commit.ErrUnorderedChange):
			message = "the repository changed while the request was delayed; this copy was not applied, but another with its idempotency key may be; read the current state before you retry"
		case errors.Is(err, repository.ErrAdmissionFailed):
			message = repository.ErrAdmissionFailed.Error() + "; another call may still merge it if the service then accepts it; read the current state before you retry"
		case errors.Is(err, objstore.ErrDenied):
			message = objstore.DenialMessage + "; the change may still be applied; read the current state before you retry"
		}
		return http.StatusGatewayTimeout, errorBody{Code: "outcome_unknown", Message: message}
	}
	status, message := httperror.Describe(assignStatus(err))
	if status == http.StatusForbidden && errors.Is(err, writelimit.ErrExceeded) {
		return status, errorBody{Code: repostate.Restricted.String(), Message: message}
	}
	return status, errorBody{Code: cmp.Or(codeByStatus[status], "internal"), Message: message}
}

// assignStatus marks the errors that the client caused.
func assignStatus(err error) error {
	_, exceedsLimit := errors.AsType[*pack.LimitError](err)
	_, isInvalidPack := errors.AsType[*ingest.PackError](err)
	switch {
	case errors.Is(err, browse.ErrNotFound):
		return httperror.Errorf(http.StatusNotFound, "%w", err)
	case exceedsLimit || errors.Is(err, revwalk.ErrTooManyChanges) || errors.Is(err, gitattributes.ErrTooLarge):
		return httperror.Errorf(http.StatusRequestEntityTooLarge, "%w", err)
	case isInvalidPack, errors.Is(err, browse.ErrWrongType), errors.Is(err, browse.ErrInvalidRevision),
		errors.Is(err, commitbuilder.ErrInvalidChange):
		return newBadRequest("%w", err)
	default:
		return err
	}
}
