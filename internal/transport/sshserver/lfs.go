package sshserver

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/transport/auth"
	"github.com/veltrane/packlog/internal/transport/httperror"
	"github.com/veltrane/packlog/internal/transport/lfs"
)

// lfsTokenTTL bounds how long a removed key keeps its access. git-lfs asks for a new token when one expires.
const lfsTokenTTL = time.Hour

// LFSOptions lets SSH clients use Git LFS, whose transfers need HTTP and a token.
type LFSOptions struct {
	// PublicURL is the base URL of the HTTP server.
	PublicURL string
	// SigningKey signs tokens, which the HTTP server must accept.
	SigningKey ed25519.PrivateKey
	// Clock dates the tokens.
	Clock *objstore.Clock
}

// authenticateLFS prints a token that gives scope on the Git LFS objects of the repository name, and nothing that grant does not give.
func (s *session) authenticateLFS(output io.Writer, grant *auth.Grant, name reponame.Name, scope auth.Scope) error {
	options := s.options.LFS
	if options == nil {
		return s.reportError(httperror.Errorf(http.StatusNotImplemented, "Git LFS over SSH is not enabled on this server; set lfs.url to the repository's HTTP URL followed by /info/lfs"))
	}
	narrowed := grant.DeriveLFSGrant(name, scope, options.Clock.ReadTime().Add(lfsTokenTTL))
	token, err := auth.SignToken(options.SigningKey, narrowed)
	if errors.Is(err, auth.ErrTokenTooLong) {
		err = httperror.Errorf(http.StatusForbidden, "the key has too many namespaces or patterns for Git LFS: %v", err)
	}
	if err != nil {
		return s.reportError(err)
	}
	scheme, _, _ := strings.Cut(options.PublicURL, ":")
	return json.NewEncoder(output).Encode(lfs.Action{
		URL:       lfs.GetEndpointURL(options.PublicURL, name),
		Header:    map[string]string{"Authorization": "Bearer " + token, lfs.SchemeHeader: scheme},
		ExpiresIn: int(narrowed.ExpiresAt.Sub(options.Clock.ReadTime()).Seconds()),
	})
}
