package auth

import (
	"net/http"
	"strings"
)

// Challenge is the WWW-Authenticate header of a response with status 401.
const Challenge = `Basic realm="packlog"`

// AuthenticateRequest returns the grant of the token in request.
func (a *Authenticator) AuthenticateRequest(request *http.Request) (*Grant, error) {
	return a.Authenticate(extractToken(request))
}

// extractToken returns the Bearer token or the Basic password of request. It
// returns the user name if only that has the form of a token, as in
// https://TOKEN@host/ and https://TOKEN:x-oauth-basic@host/.
func extractToken(request *http.Request) string {
	if user, password, isBasic := request.BasicAuth(); isBasic {
		if hasTokenForm(user) && !hasTokenForm(password) {
			password = user
		}
		return strings.TrimSpace(password)
	}
	scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return strings.TrimSpace(token)
}

// hasTokenForm reports whether text has the three parts of a JWT.
func hasTokenForm(text string) bool {
	return strings.Count(text, ".") == 2
}
