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

// extractToken returns the Bearer token or the Basic password of request. With
// an empty password it returns the user name, as in https://TOKEN@host/.
func extractToken(request *http.Request) string {
	if user, password, isBasic := request.BasicAuth(); isBasic {
		if password == "" && strings.Count(user, ".") == 2 {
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
