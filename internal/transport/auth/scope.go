package auth

import (
	"fmt"
	"slices"
	"strings"
)

// Scope is a level of access. Each level includes the lower ones.
type Scope uint8

// The scopes, in ascending order.
const (
	ScopeNone Scope = iota
	ScopeRead
	ScopeWrite
	ScopeAdmin
)

var scopeNames = []string{"none", "read", "write", "admin"}

func (s Scope) String() string { return scopeNames[s] }

// MarshalText implements encoding.TextMarshaler.
func (s Scope) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler. It ignores letter case.
func (s *Scope) UnmarshalText(text []byte) error {
	index := slices.Index(scopeNames, strings.ToLower(string(text)))
	if index < 0 {
		return fmt.Errorf("invalid scope %.40q: expected read, write or admin", text)
	}
	*s = Scope(index)
	return nil
}
