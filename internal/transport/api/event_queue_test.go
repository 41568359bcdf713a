package api

import (
	"fmt"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/admission/admissiontest"
	"github.com/veltrane/packlog/internal/repository/logevent"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestOnlyOnePageOfOldEventsWaitsAheadOfOtherReads(t *testing.T) {
	const readerCount = 20
	runWithHistory(t, func(t *testing.T, h *literalHistory) {
		id := h.createBranch(t, "main", "")
		for index := range 100 {
			h.Submit(testRepository, repostate.Operation{Push: &repostate.Push{Updates: []repostate.RefUpdate{{Name: fmt.Sprint("refs/heads/", index), New: id}}}})
		}
		ctx, memory := admissiontest.NewBusyContext(t, admission.Memory, time.Minute)
		var readers sync.WaitGroup
		for index := range readerCount {
			readers.Go(func() {
				response := sendRequest(ctx, h.Instance, http.MethodGet, fmt.Sprint("/events?limit=1000&after=", 1+index), "")
				assert.Equal(t, 100-index, strings.Count(response.Body.String(), `"kind":"push"`))
			})
		}
		time.Sleep(30 * time.Second)
		synctest.Wait()
		assert.Equal(t, 1, memory.GetUsage().WaitingCount)
		readers.Wait()
	})
}

func TestSelectionOfASharedPageTakesOneCopy(t *testing.T) {
	page := logevent.Page{Next: logevent.GetEndOfSlot(3), HasMore: true}
	for slot, actor := range []string{"selected", "other", "selected"} {
		event := logevent.Event{Slot: uint64(slot + 1), Actor: actor, Kind: "push", PushOptions: []string{strings.Repeat("<\n", 1<<20)}}
		page.Events = append(page.Events, logevent.NewFeedEvent(event))
	}
	encoded, selected := encodeEvents(page.Events), logevent.Filter{Actor: "selected"}.SelectEvents(page)
	expectedMessage := ""
	for _, event := range selected.Events {
		expectedMessage += fmt.Sprintf("id: %s\nevent: push\ndata: %s\n", event.ID, encodeJSON(event))
	}
	for expected, encode := range map[string]func() []byte{
		expectedMessage:              func() []byte { return encoded.formatMessage(selected.Events) },
		string(encodeJSON(selected)): func() []byte { return encoded.formatPage(selected) },
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		actual := encode()
		runtime.ReadMemStats(&after)
		require.True(t, expected == string(actual), "the encoding differs from that of encoding/json") //nolint:testifylint // A diff has megabytes.
		assert.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(len(expected)*3/2))
	}
	assert.JSONEq(t, `{"events":[],"next":"3","has_more":true}`, string(encoded.formatPage(logevent.Filter{Actor: "nobody"}.SelectEvents(page))))
}
