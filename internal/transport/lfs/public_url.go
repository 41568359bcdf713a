package lfs

import (
	"cmp"
	"net/http"
	"net/url"
	"strings"
)

// GetPublicPath returns the path of Options.PublicURL without a trailing slash: the prefix that a proxy removes from each request.
func (h *Handler) GetPublicPath() string {
	publicURL, err := url.Parse(h.options.PublicURL)
	if err != nil {
		return ""
	}
	return strings.TrimRight(publicURL.Path, "/")
}

// IsBehindProxy reports whether Options.PublicURL has another scheme or port than the listener of request. No header affects the result.
func (h *Handler) IsBehindProxy(request *http.Request) bool {
	publicURL, err := url.Parse(h.options.PublicURL)
	if err != nil || publicURL.Host == "" {
		return false
	}
	scheme, defaultPort, listener := "http", "80", url.URL{Host: getListenerAddress(request)}
	if request.TLS != nil {
		scheme, defaultPort = "https", "443"
	}
	return publicURL.Scheme != scheme || cmp.Or(publicURL.Port(), defaultPort) != listener.Port()
}
