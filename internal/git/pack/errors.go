package pack

import (
	"errors"
	"fmt"

	"github.com/veltrane/packlog/internal/git/object"
)

var (
	// ErrCorrupt is wrapped by every error for a malformed pack, entry or delta.
	ErrCorrupt = errors.New("corrupt pack")
	// ErrTruncated reports input that ends too early. It wraps ErrCorrupt.
	ErrTruncated = fmt.Errorf("%w: unexpected end of data", ErrCorrupt)
)

func newCorruptError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrCorrupt, fmt.Sprintf(format, arguments...))
}

// MissingBaseError reports a delta whose base is neither in the pack nor in the repository.
type MissingBaseError struct {
	ID object.ID
}

func (e *MissingBaseError) Error() string { return fmt.Sprintf("delta base %s is missing", e.ID) }
