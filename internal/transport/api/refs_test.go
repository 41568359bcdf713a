package api

import (
	"encoding/json"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestRefNamesThatAreNotUTF8StayDistinct(t *testing.T) {
	runWithHistory(t, func(t *testing.T, h *literalHistory) {
		for _, branch := range []string{"caf\u00e8", "caf\xe8", "caf\xe9"} {
			h.createBranch(t, branch, "")
		}
		var page struct {
			Refs []struct {
				Name []byte `json:"name_base64"`
			}
			Events []struct {
				Updates []struct {
					Name []byte `json:"ref_base64"`
				}
			}
		}
		for _, path := range []string{"/refs", "/events"} {
			require.NoError(t, json.Unmarshal(sendRequest(t.Context(), h.Instance, http.MethodGet, path, "").Body.Bytes(), &page))
		}
		for index, expected := range []string{"", "refs/heads/caf\xe8", "refs/heads/caf\xe9"} {
			assert.Equal(t, expected, string(page.Refs[index].Name))
			assert.Equal(t, expected, string(page.Events[index].Updates[0].Name))
		}
		assert.Contains(t, sendRequest(t.Context(), h.Instance, http.MethodGet, "/refs/heads/caf%E9", "").Body.String(), `"name_base64":"cmVmcy9oZWFkcy9jYWbp"`)
	})
}

func TestRefOfAnotherCategoryDoesNotShadowABranch(t *testing.T) {
	runWithHistory(t, func(t *testing.T, h *literalHistory) {
		id := h.createBranch(t, "notes/x", "")
		getBody := func(path string) string {
			return sendRequest(t.Context(), h.Instance, http.MethodGet, "/refs/"+path, "").Body.String()
		}
		assert.Contains(t, getBody("notes/x"), `"name":"refs/heads/notes/x"`)
		for _, name := range []string{"refs/notes/x", "refs/notes/y", "refs/refs/heads/notes/x"} {
			update := `{"updates": [{"ref": "` + name + `", "old": "", "new": "` + id.String() + `"}]}`
			require.Equal(t, http.StatusOK, sendRequest(t.Context(), h.Instance, http.MethodPost, "/refs", update).Code)
		}
		assert.Contains(t, getBody("notes/x"), `"name":"refs/notes/x"`)
		for path, expected := range map[string]string{
			"notes/y": "refs/notes/y", "refs/notes/x": "refs/notes/x", "heads/notes/x": "refs/heads/notes/x", "refs/heads/notes/x": "refs/heads/notes/x",
		} {
			assert.Contains(t, getBody(path), `"name":"`+expected+`"`)
		}
	})
}
