package lfs

import (
	"cmp"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/transport/auth"
)

// SchemeHeader states the scheme of the URL that the client used.
const SchemeHeader = "X-Forwarded-Proto"

// transferLifetime is the validity of a transfer credential. git-lfs then repeats the batch request, at the cost of one retry.
const transferLifetime = 24 * time.Hour

// expiryMargin is added to the remaining time of a token, because git-lfs discards an action 5 s before its expiry.
const expiryMargin = 4 * time.Second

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
	if request.Grant.IsLFSOnly { // The SSH server issued the token.
		// git-lfs gets a new token for an expired action, but never repeats a verification that was refused. 0 would mean no expiry.
		endpoint.ExpiresIn = max(int(request.RemainingTime.Seconds()), 1)
	}
	return endpoint
}

// describeTransfer returns the actions that perform operation on the object oid, and whether the client should look up no credential for them.
func (h *Handler) describeTransfer(request Request, operation, oid string) (actions map[string]Action, isAuthenticated bool, err error) {
	endpoint := h.describeEndpoint(request)
	hasSSHToken := endpoint.ExpiresIn != 0
	if endpoint.Header == nil || hasSSHToken || !strings.HasPrefix(request.UserAgent(), "git-lfs/") {
		return listActions(endpoint, operation, oid), endpoint.Header != nil, nil
	}
	// A trace of git-lfs prints the response. It also sends http.extraHeader in addition to the headers of an action, and nginx refuses two Authorization headers.
	_, location, _ := strings.Cut(endpoint.URL, "://")
	hasOtherHost := !strings.HasPrefix(location, request.Host+"/")
	if request.Grant.TokenID == "" { // The credential is for a proxy.
		if !hasOtherHost {
			endpoint.Header = nil
		}
		return listActions(endpoint, operation, oid), hasOtherHost, nil
	}
	storeTime := request.Grant.ExpiresAt.Add(-request.RemainingTime)
	transfer := auth.Transfer{Scope: getRequiredScope(operation), Repository: request.Repository.Name, OID: oid, ExpiresAt: storeTime.Add(transferLifetime)}
	credential, err := auth.SignTransfer(request.Request, transfer)
	endpoint.Header = map[string]string{auth.LFSTransferHeader: credential}
	endpoint.ExpiresIn = max(int((min(request.RemainingTime, transferLifetime-expiryMargin) + expiryMargin).Seconds()), 1)
	return listActions(endpoint, operation, oid), true, err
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
