package e2e

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/transport/api/apitest"
)

// jsonObject is a request body, or a decoded response.
type jsonObject map[string]any

// getValue follows a path of field names.
func (o jsonObject) getValue(path ...string) any {
	if len(path) == 1 {
		return o[path[0]]
	}
	return jsonObject(o[path[0]].(map[string]any)).getValue(path[1:]...)
}

func (o jsonObject) getItems(field string) (items []jsonObject) {
	for _, item := range o[field].([]any) {
		items = append(items, item.(map[string]any))
	}
	return items
}

func listField(items []jsonObject, field string) []string {
	values := make([]string, len(items))
	for index, item := range items {
		values[index] = item[field].(string)
	}
	return values
}

// apiClient calls the API through the balancer, and validates every
// response against the description that the server publishes.
type apiClient struct {
	t           *testing.T
	baseURL     string
	token       string
	description *openapi3.T
}

func newAPIClient(t *testing.T, cluster *Cluster) *apiClient {
	client := &apiClient{t: t, baseURL: cluster.URL + "/api/v1", token: cluster.Token}
	var err error
	client.description, err = openapi3.NewLoader().LoadFromData([]byte(sendHTTPRequest(t, http.MethodGet, client.baseURL+"/openapi.yaml", "", "").body))
	require.NoError(t, err)
	return client
}

func (c *apiClient) withToken(token string) *apiClient {
	other := *c
	other.token = token
	return &other
}

// sendRequest takes "METHOD /path", where the path is "/revocations", starts with "/namespaces/" or continues "/repositories".
func (c *apiClient) sendRequest(request, body string, headers ...string) httpResponse {
	c.t.Helper()
	method, path, _ := strings.Cut(request, " ")
	if path != "/revocations" && !strings.HasPrefix(path, "/namespaces/") {
		path = "/repositories" + path
	}
	target := c.baseURL + path
	response := sendHTTPRequest(c.t, method, target, c.token, body, headers...)
	sent := httptest.NewRequestWithContext(c.t.Context(), method, target, nil)
	require.NoError(c.t, apitest.ValidateResponse(c.description, sent, response.status, response.header, []byte(response.body)), request)
	return response
}

// call requires expectedStatus, and returns the decoded response.
func (c *apiClient) call(expectedStatus int, request string, body jsonObject) jsonObject {
	c.t.Helper()
	encoded, err := json.Marshal(body)
	require.NoError(c.t, err)
	response := c.sendRequest(request, string(encoded))
	require.Equal(c.t, expectedStatus, response.status, "%s: %s", request, response.body)
	var decoded map[string]any
	require.NoError(c.t, json.Unmarshal([]byte(response.body), &decoded))
	return decoded
}

func (c *apiClient) get(path string) jsonObject {
	c.t.Helper()
	return c.call(http.StatusOK, "GET "+path, nil)
}

func (c *apiClient) requireError(expectedStatus int, expectedCode, request string, body jsonObject) {
	c.t.Helper()
	require.Equal(c.t, expectedCode, c.call(expectedStatus, request, body)["code"], request)
}

// listPages follows next_cursor from path, which has a query.
func (c *apiClient) listPages(path, field string) (items []jsonObject) {
	c.t.Helper()
	for cursor := ""; ; {
		page := c.get(path + "&cursor=" + url.QueryEscape(cursor))
		items = append(items, page.getItems(field)...)
		if cursor, _ = page["next_cursor"].(string); cursor == "" {
			return items
		}
	}
}

// commitFile creates a commit on branch, whose value must be oldID, and returns its ID.
func (c *apiClient) commitFile(name, branch, oldID, path, content string) string {
	c.t.Helper()
	body := jsonObject{"ref": branch, "old": oldID, "message": "Write " + path, "changes": []jsonObject{{"path": path, "content": content}}}
	return c.call(http.StatusCreated, "POST /"+name+"/commits", body).getValue("commit", "id").(string)
}
