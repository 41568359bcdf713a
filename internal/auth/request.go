package auth

import (
	"net/http"
	"strings"

	"github.com/veltrane/packlog/internal/reponame"
)

// Challenge is the WWW-Authenticate header of a response with status 401.
const Challenge = `Basic realm="packlog"`

// AuthenticateRequest returns the grant of the token in request.
func (a *Authenticator) AuthenticateRequest(request *http.Request) (*Grant, error) {
	return a.Authenticate(extractToken(request))
}

// AuthorizeRequest returns the grant of the token in request if it gives at
// least scope on the repository name. The error is ErrUnauthenticated or ErrForbidden.
func (a *Authenticator) AuthorizeRequest(request *http.Request, name reponame.Name, scope Scope) (*Grant, error) {
	grant, err := a.AuthenticateRequest(request)
	if err != nil {
		return nil, err
	}
	if err := grant.Authorize(name, scope); err != nil {
		return nil, err
	}
	return grant, nil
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
