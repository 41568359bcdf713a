package lfs

import (
	"cmp"
	"net"
	"net/http"
	"net/url"
	"strings"

	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/transport/auth"
)

// SchemeHeader states the scheme of the URL that the client used.
const SchemeHeader = "X-Forwarded-Proto"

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
	credential := request.Header.Get("Authorization")
	if credential == "" || !isTrusted {
		return endpoint
	}
	endpoint.Header = map[string]string{"Authorization": credential}
	if auth.MayBeIssuedOverSSH(request.Request, request.Grant, request.RemainingTime) {
		// git-lfs gets a new token for an expired action, but never repeats a verification that was refused. 0 would mean no expiry.
		endpoint.ExpiresIn = max(int(request.RemainingTime.Seconds()), 1)
	} else if strings.HasPrefix(request.UserAgent(), "git-lfs/") {
		// A trace of git-lfs redacts a Basic credential only in Authorization, which it adds itself below the URL of the batch request.
		if strings.HasPrefix(credential, "Basic ") && strings.HasPrefix(scheme+"://"+request.Host+request.URL.EscapedPath(), endpoint.URL) {
			credential = auth.OmittedLFSCredential
		}
		// git-lfs sends http.extraHeader in addition to the headers of an action, and nginx refuses two Authorization headers.
		endpoint.Header = map[string]string{auth.LFSTransferHeader: credential}
	}
	return endpoint
}

// isAuthenticated reports whether git-lfs should look up no credential for endpoint. An instance of release 0.2.0
// ignores auth.LFSTransferHeader and needs that lookup. But it may find nothing for another host than that of request,
// or for the new name of a repository whose Bearer token is in the http.extraHeader of the former URL.
func isAuthenticated(endpoint Action, request *http.Request, isRenamed bool) bool {
	credential, hasTransferHeader := endpoint.Header[auth.LFSTransferHeader]
	if !hasTransferHeader {
		return endpoint.Header != nil
	}
	_, location, _ := strings.Cut(endpoint.URL, "://")
	return !strings.HasPrefix(location, request.Host+"/") || isRenamed && strings.HasPrefix(credential, "Bearer ")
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
