package lfs

import (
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
