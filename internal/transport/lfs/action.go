package lfs

import (
	"cmp"
	"net"
	"net/http"
	"net/url"
	"strings"

	"github.com/veltrane/packlog/internal/repository/reponame"
)

// SchemeHeader states the scheme of the URL that the client used.
const SchemeHeader = "X-Forwarded-Proto"

// RepeatHeader asks for the Authorization header of a batch request in each action.
const RepeatHeader = "Packlog-Repeat-Authorization"

// RedirectQuery is the query of a batch request that was redirected from a repository's former name.
const RedirectQuery = "renamed=true"

// Action tells a client where to send a request, and with which headers.
type Action struct {
	URL       string            `json:"href"`
	Header    map[string]string `json:"header,omitempty"`
	ExpiresIn int               `json:"expires_in,omitempty"`
}

func (a Action) appendPath(path string) Action {
	a.URL += path
	return a
}

// GetEndpointURL returns the root of the API of the repository name on the server at baseURL.
func GetEndpointURL(baseURL string, name reponame.Name) string {
	return strings.TrimRight(baseURL, "/") + "/" + string(name) + ".git/" + PathPrefix
}

// listActions returns the requests, below endpoint, that perform operation on the object oid.
func listActions(endpoint Action, operation, oid string) map[string]Action {
	if operation == OperationDownload {
		return map[string]Action{operation: endpoint.appendPath("/objects/" + oid)}
	}
	return map[string]Action{
		operation:    endpoint.appendPath("/objects/" + oid + "?" + verifyAction + "=true"),
		verifyAction: endpoint.appendPath("/objects/" + verifyAction),
	}
}

// describeEndpoint returns the root of the API, with the batch request's
// credential, which works on every instance. It omits the credential from an
// http:// URL that the client may not have used itself. git-lfs then sends
// only a credential that it holds for that scheme and host.
func (h *Handler) describeEndpoint(request Request) Action {
	scheme, isKnown := inferClientScheme(request.Request)
	endpoint := Action{URL: GetEndpointURL(cmp.Or(h.options.PublicURL, scheme+"://"+request.Host), request.Repository.Name)}
	isTrusted := h.options.PublicURL != "" || scheme == "https" || isKnown
	if credential := request.Header.Get("Authorization"); credential != "" && isTrusted && !addsOwnCredential(request.Request, scheme, endpoint) {
		endpoint.Header = map[string]string{"Authorization": credential}
	}
	return endpoint
}

// addsOwnCredential reports whether the client sends the credential of its batch request to endpoint by itself. git-lfs takes a
// Bearer token from http.extraHeader, and sends that in addition to the header of an action, which nginx refuses.
func addsOwnCredential(request *http.Request, scheme string, endpoint Action) bool {
	authorizationScheme, _, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	// That setting may cover only the URL of the remote.
	isRemoteURL := scheme+"://"+request.Host+request.URL.Path == endpoint.URL+"/objects/batch" && request.URL.RawQuery != RedirectQuery
	return isRemoteURL && strings.EqualFold(authorizationScheme, "Bearer") &&
		strings.HasPrefix(request.UserAgent(), "git-lfs/") && request.Header.Get(RepeatHeader) == ""
}

// inferClientScheme guesses https if an unknown proxy has changed the port,
// because a TLS listener in front of the server may add no header.
func inferClientScheme(request *http.Request) (scheme string, isKnown bool) {
	// In a chain of proxies, the client's scheme comes first.
	forwarded, _, _ := strings.Cut(request.Header.Get(SchemeHeader), ",")
	forwarded = strings.ToLower(strings.TrimSpace(forwarded))
	host, listener := url.URL{Host: request.Host}, url.URL{Host: getListenerAddress(request)}
	isLoopback := strings.EqualFold(host.Hostname(), "localhost") || net.ParseIP(host.Hostname()).IsLoopback()
	switch {
	case request.TLS != nil || forwarded == "https":
		return "https", true
	case forwarded == "http" || host.Host == listener.Host:
		return "http", true
	case isLoopback || cmp.Or(host.Port(), "80") == listener.Port():
		return "http", false
	default:
		return "https", false
	}
}

// getListenerAddress returns the server's HOST:PORT on the connection of request, or "".
func getListenerAddress(request *http.Request) string {
	if address, found := request.Context().Value(http.LocalAddrContextKey).(net.Addr); found {
		return address.String()
	}
	return ""
}
