package auth

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/golang-jwt/jwt/v5"
)

// supportedClaims lists packlog's own claims and the registered ones of RFC 7519.
var supportedClaims = []string{"scope", "repositories", "refs", "aud", "sub", "exp", "nbf", "iat", "iss", "jti"}

// tokenClaims is the payload of a token.
type tokenClaims struct {
	jwt.RegisteredClaims
	Scope        Scope    `json:"scope"`
	Repositories []string `json:"repositories"`
	Refs         []string `json:"refs,omitempty"`
}

// parsedClaims is a tokenClaims that knows which names the token has.
type parsedClaims struct {
	tokenClaims
	valuesByName map[string]json.RawMessage
}

func (c *parsedClaims) UnmarshalJSON(payload []byte) error {
	return errors.Join(json.Unmarshal(payload, &c.tokenClaims), json.Unmarshal(payload, &c.valuesByName))
}

// Validate refuses the claims that an issuer may have meant as a restriction, and
// that would restrict nothing. The parser calls it after it has verified the signature.
func (c *parsedClaims) Validate() error {
	for _, name := range slices.Sorted(maps.Keys(c.valuesByName)) {
		if !slices.Contains(supportedClaims, name) {
			return fmt.Errorf("unsupported claim %.40q: expected only %s", name, strings.Join(supportedClaims, ", "))
		}
	}
	if _, hasRefs := c.valuesByName["refs"]; hasRefs && len(c.Refs) == 0 {
		return errors.New(`claim "refs" is empty: expected at least one pattern, or no such claim to allow every ref`)
	}
	return nil
}
