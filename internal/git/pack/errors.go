package pack

import (
	"errors"
	"fmt"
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
