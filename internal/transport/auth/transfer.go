package auth

import (
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/veltrane/packlog/internal/repository/reponame"
)

// transferCredentialSyntax captures the signed message; in it the scope, repository, object ID, expiry and the token up to its signature; and the signature.
var transferCredentialSyntax = regexp.MustCompile(`^(Transfer (read|write) (\S+) (\S+) (\d+) (\S+)) (\S+)$`)

var errInvalidTransferCredential = errors.New("the transfer credential is not derived from a token of an active Ed25519 key")

// Transfer is the access to one Git LFS object that a token delegates.
type Transfer struct {
	// Scope is ScopeRead for a download and ScopeWrite for an upload.
	Scope      Scope
	Repository reponame.Name
	OID        string
	ExpiresAt  time.Time
}

// LFSTransferHeader holds a result of SignTransfer. It takes precedence over the Authorization header.
const LFSTransferHeader = "Packlog-Transfer-Authorization"

// SignTransfer returns the LFSTransferHeader for transfer. The token of request must have been verified, and cannot be recovered from the result.
func SignTransfer(request *http.Request, transfer Transfer) (string, error) {
	token := extractToken(request)
	separatorIndex := strings.LastIndex(token, ".")
	tokenSignature, err := base64.RawURLEncoding.DecodeString(token[separatorIndex+1:])
	if err != nil || separatorIndex < 0 || len(tokenSignature) != ed25519.SignatureSize {
		return "", errMalformedToken
	}
	message := fmt.Sprintf("Transfer %s %s %s %d %s", transfer.Scope, transfer.Repository, transfer.OID, transfer.ExpiresAt.Unix(), token[:separatorIndex])
	signature, err := signDelegated(tokenSignature, []byte(message))
	return message + " " + base64.RawURLEncoding.EncodeToString(signature), err
}

// verifyTransfer returns the grant of the token that signed credential, narrowed to its Transfer. A revocation of the token applies to it.
func (a *Authenticator) verifyTransfer(credential string) (*Grant, error) {
	if len(credential) > 2*maxTokenLength {
		return nil, errInvalidTransferCredential
	}
	fields := transferCredentialSyntax.FindStringSubmatch(credential)
	if fields == nil {
		return nil, errInvalidTransferCredential
	}
	message, scopeName, name, oid, expiry, signedToken := fields[1], fields[2], fields[3], fields[4], fields[5], fields[6]
	signature, err := base64.RawURLEncoding.Strict().DecodeString(fields[7])
	if keys := a.keys.Load(); err != nil || keys == nil || !slices.ContainsFunc(keys.Keys, func(key jwt.VerificationKey) bool {
		return verifyDelegated(key.(ed25519.PublicKey), []byte(signedToken), []byte(message), signature)
	}) {
		return nil, errInvalidTransferCredential
	}
	var claims parsedClaims
	var scope Scope
	token, _, tokenErr := a.parser.ParseUnverified(signedToken+".", &claims)
	expirySeconds, expiryErr := strconv.ParseInt(expiry, 10, 64)
	if errors.Join(tokenErr, expiryErr, scope.UnmarshalText([]byte(scopeName))) != nil {
		return nil, errMalformedToken
	}
	if a.getTime().Unix() >= expirySeconds {
		return nil, errors.New("the transfer credential has expired; repeat the batch request")
	}
	if err := a.validator.Validate(&claims); err != nil {
		return nil, err
	}
	grant, err := claims.buildGrant(token).Normalize()
	if err != nil {
		return nil, err
	}
	if parsed, err := reponame.Parse(name); err != nil || string(parsed) != name || !grant.Allows(parsed, scope) {
		return nil, errors.New("the transfer credential allows more than its token")
	}
	derived := grant.deriveGrant(reponame.Name(name), scope)
	derived.tokenRepositories, derived.TransferOID = grant.Repositories, oid
	return derived, nil
}

// WithTokenRepositories returns g, or for a transfer credential a copy that covers its object in every repository of its token.
func (g *Grant) WithTokenRepositories() *Grant {
	if g.TransferOID == "" {
		return g
	}
	extended := *g
	extended.Repositories = g.tokenRepositories
	return &extended
}
