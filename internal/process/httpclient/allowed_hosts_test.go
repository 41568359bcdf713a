package httpclient

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func parseAllowedHosts(t *testing.T, addresses ...string) AllowedHosts {
	allowed := make(AllowedHosts, len(addresses))
	for index, address := range addresses {
		require.NoError(t, allowed[index].UnmarshalText([]byte(address)))
	}
	return allowed
}

// This test only parses. It opens no connection.
func TestParseURLComparesHostAndPort(t *testing.T) {
	allowed := parseAllowedHosts(t, "Git.Example", " secure.example:443\r", "::1", "[0:0::2]:8080")
	for address, expected := range map[string]error{
		"https://git.example/a.git":            nil,
		"HTTP://GIT.example:8443/":             nil,
		"https://secure.example/a":             nil,
		"http://[::1]:9/a":                     nil,
		"http://[::2]:8080/a":                  nil,
		"http://[::2]/a":                       ErrHostNotAllowed,
		"http://secure.example/a":              ErrHostNotAllowed,
		"https://sub.git.example/a":            ErrHostNotAllowed,
		"https://git.example.other.example/a":  ErrHostNotAllowed,
		"https://git.example:secret@b.example": ErrHostNotAllowed,
		"https://g\u0130t.example/a":           ErrInvalidURL,
		"https://git.example:0/a":              ErrInvalidURL,
		"ssh://git.example/a":                  ErrInvalidURL,
		"git.example/a":                        ErrInvalidURL,
		"https://secret@%zz/":                  ErrInvalidURL,
	} {
		_, err := allowed.ParseURL(address)
		assert.ErrorIs(t, err, expected, address)
		if err != nil {
			assert.NotContains(t, err.Error(), "secret")
		}
	}
	_, err := AllowedHosts(nil).ParseURL("https://git.example/")
	assert.ErrorIs(t, err, ErrHostNotAllowed)
}

func TestHostRejectsInvalidText(t *testing.T) {
	for _, text := range []string{"", "*", "*.example", "https://git.example", "git.example/a", "git.example:", "git.example:65536", ":80"} {
		assert.ErrorContains(t, new(Host).UnmarshalText([]byte(text)), "HOST:PORT", text)
	}
}

func TestRestrictedClientChecksRedirects(t *testing.T) {
	var requestCount atomic.Int64
	denied := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { requestCount.Add(1) }))
	defer denied.Close()
	redirector := httptest.NewServer(http.RedirectHandler(denied.URL, http.StatusFound))
	defer redirector.Close()
	client := parseAllowedHosts(t, redirector.Listener.Addr().String()).NewClient(time.Minute, 1)
	defer client.CloseIdleConnections()
	getStatus := func(address string) (int, error) {
		response, err := client.Get(address)
		if err != nil {
			return 0, err
		}
		return response.StatusCode, response.Body.Close()
	}

	status, err := getStatus(redirector.URL)
	require.NoError(t, err)
	assert.Equal(t, http.StatusFound, status)
	client.CheckRedirect = nil
	for _, address := range []string{denied.URL, redirector.URL} {
		_, err = getStatus(address)
		assert.ErrorIs(t, err, ErrHostNotAllowed)
	}
	assert.Zero(t, requestCount.Load())
}

func FuzzHost(f *testing.F) {
	for _, seed := range []string{"git.example", "GIT.example:443", "[::1]:80", "::1", "127.0.0.1"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var parsed, reparsed Host
		if parsed.UnmarshalText([]byte(text)) == nil {
			require.NoError(t, reparsed.UnmarshalText([]byte(parsed.String())))
			assert.Equal(t, parsed, reparsed)
		}
	})
}
