package api

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/repository/keys"
)

func TestScanOfALostLastSlotAsksForARetry(t *testing.T) {
	for _, call := range []struct {
		method, path, body string
		expectedStatus     int
	}{
		{http.MethodGet, "/events", "", http.StatusOK},
		{http.MethodPost, "/restore-ref", `{"ref": "b", "slot": 1}`, http.StatusNotFound},
	} {
		runWithHistory(t, func(t *testing.T, h *literalHistory) {
			h.createTopicBranches(t)
			lastSlot := h.Sync(testRepository).Slot
			require.NoError(t, h.Recorder.Delete(t.Context(), keys.GetSlotKey(testRepository, lastSlot), keys.GetLatestKey(testRepository)))
			for _, expected := range []int{http.StatusServiceUnavailable, call.expectedStatus} {
				assert.Equal(t, expected, sendRequest(t.Context(), h.Instance, call.method, call.path, call.body).Code, call.path)
			}
		})
	}
}

func TestReadOfAQuietLogDetectsASilentLoss(t *testing.T) {
	for _, path := range []string{"", "/refs", "/commits", "/tree"} {
		runWithHistory(t, func(t *testing.T, h *literalHistory) {
			h.createTopicBranches(t)
			time.Sleep(time.Second)
			lastSlot := h.Sync(testRepository).Slot
			require.NoError(t, h.Recorder.Delete(t.Context(), keys.GetSlotKey(testRepository, lastSlot), keys.GetLatestKey(testRepository)))
			assert.Equal(t, http.StatusServiceUnavailable, sendRequest(t.Context(), h.Instance, http.MethodGet, path, "").Code, path)
		})
	}
}
