package auth

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/maypok86/otter/v2"
)

const (
	tokenAudience    = "packlog"
	maxTokenLength   = 8 << 10
	maxCachedTokens  = 10_000
	anonymousSubject = "anonymous"
)

// ErrTokenTooLong reports a grant whose token no server would accept.
var ErrTokenTooLong = errors.New("the token is too long")

// SignToken returns a unique JWT that gives grant. Its times are truncated to whole seconds.
func SignToken(key ed25519.PrivateKey, grant *Grant) (string, error) {
	grant, err := grant.Normalize()
	if err != nil {
		return "", err
	}
	token, err := jwt.NewWithClaims(jwt.SigningMethodEdDSA, newClaims(grant)).SignedString(key)
	if len(token) > maxTokenLength {
		return "", fmt.Errorf("%w: it has %d bytes, above the limit of %d: use fewer patterns", ErrTokenTooLong, len(token), maxTokenLength)
	}
	return token, err
}

// Authenticator maps tokens to grants without I/O. It is safe for concurrent use.
type Authenticator struct {
	readOnlySwitch
	// keys is nil if the server accepts only anonymous clients.
	keys      atomic.Pointer[keySet]
	parser    *jwt.Parser
	validator *jwt.Validator
	anonymous *Grant
	getTime   func() time.Time

	trustedProxies []AddressRange
}

// keySet is the active keys, and the tokens that they have verified.
type keySet struct {
	jwt.VerificationKeySet
	// verified is keyed by the token's SHA-256, so that it retains no secret.
	// It holds only valid tokens, so that invalid ones cannot evict them.
	verified *otter.Cache[[sha256.Size]byte, *Grant]
}

// NewAuthenticator accepts the tokens that any of keys verifies, and gives
// clients without a token anonymousScope on every repository.
func NewAuthenticator(keys []ed25519.PublicKey, anonymousScope Scope) *Authenticator {
	authenticator := &Authenticator{
		getTime: time.Now,
		anonymous: &Grant{
			Subject:      anonymousSubject,
			Scope:        anonymousScope,
			Repositories: []string{AllRepositories},
			isAnonymous:  true,
		},
	}
	options := []jwt.ParserOption{
		jwt.WithValidMethods([]string{jwt.SigningMethodEdDSA.Alg()}),
		jwt.WithAudience(tokenAudience),
		jwt.WithExpirationRequired(),
		jwt.WithStrictDecoding(),
		jwt.WithTimeFunc(func() time.Time { return authenticator.getTime() }),
	}
	authenticator.parser, authenticator.validator = jwt.NewParser(options...), jwt.NewValidator(options...)
	if len(keys) > 0 {
		authenticator.ReplaceKeys(keys)
	}
	return authenticator
}

// ReplaceKeys makes later calls accept only the tokens that any of keys verifies.
func (a *Authenticator) ReplaceKeys(keys []ed25519.PublicKey) {
	isSameKey := func(key ed25519.PublicKey, active jwt.VerificationKey) bool { return key.Equal(active) }
	if active := a.keys.Load(); active != nil && slices.EqualFunc(keys, active.Keys, isSameKey) {
		return
	}
	replacement := &keySet{verified: otter.Must(&otter.Options[[sha256.Size]byte, *Grant]{MaximumSize: maxCachedTokens})}
	for _, key := range keys {
		replacement.Keys = append(replacement.Keys, key)
	}
	a.keys.Store(replacement)
}

// SetClock replaces the system clock in the check of expiry times. It must precede every other call.
func (a *Authenticator) SetClock(getTime func() time.Time) { a.getTime = getTime }

// GetRemainingTime returns the time until expiresAt.
func (a *Authenticator) GetRemainingTime(expiresAt time.Time) time.Duration {
	return expiresAt.Sub(a.getTime())
}

// errMalformedToken replaces the parser's message, which can quote a part of the token.
var errMalformedToken = errors.New("the token is malformed")

var errMissingToken = fmt.Errorf("%w: send a token as the HTTP Basic password or as a Bearer token", ErrUnauthenticated)

// Authenticate returns the grant of token, or the anonymous grant if token is
// empty or there is no key to verify it with. Every error is ErrUnauthenticated.
func (a *Authenticator) Authenticate(token string) (*Grant, error) {
	keys := a.keys.Load()
	if token == "" || keys == nil {
		if a.anonymous.Scope == ScopeNone {
			return nil, errMissingToken
		}
		return a.anonymous, nil
	}
	if len(token) > maxTokenLength {
		return nil, fmt.Errorf("%w: the token exceeds %d bytes", ErrUnauthenticated, maxTokenLength)
	}
	digest := sha256.Sum256([]byte(token))
	if grant, found := keys.verified.GetIfPresent(digest); found && a.getTime().Before(grant.ExpiresAt) {
		return grant, nil
	}
	grant, err := a.verifyToken(token, keys)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnauthenticated, err)
	}
	keys.verified.Set(digest, grant)
	return grant, nil
}

func (a *Authenticator) verifyToken(token string, keys *keySet) (*Grant, error) {
	var claims parsedClaims
	parsed, err := a.parser.ParseWithClaims(token, &claims, func(*jwt.Token) (any, error) { return keys.VerificationKeySet, nil })
	if invalidValue, found := errors.AsType[invalidValueError](err); found {
		return nil, invalidValue
	}
	switch {
	case errors.Is(err, jwt.ErrTokenExpired):
		return nil, fmt.Errorf("the token expired at %s", claims.ExpiresAt.UTC().Format(time.RFC3339))
	case errors.Is(err, jwt.ErrTokenInvalidClaims):
		return nil, err
	case errors.Is(err, jwt.ErrTokenSignatureInvalid), len(keys.Keys) == 0:
		return nil, errors.New("the token is not signed by an active Ed25519 key")
	case err != nil:
		return nil, errMalformedToken
	}
	return claims.buildGrant(parsed).Normalize()
}

// InspectToken returns what token claims, without verifying its signature.
func InspectToken(token string) (*Grant, error) {
	var claims tokenClaims
	parsed, _, err := jwt.NewParser(jwt.WithStrictDecoding()).ParseUnverified(token, &claims)
	if err != nil || claims.ExpiresAt == nil {
		return nil, errMalformedToken
	}
	return claims.buildGrant(parsed), nil
}
