package target

import (
	"cmp"
	"errors"
	"os"
	"time"

	"github.com/veltrane/packlog/internal/transport/auth"
)

const (
	signingKeyVariable = "PACKLOG_SIGNING_KEY"
	tokenLifetime      = 24 * time.Hour
)

// CreateToken implements Target.
func (c *Cluster) CreateToken(repository, refPattern string) (string, error) {
	path := cmp.Or(c.describe().Env[signingKeyVariable], os.Getenv(signingKeyVariable))
	if path == "" {
		return "", errors.New("tokens for a running cluster need --ready-file, or the path of its signing key in " + signingKeyVariable)
	}
	key, err := auth.LoadSigningKey(path)
	if err != nil {
		return "", err
	}
	return auth.SignToken(key, &auth.Grant{
		Subject: "bench", Scope: auth.ScopeWrite, Repositories: []string{repository}, Refs: []string{refPattern},
		IssuedAt: time.Now(), ExpiresAt: time.Now().Add(tokenLifetime),
	})
}

// CreateToken implements Target: the peer has no authentication.
func (*Peer) CreateToken(string, string) (string, error) { return "", nil }
