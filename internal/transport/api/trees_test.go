package api

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/odbtest"
)

func TestRecursivePageHoldsOnlyTheDirectoriesNearItsFiles(t *testing.T) {
	const depth, width, limit = 50, 2000, 300
	runWithHistory(t, func(t *testing.T, h *literalHistory) {
		entries := formatEntry(object.ModeFile, "file", h.addObject(object.TypeBlob, ""))
		for range depth {
			var parent strings.Builder
			childID := h.addObject(object.TypeTree, entries)
			for index := range width {
				parent.WriteString(formatEntry(object.ModeTree, fmt.Sprintf("%04d", index), childID))
			}
			entries = parent.String()
		}
		h.createBranch(t, "main", entries)
		var page struct{ Entries []struct{ Path string } }
		readPage := func() {
			response := sendRequest(t.Context(), h.Instance, http.MethodGet, fmt.Sprint("/tree?recursive=true&limit=", limit), "")
			require.NoError(t, json.Unmarshal(response.Body.Bytes(), &page))
		}
		readPage() // It fills the caches.
		assert.Less(t, odbtest.MeasureAllocation(readPage), int64(8*depth*len(entries)))
		require.Len(t, page.Entries, limit)
		for index, entry := range page.Entries {
			assert.Equal(t, fmt.Sprintf("%s%04d/file", strings.Repeat("0000/", depth-1), index), entry.Path)
		}
	})
}
