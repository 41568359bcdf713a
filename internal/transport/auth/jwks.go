package auth

import (
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/process/httpclient"
)

const (
	jwksTimeout = 10 * time.Second
	maxJWKSSize = 1 << 20
	// maxJWKSKeyCount bounds the signature checks of an invalid token.
	maxJWKSKeyCount = 32
)

// JWKSEndpoint is the URL of a JSON Web Key Set (RFC 7517).
type JWKSEndpoint struct {
	url    *url.URL
	client *http.Client
}

// NewJWKSEndpoint requires HTTPS except on a loopback address, since whoever changes the response can sign tokens.
func NewJWKSEndpoint(text string) (*JWKSEndpoint, error) {
	parsed, err := url.Parse(strings.TrimSpace(text))
	if err != nil || parsed.Host == "" || parsed.Scheme != "https" && (parsed.Scheme != "http" || !isLoopbackHost(parsed.Hostname())) {
		return nil, errors.New("invalid JWKS URL: expected https://HOST/PATH, or http:// with a loopback address")
	}
	return &JWKSEndpoint{url: parsed, client: httpclient.New(jwksTimeout, 1)}, nil
}

func isLoopbackHost(host string) bool {
	address, _ := netip.ParseAddr(host)
	return address.IsLoopback() || strings.EqualFold(host, "localhost")
}

// FetchKeys returns the Ed25519 signature keys of the set (RFC 8037), possibly none. It ignores other keys.
func (e *JWKSEndpoint) FetchKeys(ctx context.Context) ([]ed25519.PublicKey, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, e.url.String(), nil)
	if err != nil {
		return nil, err
	}
	response, err := e.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s answered with status %d, expected 200", e.url.Host, response.StatusCode)
	}
	var set jsonWebKeySet
	if err := json.NewDecoder(http.MaxBytesReader(nil, response.Body, maxJWKSSize)).Decode(&set); err != nil || set.Keys == nil {
		return nil, errors.Join(fmt.Errorf(`expected at most %d bytes of JSON with an array "keys" from %s`, maxJWKSSize, e.url.Host), err)
	}
	return set.decodeKeys()
}

// jsonWebKeySet leaves its keys undecoded, since those of other types may have any form.
type jsonWebKeySet struct {
	Keys []any `json:"keys"`
}

func (s jsonWebKeySet) decodeKeys() (keys []ed25519.PublicKey, _ error) {
	for index, element := range s.Keys {
		key, _ := element.(map[string]any)
		if use := key["use"]; key["kty"] != "OKP" || key["crv"] != "Ed25519" || use != nil && use != "" && use != "sig" {
			continue
		}
		encoded, _ := key["x"].(string)
		decoded, err := base64.RawURLEncoding.DecodeString(strings.TrimRight(encoded, "="))
		if err != nil || len(decoded) != ed25519.PublicKeySize {
			return nil, fmt.Errorf(`member "x" of the key at index %d is invalid: expected %d bytes in base64url`, index, ed25519.PublicKeySize)
		}
		keys = append(keys, decoded)
	}
	if len(keys) > maxJWKSKeyCount {
		return nil, fmt.Errorf("count of Ed25519 keys exceeds the limit of %d", maxJWKSKeyCount)
	}
	return keys, nil
}
