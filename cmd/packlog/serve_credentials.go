package main

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"slices"

	"github.com/veltrane/packlog/internal/transport/auth"
	"github.com/veltrane/packlog/internal/transport/httpserver"
	"github.com/veltrane/packlog/internal/transport/sshserver"
	"github.com/veltrane/packlog/internal/transport/webhook"
)

// credentials is what serve reads from files before it uses the network.
type credentials struct {
	authenticator *auth.Authenticator
	tls           *tls.Config
	// keyRefresher is nil without --jwks-url.
	keyRefresher *keyRefresher
	// revocations is read later, from the store.
	revocations *auth.Revocations
	// webhook is nil if webhooks are off.
	webhook *webhook.Endpoint
	// ssh is nil if SSH is off.
	ssh *sshserver.Options
}

// loadRevocations also makes every credential expire by the store's clock.
func (c *credentials) loadRevocations(ctx context.Context, running *instance) error {
	c.revocations = running.Revocations
	if err := c.revocations.LoadList(ctx); err != nil {
		return err
	}
	c.authenticator.SetClock(c.revocations.ReadTime)
	if c.ssh == nil {
		return nil
	}
	c.ssh.Revocations = c.revocations
	c.ssh.Authenticator.SetClock(c.revocations.ReadTime)
	if c.ssh.LFS != nil {
		c.ssh.LFS.Clock = running.Clock
	}
	return nil
}

func (c *serveCommand) loadCredentials() (loaded credentials, err error) {
	keys, err := c.loadVerificationKeys()
	if err = errors.Join(err, c.checkPublicURL()); err != nil {
		return loaded, err
	}
	if loaded.webhook, err = c.loadWebhookEndpoint(); err != nil {
		return loaded, err
	}
	loaded.authenticator = auth.NewAuthenticator(keys, c.AnonymousAccess)
	loaded.authenticator.SetTrustedProxies(c.TrustedProxy)
	if c.JWKSURL != "" {
		loaded.keyRefresher = &keyRefresher{authenticator: loaded.authenticator, fileKeys: keys, interval: c.JWKSRefreshInterval}
		if loaded.keyRefresher.endpoint, err = auth.NewJWKSEndpoint(c.JWKSURL); err != nil {
			return loaded, err
		}
	}
	if c.TLSCertificate != "" {
		if loaded.tls, err = httpserver.LoadTLSConfig(c.TLSCertificate, c.TLSKey); err != nil {
			return loaded, err
		}
	}
	if loaded.ssh, err = c.loadSSHOptions(c.PublicURL); err != nil || loaded.ssh == nil || loaded.ssh.LFS == nil {
		return loaded, err
	}
	if !slices.ContainsFunc(keys, func(key ed25519.PublicKey) bool { return key.Equal(loaded.ssh.LFS.SigningKey.Public()) }) {
		return loaded, errors.New("the public key of --ssh-lfs-signing-key must be in a --verification-key file")
	}
	return loaded, nil
}
