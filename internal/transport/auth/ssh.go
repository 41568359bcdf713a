package auth

import (
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"time"

	"golang.org/x/crypto/ssh"

	"github.com/veltrane/packlog/internal/repository/reponame"
)

// extensionSuffix ends the name of each certificate extension that is an attribute of a Grant.
const extensionSuffix = "@packlog"

const sourceAddressOption = "source-address"

// SSHAuthenticator maps SSH keys and certificates to grants. It reads its files
// again when they change, so that removing a key needs no restart.
type SSHAuthenticator struct {
	readOnlySwitch
	authorities    *keyFile
	authorizedKeys *keyFile
	getTime        func() time.Time
}

// NewSSHAuthenticator accepts the user certificates of the authorities in the
// file at authoritiesPath, and the keys in the file at authorizedKeysPath. Both
// have the authorized_keys format. An empty path names no file.
func NewSSHAuthenticator(authoritiesPath, authorizedKeysPath string) (*SSHAuthenticator, error) {
	authenticator := &SSHAuthenticator{
		authorities:    &keyFile{path: authoritiesPath, parseEntry: parseAuthorityEntry},
		authorizedKeys: &keyFile{path: authorizedKeysPath, parseEntry: parseUserEntry},
		getTime:        time.Now,
	}
	_, authoritiesErr := authenticator.authorities.load()
	_, keysErr := authenticator.authorizedKeys.load()
	return authenticator, errors.Join(authoritiesErr, keysErr)
}

// SetClock replaces the system clock in the check of validity periods. It must precede every other call.
func (a *SSHAuthenticator) SetClock(getTime func() time.Time) { a.getTime = getTime }

// Authenticate returns the grant of key. It does not prove that the client
// holds the private key, nor enforce a certificate's source-address option:
// the SSH handshake does both. A refusal is ErrUnauthenticated.
func (a *SSHAuthenticator) Authenticate(key ssh.PublicKey) (*Grant, error) {
	certificate, isCertificate := key.(*ssh.Certificate)
	if !isCertificate {
		return a.limitGrant(a.authorizedKeys.findKey(key))
	}
	if _, err := a.authorities.findKey(certificate.SignatureKey); err != nil {
		return nil, fmt.Errorf("certificate authority: %w", err)
	}
	grant, err := a.verifyCertificate(certificate)
	if err != nil {
		return nil, fmt.Errorf("%w: certificate %.80q: %w", ErrUnauthenticated, certificate.KeyId, err)
	}
	return a.limitGrant(grant, nil)
}

// ConfirmKey returns an error unless the files still give key, which had grant, scope on the repository name and
// the same refs. It ignores a certificate's expiry, which a request that has begun may outlast.
func (a *SSHAuthenticator) ConfirmKey(key ssh.PublicKey, grant *Grant, name reponame.Name, scope Scope) error {
	if certificate, isCertificate := key.(*ssh.Certificate); isCertificate {
		_, err := a.authorities.findKey(certificate.SignatureKey)
		return err
	}
	current, err := a.authorizedKeys.findKey(key)
	if err != nil {
		return err
	}
	if scope > ScopeRead && current.IsRefLimited() && !slices.Equal(current.Refs, grant.Refs) {
		return fmt.Errorf("%w: the key's ref patterns changed during the command", ErrForbidden)
	}
	if scope > ScopeRead && !current.Limits.IsZero() && !reflect.DeepEqual(current.Limits, grant.Limits) {
		return fmt.Errorf("%w: the key's limits changed during the command", ErrForbidden)
	}
	return current.Authorize(name, scope)
}

// verifyCertificate requires explicit extensions, so that an authority which
// also issues login certificates gives their holders no access.
func (a *SSHAuthenticator) verifyCertificate(certificate *ssh.Certificate) (*Grant, error) {
	if certificate.CertType != ssh.UserCert {
		return nil, errors.New("not a user certificate")
	}
	if len(certificate.ValidPrincipals) == 0 {
		return nil, errors.New("missing principal: expected at least one, such as from ssh-keygen -n git")
	}
	// The SSH user name has no meaning, so any of the certificate's principals will do.
	principal := certificate.ValidPrincipals[0]
	checker := ssh.CertChecker{SupportedCriticalOptions: []string{sourceAddressOption}, Clock: a.getTime}
	if err := checker.CheckCert(principal, certificate); err != nil {
		return nil, err
	}
	grant := Grant{Subject: certificate.KeyId, SourceAddress: certificate.CriticalOptions[sourceAddressOption], IssuedAt: time.Unix(int64(certificate.ValidAfter), 0)}
	if certificate.ValidBefore <= math.MaxUint32 {
		grant.ExpiresAt = time.Unix(int64(certificate.ValidBefore), 0)
	}
	for extension, value := range certificate.Extensions {
		if name, found := strings.CutSuffix(extension, extensionSuffix); found {
			if err := grant.setAttribute(name, value); err != nil {
				return nil, err
			}
		}
	}
	if grant.Scope == ScopeNone || len(grant.Repositories) == 0 {
		return nil, errors.New("missing extension scope@packlog or repositories@packlog")
	}
	return grant.Normalize()
}

// setAttribute applies one certificate extension or authorized_keys option. An
// unknown name is an error, because it may be a misspelled restriction.
func (g *Grant) setAttribute(name, value string) error {
	switch name {
	case "subject":
		g.Subject = value
	case "scope":
		return g.Scope.UnmarshalText([]byte(value))
	case "repositories":
		g.Repositories = SplitPatternList(value)
	case "refs":
		g.Refs = SplitPatternList(value)
	default:
		return g.setLimitAttribute(name, value)
	}
	return nil
}
