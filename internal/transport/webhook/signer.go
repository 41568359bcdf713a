package webhook

import (
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
)

const (
	secretPrefix = "whsec_"
	// minSecretSize is the minimum of the Standard Webhooks specification, in bytes.
	minSecretSize = 24
)

// NewSecret returns a random secret.
func NewSecret() string {
	var key [32]byte
	_, _ = rand.Read(key[:]) // It never fails.
	return secretPrefix + base64.StdEncoding.EncodeToString(key[:])
}

// Signer signs requests as Standard Webhooks, with each of its secrets.
type Signer []*standardwebhooks.Webhook

// NewSigner parses secrets, which are separated by white space.
func NewSigner(secrets string) (signer Signer, _ error) {
	for index, secret := range strings.Fields(secrets) {
		key, err := base64.StdEncoding.DecodeString(strings.TrimPrefix(secret, secretPrefix))
		if err != nil || len(key) < minSecretSize {
			return nil, fmt.Errorf("secret %d must be whsec_ and the base64 of at least %d bytes; 'packlog webhook secret' prints one",
				index+1, minSecretSize)
		}
		parsed, _ := standardwebhooks.NewWebhookRaw(key) // Only an empty key fails.
		signer = append(signer, parsed)
	}
	if len(signer) == 0 {
		return nil, errors.New("the secret file is empty")
	}
	return signer, nil
}

// SignRequest sets the three headers of the message with id and body.
func (s Signer) SignRequest(header http.Header, id string, now time.Time, body []byte) (err error) {
	signatures := make([]string, len(s))
	for index, secret := range s {
		if signatures[index], err = secret.Sign(id, now, body); err != nil {
			return err
		}
	}
	header.Set(standardwebhooks.HeaderWebhookID, id)
	header.Set(standardwebhooks.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	header.Set(standardwebhooks.HeaderWebhookSignature, strings.Join(signatures, " "))
	return nil
}
