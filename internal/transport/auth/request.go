package auth

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"regexp"
	"strings"
)

// Challenge is the WWW-Authenticate header of a response with status 401.
const Challenge = `Basic realm="packlog"`

// AuthenticateRequest returns the grant of the token in request. It refuses one that is only for Git LFS.
func (a *Authenticator) AuthenticateRequest(request *http.Request) (*Grant, error) {
	grant, err := a.Authenticate(extractToken(request))
	if err == nil && grant.IsLFSOnly {
		return nil, fmt.Errorf("%w: the token is limited to Git LFS", ErrForbidden)
	}
	return a.limitGrant(grant, err)
}

// AuthenticateLFSRequest is AuthenticateRequest for a Git LFS endpoint.
func (a *Authenticator) AuthenticateLFSRequest(request *http.Request) (*Grant, error) {
	grant, err := a.authenticateTokenOrTransfer(request)
	if err == nil && grant.SourceAddress != "" {
		err = a.checkSourceAddress(request, grant.SourceAddress)
	}
	if err != nil {
		return nil, err
	}
	return a.limitGrant(grant, nil)
}

func (a *Authenticator) authenticateTokenOrTransfer(request *http.Request) (*Grant, error) {
	credential := request.Header.Get(LFSTransferHeader)
	if credential == "" {
		return a.Authenticate(extractToken(request))
	}
	grant, err := a.verifyTransfer(credential)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnauthenticated, err)
	}
	return grant, nil
}

// extractToken returns the Bearer token or the Basic password of request. It
// returns the user name if only that has the form of a token, as in
// https://TOKEN@host/ and https://TOKEN:x-oauth-basic@host/. A JWT counts under
// any other scheme too, since its holder would otherwise be anonymous.
func extractToken(request *http.Request) string {
	if user, password, isBasic := request.BasicAuth(); isBasic {
		if hasTokenForm(user) && !hasTokenForm(password) {
			password = user
		}
		return strings.TrimSpace(password)
	}
	header := request.Header.Get("Authorization")
	scheme, value, _ := strings.Cut(header, " ")
	value = strings.TrimSpace(value)
	if strings.EqualFold(scheme, "Bearer") {
		return value
	}
	decoded, _ := base64.StdEncoding.DecodeString(value)
	return jwtSyntax.FindString(header + " " + string(decoded))
}

// jwtSyntax matches three parts, of which the first encodes a JSON object.
var jwtSyntax = regexp.MustCompile(`\bey[\w-]+\.[\w-]+\.[\w-]+`)

// hasTokenForm reports whether text has the three parts of a JWT.
func hasTokenForm(text string) bool {
	return strings.Count(text, ".") == 2
}
