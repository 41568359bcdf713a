package httpclient

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"time"
)

var (
	// ErrHostNotAllowed means that no entry of AllowedHosts matches a URL. No connection was opened.
	ErrHostNotAllowed = errors.New("--allowed-remote-host does not include the host")
	// ErrInvalidURL means that a URL is not an absolute HTTP URL.
	ErrInvalidURL = errors.New("the URL must have the form http[s]://HOST[:PORT][/PATH]")
)

// hostNamePattern accepts only ASCII, because Unicode case folding and IDNA can map one name to different hosts.
var hostNamePattern = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_.-]*$`)

// Host is a host name or an IP address, with an optional port.
type Host struct {
	name string
	// port is 0 for any port.
	port uint16
}

// UnmarshalText parses HOST or HOST:PORT. An IPv6 address needs brackets if it has a port.
func (h *Host) UnmarshalText(text []byte) error {
	address := strings.TrimSpace(string(text))
	name, port, err := net.SplitHostPort(address)
	hasPort := err == nil
	if !hasPort {
		name = strings.TrimSuffix(strings.TrimPrefix(address, "["), "]")
	}
	host, isValid := newHost(name, port)
	if !isValid || hasPort && port == "" {
		return fmt.Errorf("host %q must have the form HOST or HOST:PORT, in ASCII, without a scheme, path or wildcard", text)
	}
	*h = host
	return nil
}

func newHost(name, port string) (host Host, isValid bool) {
	if address, err := netip.ParseAddr(name); err == nil && address.Zone() == "" {
		host.name = address.String()
	} else if hostNamePattern.MatchString(name) {
		host.name = strings.ToLower(name)
	}
	if port != "" {
		number, err := strconv.ParseUint(port, 10, 16)
		if err != nil || number == 0 {
			return Host{}, false
		}
		host.port = uint16(number)
	}
	return host, host.name != ""
}

// GetHost returns the host and the port to which a request for target connects. Its error is ErrInvalidURL.
func GetHost(target *url.URL) (Host, error) {
	port, isHTTP := map[string]string{"http": "80", "https": "443"}[target.Scheme]
	if target.Port() != "" {
		port = target.Port()
	}
	host, isValid := newHost(target.Hostname(), port)
	if !isHTTP || !isValid {
		return Host{}, ErrInvalidURL
	}
	return host, nil
}

// String returns the form that UnmarshalText parses.
func (h Host) String() string {
	if h.port == 0 {
		return h.name
	}
	return net.JoinHostPort(h.name, strconv.Itoa(int(h.port)))
}

// AllowedHosts lists the hosts that the server may contact at a client's request. The zero value allows none.
// Names are compared as text, without DNS: "localhost" does not allow "127.0.0.1".
type AllowedHosts []Host

// ParseURL returns address if its host is allowed. Its error wraps ErrInvalidURL or
// ErrHostNotAllowed, and quotes only the host, because the rest of a URL may hold a credential.
func (a AllowedHosts) ParseURL(address string) (*url.URL, error) {
	target, err := url.Parse(address)
	if err != nil {
		return nil, ErrInvalidURL
	}
	if err := a.checkURL(target); err != nil {
		return nil, err
	}
	return target, nil
}

func (a AllowedHosts) checkURL(target *url.URL) error {
	host, err := GetHost(target)
	if err != nil {
		return err
	}
	for _, allowed := range a {
		if allowed.name == host.name && (allowed.port == 0 || allowed.port == host.port) {
			return nil
		}
	}
	return fmt.Errorf("%w %s", ErrHostNotAllowed, host)
}

// NewClient is New for URLs that clients supply. Its transport checks every
// request, so the check also covers redirects if the caller replaces CheckRedirect.
func (a AllowedHosts) NewClient(timeout time.Duration, maxConnectionCount int) *http.Client {
	client := New(timeout, maxConnectionCount)
	client.Transport = &restrictedTransport{allowed: a, inner: client.Transport.(*http.Transport)}
	return client
}

type restrictedTransport struct {
	allowed AllowedHosts
	inner   *http.Transport
}

func (t *restrictedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if err := t.allowed.checkURL(request.URL); err != nil {
		if request.Body != nil {
			_ = request.Body.Close()
		}
		return nil, err
	}
	return t.inner.RoundTrip(request)
}

// CloseIdleConnections is called by the method of http.Client with that name.
func (t *restrictedTransport) CloseIdleConnections() { t.inner.CloseIdleConnections() }
