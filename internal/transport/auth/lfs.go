package auth

import (
	"net/http"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

// LFSTransferHeader holds a result of SignTransfer. It takes precedence over the Authorization header.
const LFSTransferHeader = "Packlog-Transfer-Authorization"

const (
	// format2NonceLength is the length of jti in the tokens that release 0.2.0 signs.
	format2NonceLength = 13
	// maxSSHTokenLifetime is the lifetime of a token from the SSH server, with a margin for clock skew.
	maxSSHTokenLifetime = 90 * time.Minute
)

// MayBeIssuedOverSSH reports whether an SSH server may have issued the token of request, which was verified as grant.
// Release 0.2.0 does not mark those tokens, so any of its tokens with their form counts.
func MayBeIssuedOverSSH(request *http.Request, grant *Grant, remainingTime time.Duration) bool {
	if grant.IsLFSOnly {
		return true
	}
	var claims jwt.RegisteredClaims
	token, isBearer := strings.CutPrefix(request.Header.Get("Authorization"), "Bearer ")
	_, _, err := jwt.NewParser().ParseUnverified(token, &claims)
	return isBearer && err == nil && len(claims.ID) == format2NonceLength && remainingTime <= maxSSHTokenLifetime &&
		len(grant.Repositories) == 1 && !strings.Contains(grant.Repositories[0], "*")
}
