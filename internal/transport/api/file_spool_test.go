package api

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/pack"
)

// decodeThroughSpool returns the request with its spooled files read back, and their count.
func decodeThroughSpool(t *testing.T, body string) (request commitRequest, fileCount int, err error) {
	t.Helper()
	files := newFileSpool(pack.NewSpool(""))
	defer files.Close()
	document, err := files.extractFiles(strings.NewReader(body))
	if err == nil {
		err = decodeDocument(t.Context(), document, &request)
	}
	resolvePlaceholder := func(content []byte) []byte {
		if file := files.filesByPlaceholder[string(content)]; file != nil {
			content, _ = io.ReadAll(file)
		}
		return content
	}
	for _, change := range request.Changes {
		if change.Content != nil {
			*change.Content = string(resolvePlaceholder([]byte(*change.Content)))
		}
		if change.ContentBase64 != nil {
			*change.ContentBase64 = resolvePlaceholder(*change.ContentBase64)
		}
	}
	return request, len(files.filesByPlaceholder), err
}

func requireSameDecoding(t *testing.T, body string) (fileCount int) {
	t.Helper()
	var expected commitRequest
	expectedErr := decodeDocument(t.Context(), []byte(body), &expected)
	actual, fileCount, err := decodeThroughSpool(t, body)
	require.Equal(t, expectedErr == nil, err == nil, "%d bytes that end with %q: error %v, expected %v", len(body), body[len(body)-50:], err, expectedErr)
	if err == nil {
		require.Equal(t, expected, actual)
	}
	return fileCount
}

func TestOnlyLongFilesAreSpooled(t *testing.T) {
	body := "\ufeff" + `{"message": "LONG", "push_options": ["content", "LONG"], "changes": [` + strings.Repeat(" ", 2*stringChunkSize) +
		`{"content" : "LONG"}, {"content_base64":"LONGQQ=="},` + strings.Repeat(`{"content": "\"\u00e9\\"},`, 4000) + `{"content": ""}]}`
	require.Equal(t, 2, requireSameDecoding(t, strings.ReplaceAll(body, "LONG", strings.Repeat(`abc\/`, stringChunkSize))))
}

func TestDecodingIsIndependentOfChunkBoundaries(t *testing.T) {
	for field, suffixes := range map[string][]string{
		"content":        {`\ud83d\uDE00`, "\U0001f600", `\\ud800\"`, `\ud83d\ud83d\ude00`, `\ud83d`, "\x80\x80", "\n", `\u"`},
		"content_base64": {"", "==", `=\r\n`, "==AAAA", `\/\u0041\n`, "!"},
	} {
		for _, suffix := range suffixes {
			for length := stringChunkSize - 30; length <= stringChunkSize-20; length++ {
				requireSameDecoding(t, `{"changes": [{"`+field+`": "`+strings.Repeat("A", length)+suffix+`"}]}`)
			}
		}
	}
}

func TestLongStringsAreDecodedAsStrictlyAsShortOnes(t *testing.T) {
	start := `{"changes": [{"content": "` + strings.Repeat(`a\"\\`, stringChunkSize)
	require.Equal(t, 1, requireSameDecoding(t, start+`"}]}`))
	for suffix, expected := range map[string]string{`", "other": "`: "unknown field", `\x`: "invalid JSON", `\`: "invalid JSON", `\ud800`: "surrogate", "\xff": "UTF-8"} {
		_, _, err := decodeThroughSpool(t, start+suffix+`"}]}`)
		require.ErrorContains(t, err, expected, suffix)
	}
}
