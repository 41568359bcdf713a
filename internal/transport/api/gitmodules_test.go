package api

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/git/object"
)

func TestImportedInvalidGitmodulesCannotBeCopiedToTheRoot(t *testing.T) {
	runWithHistory(t, func(t *testing.T, h *literalHistory) {
		blobID := h.addObject(object.TypeBlob, "[submodule \"a\"]\npath = a\nurl = -a\n")
		h.createBranch(t, "main", formatEntry(object.ModeTree, "fixture", h.addObject(object.TypeTree, formatEntry(object.ModeFile, ".gitmodules", blobID))))
		assert.Equal(t, http.StatusBadRequest, sendLimitedCommit(t, h, "root", fmt.Sprintf(`{"path": ".gitmodules", "id": "%s"}`, blobID)).Code)
		move := fmt.Sprintf(`{"path": "fixture", "delete": true}, {"path": "moved/.gitmodules", "id": "%s"}, {"path": "moved/file", "content": ""}`, blobID)
		assert.Equal(t, http.StatusCreated, sendLimitedCommit(t, h, "moved", move).Code)
	})
}
