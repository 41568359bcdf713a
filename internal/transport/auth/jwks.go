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
	client http.Client
}

// NewJWKSEndpoint requires HTTPS except on a loopback address, since whoever changes the response can sign tokens.
func NewJWKSEndpoint(text string) (*JWKSEndpoint, error) {
	parsed, err := url.Parse(strings.TrimSpace(text))
	if err != nil || parsed.Host == "" || parsed.Scheme != "https" && (parsed.Scheme != "http" || !isLoopbackHost(parsed.Hostname())) {
		return nil, errors.New("invalid JWKS URL: expected https://HOST/PATH, or http:// with a loopback address")
	}
	refuseRedirect := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	return &JWKSEndpoint{url: parsed, client: http.Client{Timeout: jwksTimeout, CheckRedirect: refuseRedirect}}, nil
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

type jsonWebKeySet struct {
	Keys []struct {
		ID        string `json:"kid"`
		Type      string `json:"kty"`
		Curve     string `json:"crv"`
		Use       string `json:"use"`
		PublicKey string `json:"x"`
	} `json:"keys"`
}

func (s jsonWebKeySet) decodeKeys() (keys []ed25519.PublicKey, _ error) {
	for _, key := range s.Keys {
		if key.Type != "OKP" || key.Curve != "Ed25519" || key.Use != "" && key.Use != "sig" {
			continue
		}
		decoded, err := base64.RawURLEncoding.DecodeString(strings.TrimRight(key.PublicKey, "="))
		if err != nil || len(decoded) != ed25519.PublicKeySize {
			return nil, fmt.Errorf(`member "x" of key %.40q is invalid: expected %d bytes in base64url`, key.ID, ed25519.PublicKeySize)
		}
		keys = append(keys, decoded)
	}
	if len(keys) > maxJWKSKeyCount {
		return nil, fmt.Errorf("count of Ed25519 keys exceeds the limit of %d", maxJWKSKeyCount)
	}
	return keys, nil
}
