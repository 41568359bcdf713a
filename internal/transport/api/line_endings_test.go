package api

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCommitStoresTheLineEndingsOfGitAdd(t *testing.T) {
	line := strings.Repeat("x", 128) + "\r\n"
	contents := []string{"a\nb\n", "a\r\nb\n", "a\rb\r\n", "a\r\n\r", "\x00\r\n", "a\r\n\x1a", line + "\x01", line + "\x01\x02"}
	stream, attributes, newFiles := importedCommit, "", map[string]string{}
	for ruleIndex, rule := range []string{"text", "-text", "text=auto", "text=auto eol=crlf", "eol=lf", "crlf=input", "binary", "diff"} {
		attributes += fmt.Sprintf("%d-* %s\n", ruleIndex, rule)
		for oldIndex, oldContent := range []string{"", "old\n", "old\r\n", "\x00old\r\n"} {
			for newIndex, content := range contents {
				path := fmt.Sprintf("%d-%d-%d", ruleIndex, oldIndex, newIndex)
				if newFiles[path] = content; oldContent != "" {
					stream += formatImportedFile("644", path, oldContent)
				}
			}
		}
	}
	p, workTree := importHistory(t, stream+formatImportedFile("644", ".gitattributes", attributes)), t.TempDir()
	p.runGit("--work-tree", workTree, "read-tree", "-u", "--reset", "main")
	var changes []map[string]any
	for path, content := range newFiles {
		require.NoError(t, os.WriteFile(filepath.Join(workTree, path), []byte(content), 0o600))
		changes = append(changes, map[string]any{"path": path, "content_base64": []byte(content)})
	}
	p.runGit("--work-tree", workTree, "add", "--all")

	body, err := json.Marshal(map[string]any{"ref": "main", "old": p.runGit("rev-parse", "main")[:40], "message": "m", "changes": changes})
	require.NoError(t, err)
	response := sendRequest(t.Context(), p.instance, http.MethodPost, "/commits", string(body))
	require.Equal(t, http.StatusCreated, response.Code, response.Body)
	require.Contains(t, p.getResource("/commits/main").Body.String(), p.runGit("write-tree")[:40])
}
