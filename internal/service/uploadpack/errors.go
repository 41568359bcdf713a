package uploadpack

import (
	"errors"
	"fmt"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository"
)

// ErrInvalidRequest reports a request that is malformed, exceeds a limit,
// or names an object or ref that the repository lacks.
var ErrInvalidRequest = errors.New("upload-pack")

func newRequestError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %w", ErrInvalidRequest, fmt.Errorf(format, arguments...))
}

// describeError returns the message for the client. The text of an internal
// error may name store keys, so it stays in the server's log.
func describeError(err error) string {
	switch target, isRenamed := repository.GetRenameTarget(err); {
	case admission.DescribeRefusal(err) != "":
		return "upload-pack: " + admission.DescribeRefusal(err)
	case isRenamed:
		return fmt.Sprintf("%v: it was renamed to %s; update the remote's URL", repository.ErrNotFound, target)
	case errors.Is(err, repository.ErrNotFound):
		return repository.ErrNotFound.Error()
	case errors.Is(err, ErrInvalidRequest):
		return err.Error()
	case repository.IsDamaged(err):
		return "upload-pack: the server could not read the repository: " + repository.DamageMessage
	case errors.Is(err, objstore.ErrDenied):
		return "upload-pack: " + objstore.DenialMessage
	case errors.Is(err, objstore.ErrUnavailable):
		return "upload-pack: the object store is unavailable; retry later"
	}
	return "upload-pack: the server could not read the repository; try again, or see its log for the cause"
}
