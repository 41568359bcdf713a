package s3store

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/aws/aws-sdk-go-v2/aws"

	"github.com/veltrane/packlog/internal/objstore"
)

// maxInitialRefusalCount requests with expired or unknown credentials are retried before the store has accepted any request.
// Further ones show an error of configuration. The backoff before that many retries of one request is 1 to 3 s.
const maxInitialRefusalCount = 8

// responseError is an error response of the store.
type responseError struct {
	status  int
	code    string
	message string
	// class is the objstore error that tells the caller what to do, or nil.
	class error
}

// hintsByCode names the usual cause of the errors that come from configuration.
var hintsByCode = map[string]string{
	"AccessDenied":                 "packlog needs GetObject, PutObject, DeleteObject and ListBucket; without ListBucket an absent key is 403; SSE-KMS needs kms:GenerateDataKey and kms:Decrypt; a bucket policy may also require --s3-encryption",
	"AuthorizationHeaderMalformed": "check AWS_REGION",
	"InvalidAccessKeyId":           "check AWS_ACCESS_KEY_ID",
	"NoSuchBucket":                 "create the bucket or check the store URL",
	"PermanentRedirect":            "check AWS_REGION",
	"TemporaryRedirect":            "use the endpoint of the bucket's region",
	"RequestTimeTooSkewed":         "check this machine's clock",
	"SignatureDoesNotMatch":        "check AWS_SECRET_ACCESS_KEY",
}

// throttlingCodes includes those with which S3 passes on the throttling of KMS, with status 400.
var throttlingCodes = []string{"SlowDown", "ThrottlingException", "KMS.ThrottlingException"}

func (e *responseError) Error() string {
	text := fmt.Sprintf("HTTP %d %s: %s", e.status, e.code, e.message)
	if hint, found := hintsByCode[e.code]; found {
		text += " (" + hint + ")"
	}
	return text
}

func (e *responseError) Unwrap() error { return e.class }

// Is reports objstore.ErrDenied also for a denial whose class is objstore.ErrTransient.
func (e *responseError) Is(target error) bool {
	return target == objstore.ErrDenied && e.code == "AccessDenied"
}

func hasErrorCode(err error, code string) bool {
	responseErr, found := errors.AsType[*responseError](err)
	return found && responseErr.code == code
}

func (c *client) classifyResponse(method string, result response) error {
	err := &responseError{status: result.status, code: findText(result.body, "Code"), message: findText(result.body, "Message")}
	if region := result.header.Get("X-Amz-Bucket-Region"); region != "" && region != c.region {
		err.message += "; the bucket is in region " + region
	}
	switch {
	case err.status == http.StatusNotFound && err.code == "NoSuchKey" && method == http.MethodGet:
		// Only this exact answer means "absent". A 403, a missing bucket or an
		// intermediary's 404 would otherwise pass for the end of a log.
		err.class = objstore.ErrNotFound
	case err.status == http.StatusPreconditionFailed:
		err.class = objstore.ErrExists
	case err.code == "ExpiredToken" || err.code == "TokenRefreshRequired",
		// MinIO does not distinguish expired credentials from unknown ones.
		(err.code == "InvalidAccessKeyId" || err.code == "InvalidTokenId") && c.hasTemporaryCredentials.Load():
		if cache, found := c.credentials.(*aws.CredentialsCache); found {
			cache.Invalidate()
		}
		if c.wasAuthenticated.Load() || c.initialRefusalCount.Add(1) <= maxInitialRefusalCount {
			err.class = objstore.ErrTransient
		}
	case err.code == "RequestTimeTooSkewed" && result.header.Get("Date") != "":
		// This answer has corrected the clock.
		err.class = objstore.ErrTransient
	case slices.Contains(throttlingCodes, err.code) || err.status == http.StatusTooManyRequests:
		err.class = objstore.ErrThrottled
	case err.status == http.StatusConflict || err.code == "ConditionalRequestConflict":
		err.class = objstore.ErrConflict
	case isTransient(method, err) && err.status >= http.StatusInternalServerError:
		err.class = objstore.ErrServerFailure
	case isTransient(method, err), err.code == "AccessDenied" && method == http.MethodPut && c.GetProfile().MayDenyValidWrites:
		err.class = objstore.ErrTransient
	}
	return err
}

func isTransient(method string, err *responseError) bool {
	switch err.status {
	case http.StatusRequestTimeout:
		return true
	case http.StatusNotImplemented:
		return false
	}
	switch err.code {
	case "InternalError", "ServiceUnavailable", "OperationAborted", "PreconditionFailed":
		// These also arrive inside a 200 response.
		return true
	case "RequestTimeout", "IncompleteBody", "XAmzContentSHA256Mismatch":
		return true
	case "NoSuchKey":
		// File-backed stores fail a PUT this way while its siblings are deleted.
		return method == http.MethodPut
	}
	return err.status >= http.StatusInternalServerError
}

// classifyCleanupError replaces an AccessDenied from the listing or the abort of multipart uploads, whose hint names other permissions.
func classifyCleanupError(err error) error {
	if hasErrorCode(err, "AccessDenied") {
		return objstore.ErrMultipartCleanupDenied
	}
	return err
}

func classifyTransportError(err error) error {
	if _, untrusted := errors.AsType[*tls.CertificateVerificationError](err); untrusted {
		return err
	}
	return fmt.Errorf("%w: %w", objstore.ErrTransient, err)
}
