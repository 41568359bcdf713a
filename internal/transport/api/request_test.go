package api

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func decodeContent(literal string) (string, error) {
	var body struct{ Content string }
	request := httptest.NewRequest(http.MethodPost, "/", strings.NewReader(`{"content": "`+literal+`"}`))
	err := (&call{Options: &Options{MaxRequestSize: 1 << 20}, ctx: request.Context(), request: request}).serveWithinBudget(func(c *call) error {
		return c.decodeBody(&body)
	})
	return body.Content, err
}

func TestBodyTextIsDecodedExactlyOrRefused(t *testing.T) {
	for literal, expected := range map[string]string{
		`\ud83d\uDE00`: "\U0001f600", `\\ud800`: `\ud800`, `\ufffd\n\u00e9\\`: "\ufffd\n\u00e9\\",
	} {
		content, err := decodeContent(literal)
		require.NoError(t, err, literal)
		assert.Equal(t, expected, content)
	}
	for _, literal := range []string{`a\udc80b`, `\ud83d`, `\ud83d\n`, `\ud83d\ud83d\ude00`, `\\\ude00\ud83d`, "\xff"} {
		_, err := decodeContent(literal)
		assert.ErrorContains(t, err, "content_base64", literal)
	}
}
