// Package gitremote is a client of another git server: protocol v0 over smart HTTP, and the Git LFS batch API.
// It contacts only allowed hosts, and its errors hold neither a credential nor the path of a URL.
package gitremote

import (
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/veltrane/packlog/internal/process/httpclient"
)

const (
	// idleTimeout bounds each wait for the remote to accept or send bytes.
	idleTimeout        = 2 * time.Minute
	maxConnectionCount = 256
	maxMessageLength   = 1000
)

// ErrInvalidArgument is wrapped by the errors of Client.NewRemote, except that for a host which is not allowed.
var ErrInvalidArgument = errors.New("invalid remote")

// Client holds the connections to all remotes. It is safe for concurrent use.
type Client struct {
	allowed httpclient.AllowedHosts
	http    *http.Client
}

// NewClient returns a Client that contacts only allowed.
func NewClient(allowed httpclient.AllowedHosts) *Client {
	client := allowed.NewClient(idleTimeout, maxConnectionCount)
	client.Timeout = 0 // A transfer may take any time while it makes progress.
	return &Client{allowed: allowed, http: client}
}

// Close closes the idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// Remote is one repository on another server. Only its Git LFS methods are safe for concurrent use.
type Remote struct {
	client *Client
	// baseURL follows a redirect of the advertisement, as in git.
	baseURL *url.URL
	// origin is the only recipient of authorization.
	origin        origin
	authorization string
	// secrets holds authorization and its parts, longest first.
	secrets []string
}

// NewRemote sends no request. authorization is the value of an Authorization header, or empty. The user
// and password of address replace an empty one. The error wraps ErrInvalidArgument or httpclient.ErrHostNotAllowed.
func (c *Client) NewRemote(address, authorization string) (*Remote, error) {
	baseURL, err := c.allowed.ParseURL(strings.TrimSpace(address))
	authorization = strings.TrimSpace(authorization)
	switch {
	case errors.Is(err, httpclient.ErrHostNotAllowed):
		return nil, err
	case err != nil:
		return nil, fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	case baseURL.RawQuery != "" || baseURL.Fragment != "":
		return nil, fmt.Errorf("%w: the URL must have no query or fragment", ErrInvalidArgument)
	case baseURL.User != nil && authorization != "":
		return nil, fmt.Errorf("%w: expected a credential in either the URL or authorization, not both", ErrInvalidArgument)
	case authorization != "" && (!strings.Contains(authorization, " ") || strings.ContainsFunc(authorization, unicode.IsControl)):
		return nil, fmt.Errorf(`%w: authorization must be the value of an Authorization header, such as "Bearer TOKEN" or "Basic BASE64"`, ErrInvalidArgument)
	}
	if user := baseURL.User; user != nil {
		password, _ := user.Password()
		authorization, baseURL.User = "Basic "+base64.StdEncoding.EncodeToString([]byte(user.Username()+":"+password)), nil
	}
	baseURL.Path, baseURL.RawPath = strings.TrimRight(baseURL.Path, "/"), strings.TrimRight(baseURL.RawPath, "/")
	return &Remote{client: c, baseURL: baseURL, origin: getOrigin(baseURL), authorization: authorization, secrets: listSecrets(authorization)}, nil
}

// GetURL returns the URL of the repository, without a credential.
func (r *Remote) GetURL() string { return r.baseURL.String() }

// listSecrets returns the credential in authorization and, for the scheme Basic, its password or else its user.
func listSecrets(authorization string) []string {
	scheme, credential, _ := strings.Cut(authorization, " ")
	secrets := []string{strings.TrimSpace(credential)}
	if decoded, err := base64.StdEncoding.DecodeString(secrets[0]); err == nil && strings.EqualFold(scheme, "Basic") {
		user, password, _ := strings.Cut(string(decoded), ":")
		if password == "x-oauth-basic" { // GitHub's marker of a token in the user.
			password = ""
		}
		secrets = append(secrets, cmp.Or(password, user))
	}
	return slices.DeleteFunc(secrets, func(secret string) bool { return secret == "" })
}

// sanitizeMessage makes text from the remote one short line without the credential.
func (r *Remote) sanitizeMessage(text string) string {
	for _, secret := range r.secrets {
		text = strings.ReplaceAll(text, secret, "[redacted]")
	}
	words := strings.FieldsFunc(text[:min(len(text), maxMessageLength)], func(character rune) bool { return character == ' ' || !unicode.IsPrint(character) })
	return strings.ToValidUTF8(strings.Join(words, " "), "?")
}

// Error is a failure of the remote, or of the connection to it.
type Error struct {
	// Status is that of the remote's response, or 0.
	Status  int
	message string
}

func (e *Error) Error() string { return e.message }

// IsRefusal reports whether a repetition of the request would get the same status.
func (e *Error) IsRefusal() bool {
	return e.Status/100 == 4 && e.Status != http.StatusRequestTimeout && e.Status != http.StatusTooManyRequests
}

// wrapError returns an *Error with the text of cause, unless that is nil or reports a host which is not allowed.
func (r *Remote) wrapError(action string, cause error) error {
	if urlErr, found := errors.AsType[*url.Error](cause); found {
		cause = urlErr.Err
	}
	if _, isWrapped := errors.AsType[*Error](cause); isWrapped || cause == nil || errors.Is(cause, httpclient.ErrHostNotAllowed) {
		return cause
	}
	status, _ := errors.AsType[statusError](cause)
	return &Error{Status: int(status), message: fmt.Sprintf("remote %s: %s: %s", r.origin.host, action, r.sanitizeMessage(cause.Error()))}
}
