package api

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/git/object"
)

func TestSubmoduleWithAnIDOfAllZerosIsAnEntry(t *testing.T) {
	runWithHistory(t, func(t *testing.T, h *literalHistory) {
		blobID, submodule := h.addObject(object.TypeBlob, "content"), formatEntry(object.ModeSubmodule, "library", object.ID{})
		base := h.createBranch(t, "main", submodule)
		h.createBranch(t, "ours", formatEntry(object.ModeFile, "a", blobID)+submodule, base)
		h.createBranch(t, "theirs", formatEntry(object.ModeFile, "b", blobID)+submodule, base)
		zeros := strings.Repeat("0", 40)
		entry := `"type":"commit","mode":"160000","id":"` + zeros + `"`
		for _, step := range []struct{ path, body, expected string }{
			{"/tree", "", entry},
			{"/tree?recursive=true", "", entry},
			{"/raw?path=library", "", "is a commit, expected a blob"},
			{"/changes", "", `"status":"added","new":{` + entry},
			{"/diff", "", "new file mode 160000\nindex " + zeros + ".." + zeros + "\n--- /dev/null\n+++ b/library\n@@ -0,0 +1"},
			{"/commits", `{"ref": "new", "old": "", "message": "m", "changes": [{"path": "c", "content": ""}]}`, "delete it in the same commit"},
			{"/commits", `{"ref": "new", "old": "", "message": "m", "changes": [{"path": "library", "delete": true}]}`, `"ref":"refs/heads/new"`},
			{"/changes?to=new", "", `"status":"deleted","old":{` + entry},
			{"/merges", `{"ref": "ours", "sources": ["theirs"]}`, `"status":"conflict","paths":["library"]`},
			{"/merges", `{"ref": "ours", "sources": ["new"]}`, `"status":"merged"`},
		} {
			method := http.MethodGet
			if step.body != "" {
				method = http.MethodPost
			}
			assert.Contains(t, sendRequest(t.Context(), h.Instance, method, step.path, step.body).Body.String(), step.expected, step.path)
		}
	})
}
