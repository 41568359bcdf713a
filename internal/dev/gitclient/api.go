package gitclient

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
)

// CallAPI sends body as JSON, unless it is nil, to path, which follows /api/v1/repositories/. It decodes
// the response into result unless that is nil, and returns a *StatusError unless the status is 2xx.
func (c *Client) CallAPI(ctx context.Context, method, path string, body, result any) (err error) {
	var encoded []byte
	if body != nil {
		if encoded, err = json.Marshal(body); err != nil {
			return err
		}
	}
	url := strings.TrimRight(c.pickURL(), "/") + "/api/v1/repositories/" + path
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(encoded))
	if err != nil {
		return err
	}
	request.Header = http.Header{"Authorization": {"Bearer " + c.token}, "Content-Type": {"application/json"}}
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode >= http.StatusMultipleChoices {
		err = fmt.Errorf("%s %s: %w", method, request.URL.Path, &StatusError{StatusCode: response.StatusCode, Body: string(bytes.TrimSpace(data))})
	}
	if err != nil || result == nil {
		return err
	}
	return json.Unmarshal(data, result)
}
