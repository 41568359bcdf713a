package admissionhook

import (
	"crypto/hmac"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/transport/auth"
	"github.com/veltrane/packlog/internal/transport/webhook"
)

// A token is the base64 of tokenClaims and of its signature, which also covers the repository. The secret key in it is what
// gives access. The signature only spares the store the requests for invalid tokens, and enforces the expiry.
const (
	tokenPrefix = "admission_"
	// tokenMessageID separates these signatures from those of requests.
	tokenMessageID = "admission-token:"
)

var errInvalidToken = fmt.Errorf("%w: expected the token of a pending admission request for this repository", auth.ErrUnauthenticated)

type tokenClaims struct {
	Layout stagedLayout
	// ExpiresAt is in Unix seconds.
	ExpiresAt int64
}

func (s stagedWrite) signToken(signer webhook.Signer, expiresAt time.Time) (string, error) {
	claims, err := binary.Append(nil, binary.BigEndian, tokenClaims{Layout: s.stagedLayout, ExpiresAt: expiresAt.Unix() + 1})
	if err != nil {
		return "", err
	}
	signature, err := signer[0].Sign(tokenMessageID+string(s.repository), time.Unix(0, 0), claims)
	return tokenPrefix + base64.RawURLEncoding.EncodeToString(append(claims, signature...)), err
}

// verifyToken accepts a signature by any secret of signer. Its error is errInvalidToken.
func verifyToken(signer webhook.Signer, name reponame.Name, token string, now time.Time) (stagedWrite, error) {
	encoded, hasPrefix := strings.CutPrefix(token, tokenPrefix)
	decoded, decodeErr := base64.RawURLEncoding.DecodeString(encoded)
	var claims tokenClaims
	claimsSize, err := binary.Decode(decoded, binary.BigEndian, &claims)
	if !hasPrefix || decodeErr != nil || err != nil || now.Unix() >= claims.ExpiresAt {
		return stagedWrite{}, errInvalidToken
	}
	for _, secret := range signer {
		signature, err := secret.Sign(tokenMessageID+string(name), time.Unix(0, 0), decoded[:claimsSize])
		if err == nil && hmac.Equal([]byte(signature), decoded[claimsSize:]) {
			return stagedWrite{repository: name, stagedLayout: claims.Layout}, nil
		}
	}
	return stagedWrite{}, errInvalidToken
}
