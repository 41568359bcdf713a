package lfs

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/repository"
)

func TestCredentialIsNeverDirectedToAGuessedPlainURL(t *testing.T) {
	ctx := context.WithValue(t.Context(), http.LocalAddrContextKey, &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 8080})
	for _, test := range []struct {
		host, forwardedScheme, publicURL string
		expectedBase                     string
		expectsCredential                bool
	}{
		{"git.example.com", "", "", "https://git.example.com", true},
		{"git.example.com:8443", "", "", "https://git.example.com:8443", true},
		{"git.example.com:8080", "https", "", "https://git.example.com:8080", true},
		{"git.example.com:8080", "", "", "http://git.example.com:8080", false},
		{"git.example.com", "http", "", "http://git.example.com", true},
		{"localhost:9000", "", "", "http://localhost:9000", false},
		{"[::1]:9000", "", "", "http://[::1]:9000", false},
		{"127.0.0.1:8080", "", "", "http://127.0.0.1:8080", true},
		{"git.example.com", "", "http://git.internal/", "http://git.internal", true},
	} {
		request := httptest.NewRequestWithContext(ctx, http.MethodPost, "http://"+test.host, nil)
		request.Header = http.Header{"Authorization": {"Bearer token"}, "X-Forwarded-Proto": {test.forwardedScheme}}
		endpoint := NewHandler(Options{PublicURL: test.publicURL}).describeEndpoint(Request{Request: request, Repository: &repository.Repository{Name: "acme/app"}})
		assert.Equal(t, test.expectedBase+"/acme/app.git/info/lfs", endpoint.URL)
		assert.Equal(t, test.expectsCredential, endpoint.Header != nil, endpoint.URL)
	}
}

func TestActionOmitsOnlyTheHeaderThatGitLFSAddsItself(t *testing.T) {
	const batchURL, gitLFS = "https://git.example.com/acme/app.git/info/lfs/objects/batch", "git-lfs/3.7.1 (GitHub)"
	for index, test := range []struct {
		url, publicURL    string
		header            http.Header
		expectsCredential bool
	}{
		{batchURL, "", http.Header{"Authorization": {"Bearer token"}, "User-Agent": {gitLFS}}, false},
		{batchURL, "https://git.example.com/", http.Header{"Authorization": {"bearer token"}, "User-Agent": {gitLFS}}, false},
		{batchURL, "https://other.example.com", http.Header{"Authorization": {"Bearer token"}, "User-Agent": {gitLFS}}, true},
		{strings.Replace(batchURL, "acme", "Acme", 1), "", http.Header{"Authorization": {"Bearer token"}, "User-Agent": {gitLFS}}, true},
		{batchURL + "?" + RedirectQuery, "", http.Header{"Authorization": {"Bearer token"}, "User-Agent": {gitLFS}}, true},
		{batchURL, "", http.Header{"Authorization": {"Bearer token"}, "User-Agent": {gitLFS}, RepeatHeader: {"true"}}, true},
		{batchURL, "", http.Header{"Authorization": {"Basic dG9rZW4="}, "User-Agent": {gitLFS}}, true},
		{batchURL, "", http.Header{"Authorization": {"Bearer token"}, "User-Agent": {"JGit"}}, true},
	} {
		request := httptest.NewRequest(http.MethodPost, test.url, nil)
		request.Header = test.header
		endpoint := NewHandler(Options{PublicURL: test.publicURL}).describeEndpoint(Request{Request: request, Repository: &repository.Repository{Name: "acme/app"}})
		assert.Equal(t, test.expectsCredential, endpoint.Header != nil, "case %d", index)
	}
}

// See journal/bug-lfs-duplicate-authorization.md.
func TestActionOmitsABasicCredentialOfAnExtraHeader(t *testing.T) {
	request := httptest.NewRequest(http.MethodPost, "https://git.example.com/acme/app.git/info/lfs/objects/batch", nil)
	request.Header = http.Header{"Authorization": {"Basic dG9rZW4="}, "User-Agent": {"git-lfs/3.7.1"}}
	var violation error
	if NewHandler(Options{}).describeEndpoint(Request{Request: request, Repository: &repository.Repository{Name: "acme/app"}}).Header != nil {
		violation = errors.New("the action repeats the header that git-lfs adds")
	}
	knownbug.ExpectFailure(t, violation, "repeats the header")
}

// The SSH server of release 0.2.0 does not send RepeatHeader.
func TestActionRepeatsTheSSHTokenOfThePreviousRelease(t *testing.T) {
	request := httptest.NewRequest(http.MethodPost, "https://git.example.com/acme/app.git/info/lfs/objects/batch", nil)
	request.Header = http.Header{"Authorization": {"Bearer token"}, "User-Agent": {"git-lfs/3.7.1"}, SchemeHeader: {"https"}}
	var violation error
	if NewHandler(Options{}).describeEndpoint(Request{Request: request, Repository: &repository.Repository{Name: "acme/app"}}).Header == nil {
		violation = errors.New("the action has no credential")
	}
	knownbug.ExpectFailure(t, violation, "no credential")
}
