package auth

import (
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
)

// Challenge is the WWW-Authenticate header of a response with status 401.
const Challenge = `Basic realm="packlog"`

// AuthenticateRequest returns the grant of the token in request. It refuses one that is only for Git LFS.
func (a *Authenticator) AuthenticateRequest(request *http.Request) (*Grant, error) {
	grant, err := a.Authenticate(extractToken(request))
	if err == nil && grant.IsLFSOnly {
		return nil, fmt.Errorf("%w: the token is limited to Git LFS", ErrForbidden)
	}
	return grant, err
}

// AuthenticateLFSRequest is AuthenticateRequest for a Git LFS endpoint.
func (a *Authenticator) AuthenticateLFSRequest(request *http.Request) (*Grant, error) {
	grant, err := a.authenticateTokenOrTransfer(request)
	if err == nil && grant.SourceAddress != "" && !matchSourceAddress(grant.SourceAddress, request.RemoteAddr) {
		return nil, fmt.Errorf("%w: the credential is limited to the source addresses %s, and the connection is from %s", ErrForbidden, grant.SourceAddress, request.RemoteAddr)
	}
	return grant, err
}

// AuthenticateProxiedLFSRequest is AuthenticateLFSRequest for a request whose peer is a proxy. Any address in
// X-Forwarded-For may be the client's, since the number of proxies is unknown. Without that header, no address is checked.
func (a *Authenticator) AuthenticateProxiedLFSRequest(request *http.Request) (*Grant, error) {
	grant, err := a.authenticateTokenOrTransfer(request)
	forwarded := strings.Join(request.Header.Values("X-Forwarded-For"), ",")
	if err != nil || grant.SourceAddress == "" || forwarded == "" {
		return grant, err
	}
	for address := range strings.SplitSeq(forwarded, ",") {
		address = strings.TrimSpace(address)
		if matchSourceAddress(grant.SourceAddress, address) || matchSourceAddress(grant.SourceAddress, net.JoinHostPort(address, "0")) {
			return grant, nil
		}
	}
	return nil, fmt.Errorf("%w: the credential is limited to the source addresses %s, and X-Forwarded-For is %.200q", ErrForbidden, grant.SourceAddress, forwarded)
}

func (a *Authenticator) authenticateTokenOrTransfer(request *http.Request) (*Grant, error) {
	credential := request.Header.Get(LFSTransferHeader)
	if credential == "" {
		return a.Authenticate(extractToken(request))
	}
	grant, err := a.verifyTransfer(credential)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnauthenticated, err)
	}
	return grant, nil
}

func matchSourceAddress(allowed, remoteAddress string) bool {
	peer, err := netip.ParseAddrPort(remoteAddress)
	peerAddress := peer.Addr().Unmap().WithZone("")
	return err == nil && slices.ContainsFunc(strings.Split(allowed, ","), func(element string) bool {
		// A value that fails to parse is zero, and matches no address.
		address, _ := netip.ParseAddr(element)
		block, _ := netip.ParsePrefix(element)
		return address.Unmap() == peerAddress || block.Contains(peerAddress)
	})
}

// extractToken returns the Bearer token or the Basic password of request. It
// returns the user name if only that has the form of a token, as in
// https://TOKEN@host/ and https://TOKEN:x-oauth-basic@host/.
func extractToken(request *http.Request) string {
	if user, password, isBasic := request.BasicAuth(); isBasic {
		if hasTokenForm(user) && !hasTokenForm(password) {
			password = user
		}
		return strings.TrimSpace(password)
	}
	scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return strings.TrimSpace(token)
}

// hasTokenForm reports whether text has the three parts of a JWT.
func hasTokenForm(text string) bool {
	return strings.Count(text, ".") == 2
}
