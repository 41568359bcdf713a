package api

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/process/admission"
)

func TestRepeatedFieldIsRefused(t *testing.T) {
	runWithHistory(t, func(t *testing.T, h *literalHistory) {
		id := h.createBranch(t, "main", "")
		for _, body := range []string{
			`{"updates": [{"ref": "a", "old": "", "new": "ID"}], "updates": [{"ref": "b", "old": "", "new": "ID"}]}`,
			`{"updates": [{"ref": "a", "old": "", "new": "ID"}], "Updates": [{"ref": "c", "old": "", "new": "ID"}]}`,
			`{"updates": [{"ref": "a", "old": "", "new": "ID"}, {"ref": "d", "old": "ID", "\u006fld": "", "new": "ID"}]}`,
		} {
			response := sendRequest(t.Context(), h.Instance, http.MethodPost, "/refs", strings.ReplaceAll(body, "ID", id.String()))
			assert.Equal(t, http.StatusBadRequest, response.Code, body)
			assert.Contains(t, response.Body.String(), "is repeated", body)
		}
		body := fmt.Sprintf(`{"push_options": ["updates", "updates"], "updates": [{"ref": "ref", "old": "", "new": "%s"}, {"ref": "old", "old": "", "new": "%[1]s"}]}`, id)
		assert.Equal(t, http.StatusOK, sendRequest(t.Context(), h.Instance, http.MethodPost, "/refs", "\ufeff"+body).Code)
		assert.Equal(t, 3, h.Sync(testRepository).Refs.Len())
	})
}

// sendLimitedCommit sends changes to a server that gives one request at most 12 MiB.
func sendLimitedCommit(t *testing.T, h *literalHistory, branch, changes string) *httptest.ResponseRecorder {
	budget := admission.NewBudget(admission.BudgetOptions{
		Pools: map[admission.Resource]admission.PoolOptions{admission.Memory: {Capacity: 24 << 20}}, MaxRequestMemory: 12 << 20,
	})
	body := fmt.Sprintf(`{"ref": %q, "old": "", "message": "m", "changes": [%s]}`, branch, changes)
	return sendRequest(budget.NewContext(t.Context(), testRepository, admission.High), h.Instance, http.MethodPost, "/commits", body)
}

func TestElementsOfABodyCountTowardsItsMemory(t *testing.T) {
	runWithHistory(t, func(t *testing.T, h *literalHistory) {
		h.createBranch(t, "main", "")
		for _, element := range []string{"{},", "0,", "null,"} {
			assert.Equal(t, http.StatusRequestEntityTooLarge, sendLimitedCommit(t, h, "new", strings.Repeat(element, 100_000)+"{}").Code, element)
		}
		assert.Equal(t, http.StatusCreated, sendLimitedCommit(t, h, "new", `{"path": "a", "content": "\\\"`+strings.Repeat("{},", 100_000)+`"}`).Code)
	})
}

func TestRewrittenDirectoriesCountTowardsTheMemoryOfACommit(t *testing.T) {
	runWithHistory(t, func(t *testing.T, h *literalHistory) {
		var entries strings.Builder
		blobID := h.addObject(object.TypeBlob, "")
		for index := range 40_000 {
			entries.WriteString(formatEntry(object.ModeFile, fmt.Sprintf("%05d", index), blobID))
		}
		h.createBranch(t, "main", formatEntry(object.ModeTree, "large", h.addObject(object.TypeTree, entries.String())))
		var deepChanges []string
		for index := range 30 {
			deepChanges = append(deepChanges, fmt.Sprintf(`{"path": "%d%s", "content": ""}`, index, strings.Repeat("/d", 1000)))
		}
		assert.Equal(t, http.StatusRequestEntityTooLarge, sendLimitedCommit(t, h, "a", `{"path": "large/new", "content": ""}`).Code)
		assert.Equal(t, http.StatusRequestEntityTooLarge, sendLimitedCommit(t, h, "b", strings.Join(deepChanges, ",")).Code)
		assert.Equal(t, http.StatusCreated, sendLimitedCommit(t, h, "c", `{"path": "small/new", "content": ""}`).Code)
	})
}

func TestCommitDeletesADirectoryTogetherWithItsFile(t *testing.T) {
	runWithHistory(t, func(t *testing.T, h *literalHistory) {
		blobID := h.addObject(object.TypeBlob, "")
		directoryID := h.addObject(object.TypeTree, formatEntry(object.ModeFile, "x", blobID)+formatEntry(object.ModeFile, "y", blobID))
		h.createBranch(t, "main", formatEntry(object.ModeTree, "d", directoryID))
		response := sendLimitedCommit(t, h, "new", `{"path": "d/x", "delete": true}, {"path": "d", "delete": true}`)
		assert.Contains(t, response.Body.String(), `"tree":"`+object.SHA1.HashObject(object.TypeTree, nil).String())
	})
}

func TestLocalTimeBefore1970IsRefused(t *testing.T) {
	runWithHistory(t, func(t *testing.T, h *literalHistory) {
		h.createBranch(t, "main", "")
		for index, test := range []struct {
			time           string
			expectedStatus int
		}{{"1969-12-31T19:00:00-05:00", http.StatusBadRequest}, {"1970-01-01T00:00:00+01:00", http.StatusBadRequest}, {"1970-01-01T00:00:00-05:00", http.StatusCreated}} {
			body := fmt.Sprintf(`{"ref": "%d", "old": "", "message": "m", "author": {"name": "a", "time": %q}}`, index, test.time)
			assert.Equal(t, test.expectedStatus, sendRequest(t.Context(), h.Instance, http.MethodPost, "/commits", body).Code, test.time)
		}
	})
}
