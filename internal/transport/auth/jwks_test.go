package auth_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/transport/auth"
)

// NewJWKSEndpoint only parses its argument, and sends no request.
func TestJWKSURLNeedsHTTPSOrALoopbackAddress(t *testing.T) {
	for text, isValid := range map[string]bool{
		"https://keys.invalid/jwks": true, "http://localhost:1/jwks": true, "http://[::1]:1": true,
		"http://keys.invalid/jwks": false, "keys.invalid/jwks": false, "ftp://localhost/jwks": false,
	} {
		_, err := auth.NewJWKSEndpoint(text)
		assert.Equal(t, isValid, err == nil, text)
	}
}
