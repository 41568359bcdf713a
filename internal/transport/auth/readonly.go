package auth

import "fmt"

// ErrReadOnly reports a write to an instance that serves only reads.
var ErrReadOnly = fmt.Errorf("%w: this server is read-only", ErrForbidden)

// readOnlySwitch is embedded by the authenticators.
type readOnlySwitch struct{ isReadOnly bool }

// SetReadOnly makes every grant refuse writes, whatever its scope. It must precede every other call.
func (s *readOnlySwitch) SetReadOnly() { s.isReadOnly = true }

// limitGrant takes and returns the result of an authentication.
func (s *readOnlySwitch) limitGrant(grant *Grant, err error) (*Grant, error) {
	if err != nil || !s.isReadOnly {
		return grant, err
	}
	limited := *grant
	limited.isReadOnly = true
	return &limited, nil
}
