// Package httperror maps errors to HTTP responses, for every HTTP handler.
// The SSH server uses its messages and ignores the statuses.
package httperror

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strconv"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/service/writelimit"
	"github.com/veltrane/packlog/internal/transport/auth"
)

// statusClientClosedRequest is nginx's status for a client that disconnected. Only logs show it.
const statusClientClosedRequest = 499

// ErrRequestBody is wrapped by the failure to read the body of a request, as after a connection reset.
var ErrRequestBody = errors.New("the request body could not be read")

type statusError struct {
	error
	status int
}

func (e statusError) Unwrap() error { return e.error }

// Errorf returns an error that clients receive verbatim, with status.
func Errorf(status int, format string, arguments ...any) error {
	return statusError{error: fmt.Errorf(format, arguments...), status: status}
}

// Describe returns the status of err and a message that is safe to send.
func Describe(err error) (status int, message string) {
	if explicit, found := errors.AsType[statusError](err); found {
		return explicit.status, err.Error()
	}
	if _, found := errors.AsType[writelimit.RateError](err); found {
		return http.StatusTooManyRequests, err.Error()
	}
	if refusal, found := errors.AsType[repository.AdmissionRefusalError](err); found {
		return http.StatusBadRequest, refusal.Error()
	}
	switch {
	case errors.Is(err, repository.ErrAdmissionFailed):
		return http.StatusServiceUnavailable, repository.ErrAdmissionFailed.Error() + "; retry later"
	case errors.Is(err, repository.ErrNotFound):
		return http.StatusNotFound, err.Error()
	case errors.Is(err, auth.ErrUnauthenticated):
		return http.StatusUnauthorized, err.Error()
	case errors.Is(err, auth.ErrForbidden), errors.Is(err, writelimit.ErrExceeded):
		return http.StatusForbidden, err.Error()
	case errors.Is(err, admission.ErrOverloaded):
		return http.StatusServiceUnavailable, admission.DescribeRefusal(err)
	case errors.Is(err, admission.ErrTooLarge):
		return http.StatusRequestEntityTooLarge, admission.DescribeRefusal(err)
	case errors.Is(err, objstore.ErrDenied):
		return http.StatusInternalServerError, objstore.DenialMessage
	case errors.Is(err, objstore.ErrUnavailable), errors.Is(err, context.DeadlineExceeded):
		return http.StatusServiceUnavailable, "the object store is unavailable; retry later"
	case errors.Is(err, commit.ErrUnorderedChange):
		return http.StatusServiceUnavailable, commit.ErrUnorderedChange.Error()
	case errors.Is(err, os.ErrDeadlineExceeded):
		return http.StatusRequestTimeout, "the request exceeded the idle timeout"
	case errors.Is(err, context.Canceled):
		return statusClientClosedRequest, "the request was canceled"
	case errors.Is(err, ErrRequestBody):
		return http.StatusBadRequest, ErrRequestBody.Error()
	case repository.IsDamaged(err):
		return http.StatusInternalServerError, repository.DamageMessage
	default:
		return http.StatusInternalServerError, "internal error; the server's log has the cause"
	}
}

// SetHeaders adds the headers that the response to err, with status, requires.
func SetHeaders(header http.Header, status int, err error) {
	if exceeded, found := errors.AsType[writelimit.RateError](err); found {
		header.Set("Retry-After", strconv.Itoa(exceeded.RetryAfterSeconds))
	}
	switch status {
	case http.StatusUnauthorized:
		header.Set("WWW-Authenticate", auth.Challenge)
	case http.StatusServiceUnavailable:
		header.Set("Retry-After", "1")
	}
}

// Record attaches err to the access log record of response's request.
func Record(response http.ResponseWriter, err error) {
	if recorder, found := response.(interface{ RecordError(err error) }); found {
		recorder.RecordError(err)
	}
}
