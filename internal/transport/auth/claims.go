package auth

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/golang-jwt/jwt/v5"

	"github.com/veltrane/packlog/internal/service/writelimit"
)

const (
	tokenNonceLength = 14
	tokenIDSize      = 16
	maxClaimSeconds  = 1 << 53
	// lfsIssuerPrefix starts the issuer of a token with Grant.IsLFSOnly, and its SourceAddress follows.
	lfsIssuerPrefix = "packlog-ssh-lfs:"
	// originClaim is allowed only in such a token.
	originClaim = "origin_namespaces"
)

// supportedClaims lists packlog's own claims and the registered ones of RFC 7519.
var supportedClaims = []string{"scope", "repositories", "refs", "merge_refs", "checks", "limits", "aud", "sub", "exp", "nbf", "iat", "iss", "jti"}

// tokenClaims is the payload of a token.
type tokenClaims struct {
	jwt.RegisteredClaims
	Scope        Scope             `json:"scope"`
	Repositories []string          `json:"repositories"`
	Refs         []string          `json:"refs,omitempty"`
	MergeRefs    []string          `json:"merge_refs,omitempty"`
	Checks       []string          `json:"checks,omitempty"`
	Limits       writelimit.Limits `json:"limits,omitzero"`
	// OriginNamespaceHashes is the result of Grant.hashRevocableNamespaces. Release 0.5.0 appended it to the ID, after ":".
	OriginNamespaceHashes *string `json:"origin_namespaces,omitempty"`
}

func newClaims(grant *Grant) tokenClaims {
	claims := tokenClaims{
		RegisteredClaims: jwt.RegisteredClaims{
			// Without it, tokens with the same grant would be equal, and revoked together.
			ID:        rand.Text()[:tokenNonceLength],
			Subject:   grant.Subject,
			Audience:  jwt.ClaimStrings{tokenAudience},
			ExpiresAt: jwt.NewNumericDate(grant.ExpiresAt),
		},
		Scope:        grant.Scope,
		Repositories: grant.Repositories,
		Refs:         grant.Refs,
		MergeRefs:    grant.MergeRefs,
		Checks:       grant.Checks,
		Limits:       grant.Limits,
	}
	if !grant.IssuedAt.IsZero() {
		claims.IssuedAt = jwt.NewNumericDate(grant.IssuedAt)
	}
	if grant.IsLFSOnly {
		claims.Issuer = lfsIssuerPrefix + grant.SourceAddress
		claims.OriginNamespaceHashes = new(grant.hashRevocableNamespaces())
	}
	return claims
}

// buildGrant identifies token by its signed part, since its holder can spell the signature in several ways.
func (c *tokenClaims) buildGrant(token *jwt.Token) *Grant {
	digest := sha256.Sum256([]byte(token.Raw[:strings.LastIndex(token.Raw, ".")+1]))
	grant := &Grant{
		Subject:      c.Subject,
		Scope:        c.Scope,
		Repositories: c.Repositories,
		Refs:         c.Refs,
		MergeRefs:    c.MergeRefs,
		Checks:       c.Checks,
		Limits:       c.Limits,
		ExpiresAt:    c.ExpiresAt.Time,
		TokenID:      hex.EncodeToString(digest[:tokenIDSize]),
	}
	if c.IssuedAt != nil {
		grant.IssuedAt = c.IssuedAt.Time
	}
	if sourceAddress, found := strings.CutPrefix(c.Issuer, lfsIssuerPrefix); found {
		grant.IsLFSOnly, grant.SourceAddress = true, sourceAddress
		if c.OriginNamespaceHashes != nil {
			grant.originNamespaceHashes, grant.isDerived = *c.OriginNamespaceHashes, true
		} else {
			_, grant.originNamespaceHashes, grant.isDerived = strings.Cut(c.ID, ":")
		}
	}
	return grant
}

// parsedClaims is a tokenClaims that knows which names the token has.
type parsedClaims struct {
	tokenClaims
	valuesByName    map[string]json.RawMessage
	hasUniqueNames  bool
	hasInvalidValue bool
}

func (c *parsedClaims) UnmarshalJSON(payload []byte) error {
	c.hasUniqueNames = jsontext.Value(payload).IsValid(jsontext.AllowInvalidUTF8(true))
	c.hasInvalidValue = json.Unmarshal(payload, &c.tokenClaims) != nil
	return json.Unmarshal(payload, &c.valuesByName)
}

// Validate refuses the claims that an issuer may have meant as a restriction, and
// that would restrict nothing. The parser calls it after it has verified the signature.
func (c *parsedClaims) Validate() error {
	if !c.hasUniqueNames {
		return errors.New("a claim occurs more than once")
	}
	for _, name := range slices.Sorted(maps.Keys(c.valuesByName)) {
		if !slices.Contains(supportedClaims, name) && (name != originClaim || !strings.HasPrefix(c.Issuer, lfsIssuerPrefix)) {
			return fmt.Errorf("unsupported claim %.40q: expected only %s", name, strings.Join(supportedClaims, ", "))
		}
	}
	if c.hasInvalidValue {
		return c.describeInvalidValue()
	}
	var notBefore json.Number // The parser would wrap a huge value around to the past.
	if json.Unmarshal(c.valuesByName["nbf"], &notBefore) == nil {
		if seconds, _ := notBefore.Float64(); seconds > maxClaimSeconds {
			return jwt.ErrTokenNotValidYet
		}
	}
	if _, hasRefs := c.valuesByName["refs"]; hasRefs && len(c.Refs) == 0 {
		return errors.New(`claim "refs" is empty: expected at least one pattern, or no such claim to allow every ref`)
	}
	if _, hasMergeRefs := c.valuesByName["merge_refs"]; hasMergeRefs && len(c.MergeRefs) == 0 {
		return errors.New(`claim "merge_refs" is empty: expected at least one pattern, or no such claim`)
	}
	return validateLimitsClaim(c.valuesByName["limits"])
}

// invalidValueError reports a claim that cannot be decoded. The claims after it may then be undecoded too.
type invalidValueError struct{ error }

// describeInvalidValue names the first claim that cannot be decoded.
func (c *parsedClaims) describeInvalidValue() error {
	const number, list = "a number of seconds since 1970", "an array of strings"
	expectedByName := map[string]string{
		"scope": "one of read, write and admin", "repositories": list, "refs": list, "exp": number, "nbf": number, "iat": number,
		"merge_refs": list, "checks": list, "limits": "an object of integers, with the array deny_paths and the boolean deny_create",
	}
	for _, name := range slices.Sorted(maps.Keys(c.valuesByName)) {
		if json.Unmarshal(fmt.Appendf(nil, "{%q:%s}", name, c.valuesByName[name]), new(tokenClaims)) != nil {
			return invalidValueError{fmt.Errorf("claim %q is invalid: expected %s", name, cmp.Or(expectedByName[name], "a string"))}
		}
	}
	return invalidValueError{errMalformedToken}
}
