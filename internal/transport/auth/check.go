package auth

import (
	"fmt"
	"strings"

	"github.com/veltrane/packlog/internal/git/refname"
)

func normalizeCheckPattern(pattern string) (string, error) {
	trimmed := strings.TrimSpace(pattern)
	if refname.ValidatePattern("refs/checks/"+trimmed) != nil || trimmed == "" {
		return "", fmt.Errorf("invalid check pattern %.120q: expected the name of a check, in which * stands for any text", pattern)
	}
	return trimmed, nil
}

// IsReadOnly reports whether the instance that has authenticated g serves only reads.
func (g *Grant) IsReadOnly() bool { return g.isReadOnly }

// AuthorizeAnyCheck returns nil if g may report some check in the repositories that it may read.
func (g *Grant) AuthorizeAnyCheck() error {
	switch {
	case g.isReadOnly:
		return ErrReadOnly
	case g.Scope == ScopeAdmin || len(g.Checks) > 0:
		return nil
	case g.isAnonymous:
		return fmt.Errorf("%w: reporting a check requires a token", ErrUnauthenticated)
	default:
		return fmt.Errorf("%w: reporting a check requires scope admin, or a token with the claim checks", ErrForbidden)
	}
}

// AuthorizeCheck is AuthorizeAnyCheck for the check name.
func (g *Grant) AuthorizeCheck(name string) error {
	if err := g.AuthorizeAnyCheck(); err != nil || g.Scope == ScopeAdmin || matchAnyPattern(g.Checks, name) {
		return err
	}
	return fmt.Errorf("%w: the credential may report only the checks %s", ErrForbidden, strings.Join(g.Checks, ", "))
}
