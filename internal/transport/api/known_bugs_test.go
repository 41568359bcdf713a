package api

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/git/object"
)

func TestRefNamesThatAreNotUTF8StayDistinct(t *testing.T) {
	var page struct{ Refs []map[string]any }
	runWithHistory(t, func(t *testing.T, h *literalHistory) {
		h.createBranch(t, "caf\xe8", "")
		h.createBranch(t, "caf\xe9", "")
		require.NoError(t, json.Unmarshal(sendRequest(t.Context(), h.Instance, http.MethodGet, "/refs", "").Body.Bytes(), &page))
	})
	require.Len(t, page.Refs, 2)
	page.Refs[0]["slot"] = page.Refs[1]["slot"]
	var violation error
	if maps.Equal(page.Refs[0], page.Refs[1]) {
		violation = errors.New("two refs have one name")
	}
	knownbug.ExpectFailure(t, violation, "one name")
}

func TestImportedInvalidGitmodulesCannotBeCopiedToTheRoot(t *testing.T) {
	var violation error
	runWithHistory(t, func(t *testing.T, h *literalHistory) {
		blobID := h.addObject(object.TypeBlob, "[submodule \"a\"]\npath = a\nurl = -a\n")
		h.createBranch(t, "main", formatEntry(object.ModeTree, "fixture", h.addObject(object.TypeTree, formatEntry(object.ModeFile, ".gitmodules", blobID))))
		if status := sendLimitedCommit(t, h, "new", fmt.Sprintf(`{"path": ".gitmodules", "id": "%s"}`, blobID)).Code; status != http.StatusBadRequest {
			violation = fmt.Errorf("the commit got status %d", status)
		}
	})
	knownbug.ExpectFailure(t, violation, "status 201")
}
