// Package auth issues and verifies stateless access tokens, and decides what
// the holder of a credential may do. Its errors never contain a credential.
package auth

import (
	"errors"
	"fmt"
	"strings"
	"time"
	"unicode"

	"github.com/veltrane/packlog/internal/git/refname"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/service/writelimit"
)

var (
	// ErrUnauthenticated reports a missing, invalid or expired credential.
	ErrUnauthenticated = errors.New("authentication failed")
	// ErrForbidden reports a valid credential that does not allow the request.
	ErrForbidden = errors.New("permission denied")
)

const maxSubjectLength = 256

// Grant is the access that a credential gives. A Grant that this package
// returns is shared between requests and must not be modified.
type Grant struct {
	// Subject is recorded as the actor of every operation.
	Subject string
	Scope   Scope
	// Repositories holds the patterns of the accessible repositories.
	Repositories []string
	// Refs holds the patterns of the writable refs. Empty allows every ref, unless MergeRefs is set.
	Refs []string
	// MergeRefs holds the patterns of further refs, which only a merge through the API may update.
	MergeRefs []string
	// Checks holds the patterns of the names of the checks that the grant may report without ScopeAdmin.
	Checks []string
	Limits writelimit.Limits
	// IsLFSOnly limits a token to the Git LFS endpoints.
	IsLFSOnly bool
	// TransferOID, unless empty, limits the grant to one Git LFS object: to its download with ScopeRead, and to its upload with ScopeWrite.
	TransferOID string
	// SourceAddress, unless empty, lists the addresses and CIDR blocks of the allowed peers, separated by commas.
	SourceAddress string
	// IsTouchOptional lets an SSH security key sign without its user's presence.
	IsTouchOptional bool
	// ExpiresAt is zero for a credential that does not expire.
	ExpiresAt time.Time
	// IssuedAt is zero if it is unknown. Every revocation of Subject then applies.
	IssuedAt time.Time
	// TokenID is empty unless the grant comes from a token.
	TokenID string

	isAnonymous, isReadOnly bool
	// tokenRepositories holds the Repositories of the token that signed a transfer credential.
	tokenRepositories []string
	// isDerived marks a result of deriveGrant. originNamespaces then holds the revocable namespaces of the original credential.
	isDerived        bool
	originNamespaces []string
	// originNamespaceHashes replaces originNamespaces in a grant from a token.
	originNamespaceHashes string
}

// ValidateSubject returns an error unless a credential may have subject.
func ValidateSubject(subject string) error {
	if subject == "" || len(subject) > maxSubjectLength || strings.ContainsFunc(subject, unicode.IsControl) {
		return fmt.Errorf("invalid subject %.40q: expected 1 to %d bytes without control characters", subject, maxSubjectLength)
	}
	return nil
}

// Normalize validates g and returns a copy with its patterns in canonical form.
func (g *Grant) Normalize() (*Grant, error) {
	if err := ValidateSubject(g.Subject); err != nil {
		return nil, err
	}
	switch {
	case g.Scope == ScopeNone:
		return nil, errors.New("missing scope: expected read, write or admin")
	case len(g.Repositories) == 0:
		return nil, errors.New("missing repository pattern")
	case g.IsRefLimited() && g.Scope != ScopeWrite:
		// Ref patterns do not restrict reads, and an administrator can delete the whole repository.
		return nil, fmt.Errorf("ref patterns require scope write, got scope %s", g.Scope)
	case len(g.Checks) > 0 && g.Scope == ScopeAdmin:
		return nil, errors.New("check patterns require scope read or write, because scope admin may report every check")
	case !g.Limits.IsZero() && g.Scope != ScopeWrite:
		return nil, fmt.Errorf("limits require scope write, got scope %s", g.Scope)
	}
	normalized := *g
	var repositoryErr, refErr, mergeRefErr, checkErr error
	normalized.Repositories, repositoryErr = normalizePatterns(g.Repositories, normalizeRepositoryPattern)
	normalized.Refs, refErr = normalizePatterns(g.Refs, refname.NormalizePattern)
	normalized.MergeRefs, mergeRefErr = normalizePatterns(g.MergeRefs, refname.NormalizePattern)
	normalized.Checks, checkErr = normalizePatterns(g.Checks, normalizeCheckPattern)
	if err := errors.Join(repositoryErr, refErr, mergeRefErr, checkErr, g.Limits.Validate()); err != nil {
		return nil, err
	}
	return &normalized, nil
}

func normalizePatterns(patterns []string, normalize func(string) (string, error)) ([]string, error) {
	var result []string
	for _, pattern := range patterns {
		normalized, err := normalize(pattern)
		if err != nil {
			return nil, err
		}
		result = append(result, normalized)
	}
	return result, nil
}

// Allows reports whether g gives at least scope on the repository name.
func (g *Grant) Allows(name reponame.Name, scope Scope) bool {
	return g.Scope >= scope && matchAnyPattern(g.Repositories, string(name))
}

// Authorize returns nil if g gives at least scope on the repository name. The
// result does not depend on whether the repository exists. The error is
// ErrUnauthenticated for an anonymous client and ErrForbidden otherwise.
func (g *Grant) Authorize(name reponame.Name, scope Scope) error {
	switch {
	case g.isReadOnly && scope > ScopeRead:
		return ErrReadOnly
	case g.Allows(name, scope):
		return nil
	case g.isAnonymous:
		return fmt.Errorf("%w: %s access requires a token", ErrUnauthenticated, scope)
	case g.Scope < scope:
		return fmt.Errorf("%w: the request requires scope %s, and the credential has scope %s", ErrForbidden, scope, g.Scope)
	default:
		return fmt.Errorf("%w: the credential is limited to the repositories %s, which do not include %s",
			ErrForbidden, strings.Join(g.Repositories, ", "), name)
	}
}

// IsRefLimited reports whether g may update only the refs that match its patterns.
func (g *Grant) IsRefLimited() bool { return len(g.Refs)+len(g.MergeRefs) > 0 }

// AuthorizeRef returns ErrForbidden if g's ref patterns exclude refName.
func (g *Grant) AuthorizeRef(refName string) error {
	switch {
	case !g.IsRefLimited() || matchAnyPattern(g.Refs, refName):
		return nil
	case len(g.Refs) == 0 || matchAnyPattern(g.MergeRefs, refName):
		return fmt.Errorf("%w: the credential may update %s only by a merge through the API", ErrForbidden, strings.Join(g.MergeRefs, ", "))
	default:
		return fmt.Errorf("%w: the credential may update only %s", ErrForbidden, strings.Join(g.Refs, ", "))
	}
}

// AuthorizeMerge returns ErrForbidden unless g may merge into refName.
func (g *Grant) AuthorizeMerge(refName string) error {
	if matchAnyPattern(g.MergeRefs, refName) {
		return nil
	}
	return g.AuthorizeRef(refName)
}
