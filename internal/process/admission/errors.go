package admission

import (
	"errors"
	"fmt"
)

var (
	// ErrOverloaded reports a request that a later retry can complete.
	ErrOverloaded = errors.New("server overloaded")
	// ErrTooLarge reports a request that needs more memory than the process may ever give it.
	ErrTooLarge = errors.New("request too large for this server")
)

// refusalError has a text that the client may see.
type refusalError struct{ error }

func (e refusalError) Unwrap() error { return e.error }

// NewOverloadError returns an ErrOverloaded with a cause that the client may see.
func NewOverloadError(format string, arguments ...any) error {
	return refusalError{fmt.Errorf("%w: %s; retry later", ErrOverloaded, fmt.Sprintf(format, arguments...))}
}

// DescribeRefusal returns the client's message for an ErrOverloaded or ErrTooLarge in err, and otherwise "".
func DescribeRefusal(err error) string {
	if refusal, found := errors.AsType[refusalError](err); found {
		return refusal.Error()
	}
	return ""
}
