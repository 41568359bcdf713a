package api

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
)

func TestCommitStoresAWorkingTreeEncodingAsUTF8(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		tests := []struct{ encoding, content, stored string }{
			{"UTF-16LE-BOM", "\xff\xfe\xe9\x00\r\x00\n\x00", "é\n"}, {"UTF-16", "\xfe\xff\x00\xe9", "é"}, {"utf16", "\xff\xfe\xe9\x00", "é"},
			{"UTF-16LE", "a\x00", "a"}, {"UTF-16BE", "\x00a", "a"}, {"UTF-32", "\xff\xfe\x00\x00a\x00\x00\x00", "a"}, {"UTF-32BE", "\x00\x00\x00a", "a"},
			{"ISO-8859-1", "\xe9", "é"}, {"SHIFT-JIS", "¥‾〜", "¥‾〜"}, {"EUC-JP", "〜\x00", "〜\x00"},
			{"UTF-16LE-BOM", "é\r\n", "é\n"}, {"ISO-8859-1", "é", "é"}, {"unknown", "a", "a"}, {"UTF-8", "\xff", "\xff"},
			{"UTF-16LE-BOM", "\xfe\xff\x00\xe9", "é"}, {"UTF-16LE-BOM", "\xe9\x00", "é"},
			// An empty value of stored stands for a refusal.
			{"UTF-16", "a\x00", ""}, {"UTF-16LE", "a\x00b", ""}, {"UTF-16LE", "\x00\xd8", ""}, {"SHIFT-JIS", "\x81\x60", ""}, {"unknown", "\xff", ""},
			{"UTF-16LE", "\xfe\xff\x00\xe9", ""}, {"UTF-16BE", "\xff\xfe\xe9\x00", ""},
		}
		attributes := ""
		for index, test := range tests {
			attributes += fmt.Sprintf("%d text working-tree-encoding=%s\n", index, test.encoding)
		}
		p := importHistory(t, importedCommit+formatImportedFile("644", ".gitattributes", attributes))
		commitContent := func(index int, content string) int {
			body := fmt.Sprintf(`{"ref": "branch-%d", "old": "", "message": "m", "changes": [{"path": "%[1]d", "content_base64": %q}]}`, index, base64.StdEncoding.EncodeToString([]byte(content)))
			return sendRequest(t.Context(), p.instance, http.MethodPost, "/commits", body).Code
		}
		for index, test := range tests {
			if status := commitContent(index, test.content); test.stored == "" {
				assert.Equal(t, http.StatusBadRequest, status, "%q", test)
			} else {
				assert.Equal(t, test.stored, p.getResource(fmt.Sprintf("/raw?revision=branch-%d&path=%[1]d", index)).Body.String(), "%q", test)
			}
		}
	})
}
