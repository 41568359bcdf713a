package api

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/admission/admissiontest"
	"github.com/veltrane/packlog/internal/transport/auth"
)

const smallCommitBody = `{"ref": "topic", "old": "", "message": "m", "changes": [{"path": "new", "content": "y"}]}`

func (h *literalHistory) addFileEntry(name, content string) string {
	return formatEntry(object.ModeFile, name, h.addObject(object.TypeBlob, content))
}

// nestEntries returns the root entries of a tree that has entries in the returned directory, whose names have 200 bytes.
func (h *literalHistory) nestEntries(entries string, depth int) (rootEntries, directory string) {
	name := strings.Repeat("d", 200)
	for range depth {
		entries = formatEntry(object.ModeTree, name, h.addObject(object.TypeTree, entries))
	}
	return entries, strings.Repeat(name+"/", depth)
}

// requireMemoryWait requires that the request succeeds, but only once more than freeMemory is available.
func (h *literalHistory) requireMemoryWait(t *testing.T, freeMemory int64, method, path, body string) {
	const capacity, busyTime = 1 << 30, time.Minute
	ctx, pool := admissiontest.NewContext(t, admission.Memory, capacity)
	lease, err := pool.Acquire(t.Context(), capacity-freeMemory)
	require.NoError(t, err)
	startedAt := time.Now()
	time.AfterFunc(busyTime, lease.Release)
	response := sendRequest(ctx, h.Instance, method, path, body)
	require.Less(t, response.Code, http.StatusMultipleChoices, "%.100s: %.300s", path, response.Body)
	require.GreaterOrEqual(t, time.Since(startedAt), busyTime, "%.100s", path)
	require.Equal(t, admission.Usage{Capacity: capacity}, pool.GetUsage())
}

func (h *literalHistory) serveRead(ctx context.Context, response http.ResponseWriter, path string) {
	handler := NewHandler(Options{Authenticator: auth.NewAuthenticator(nil, auth.ScopeAdmin), Repositories: h.Node.Repositories})
	handler.ServeHTTP(response, httptest.NewRequestWithContext(ctx, http.MethodGet, BasePath+"/repositories/"+testRepository+path, nil))
}

func TestCommitReservesTheMemoryOfAttributes(t *testing.T) {
	runWithHistory(t, func(t *testing.T, h *literalHistory) {
		h.createBranch(t, "main", h.addFileEntry(".gitattributes", strings.Repeat("*.txt text\n", 100_000)))
		h.requireMemoryWait(t, 10<<20, http.MethodPost, "/commits", smallCommitBody)
	})
}

func TestEveryListOfFilesLimitsThePathLength(t *testing.T) {
	for pathLength, expectedStatus := range map[int]int{4096: http.StatusOK, 4097: http.StatusRequestEntityTooLarge} {
		runWithHistory(t, func(t *testing.T, h *literalHistory) {
			entries, _ := h.nestEntries(h.addFileEntry(strings.Repeat("f", pathLength-201), "text\n"), 1)
			h.createBranch(t, "main", entries)
			for _, path := range []string{"/grep?pattern=text", "/tree?recursive", "/changes", "/changes?renames", "/diff"} {
				assert.Equal(t, expectedStatus, sendRequest(t.Context(), h.Instance, http.MethodGet, path, "").Code, path)
			}
		})
	}
}

// writeSizeRecorder records the longest write, which shows how much of the body was in memory.
type writeSizeRecorder struct {
	*httptest.ResponseRecorder
	maxWriteSize int
}

func (r *writeSizeRecorder) Write(data []byte) (int, error) {
	r.maxWriteSize = max(r.maxWriteSize, len(data))
	return r.ResponseRecorder.Write(data)
}

func TestLargeBlameIsStreamedWithItsETag(t *testing.T) {
	const lineCount = 3000
	runWithHistory(t, func(t *testing.T, h *literalHistory) {
		var commits []object.ID
		var directory string
		for version := range 2 {
			var content strings.Builder
			for line := range lineCount {
				fmt.Fprintln(&content, line, version*(line%2))
			}
			var entries string
			entries, directory = h.nestEntries(h.addFileEntry("file", content.String()), 10)
			commits = append(commits, h.createBranch(t, fmt.Sprint("version-", version), entries, commits...))
		}
		path, response := "/blame?revision=version-1&path="+directory+"file", &writeSizeRecorder{ResponseRecorder: httptest.NewRecorder()}
		h.serveRead(t.Context(), response, path)

		require.Equal(t, http.StatusOK, response.Code)
		assert.Less(t, response.maxWriteSize, 2<<20)
		assert.Equal(t, strconv.Itoa(response.Body.Len()), response.Header().Get("Content-Length"))
		assert.Equal(t, "application/json", response.Header().Get("Content-Type"))
		etag := computeETag(response.Body.Bytes())
		assert.Equal(t, etag, response.Header().Get("ETag"))
		assert.Equal(t, http.StatusNotModified, sendRequest(t.Context(), h.Instance, http.MethodGet, path, "", "If-None-Match", etag).Code)
		type blameRange struct {
			Line         int
			Commit, Path string
		}
		var blame struct {
			Ranges  []blameRange
			Commits []any
		}
		require.NoError(t, json.Unmarshal(response.Body.Bytes(), &blame))
		require.Len(t, blame.Ranges, lineCount)
		assert.Len(t, blame.Commits, len(commits))
		for index, actual := range blame.Ranges {
			require.Equal(t, blameRange{index + 1, commits[index%2].String(), directory + "file"}, actual)
		}
	})
}
