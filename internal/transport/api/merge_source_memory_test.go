package api

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/veltrane/packlog/internal/git/object"
)

func TestMergeReservesTheInflatedSizeOfASourceTag(t *testing.T) {
	runWithHistory(t, func(t *testing.T, h *literalHistory) {
		tip := h.createBranch(t, "main", "")
		tag := h.addObject(object.TypeTag, fmt.Sprintf("object %s\ntype commit\ntag v1\ntagger T <t> 1 +0000\n\n%s\n", tip, strings.Repeat("m", 16<<20)))
		h.createBranch(t, "other", "", tip)
		h.requireMemoryWait(t, 40<<20, http.MethodPost, "/merges", fmt.Sprintf(`{"ref": "main", "sources": ["%s"], "dry_run": true}`, tag))
	})
}
