package gitclient

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"strings"
)

// RepositoriesPath precedes a repository's name in the paths of the JSON API.
const RepositoriesPath = "/api/v1/repositories/"

// CallAPI sends body as JSON, unless it is nil, to path, which follows RepositoriesPath. It decodes
// the response into result unless that is nil, and returns a *StatusError unless the status is 2xx.
func (c *Client) CallAPI(ctx context.Context, method, path string, body, result any) (err error) {
	var encoded []byte
	if body != nil {
		if encoded, err = json.Marshal(body); err != nil {
			return err
		}
	}
	var output bytes.Buffer
	err = c.SendHTTP(ctx, method, RepositoriesPath+path, http.Header{"Content-Type": {"application/json"}}, bytes.NewReader(encoded), &output)
	if err != nil || result == nil {
		return err
	}
	return json.Unmarshal(output.Bytes(), result)
}

// SendHTTP sends one request with the token and header, and copies the response's
// body to output. It returns a *StatusError unless the status is 2xx.
func (c *Client) SendHTTP(ctx context.Context, method, path string, header http.Header, body io.Reader, output io.Writer) error {
	request, err := http.NewRequestWithContext(ctx, method, strings.TrimRight(c.pickURL(), "/")+path, body)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+c.token)
	maps.Copy(request.Header, c.header)
	maps.Copy(request.Header, header)
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode < http.StatusMultipleChoices {
		_, err = io.Copy(output, response.Body)
		return err
	}
	message, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	return fmt.Errorf("%s %s: %w", method, request.URL.Path, &StatusError{StatusCode: response.StatusCode, Body: string(bytes.TrimSpace(message))})
}
