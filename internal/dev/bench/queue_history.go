package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/dev/gitclient"
	"github.com/veltrane/packlog/internal/repository/logevent"
)

// errQueueDrained ends the event stream after the outcome of the last entry.
var errQueueDrained = errors.New("every entry has ended")

// queuedSource is what the agents and CI know about one source.
type queuedSource struct {
	isBroken bool
	// entryID, candidate and outcome are empty until an event has them.
	entryID, candidate, outcome string
	// addedAt and reportedAt are the starts of the queue call and of the last check call.
	addedAt, reportedAt time.Time
}

// queueHistory checks the events of a merge queue against the results that CI has sent. It is safe for concurrent use.
type queueHistory struct {
	branch gitclient.Ref

	mutex   sync.Mutex
	sources []queuedSource
	// openIndexes holds the sources of the open entries, in the order of their additions.
	openIndexes []int
	// isBrokenByCandidate tells whether a candidate contains a broken source. hasPassed holds those for which CI has sent a success.
	isBrokenByCandidate, hasPassed map[string]bool
	branchValue                    string
	updateCount, endedCount        int
	// lastReportAt is the latest reportedAt of an ended entry, and failedAt the time of the last event of a failure.
	lastReportAt, failedAt time.Time
}

func newQueueHistory(branch gitclient.Ref, sourceCount int) *queueHistory {
	return &queueHistory{
		branch: branch, branchValue: branch.ID.String(), sources: make([]queuedSource, sourceCount),
		isBrokenByCandidate: map[string]bool{}, hasPassed: map[string]bool{},
	}
}

func (h *queueHistory) recordAddition(index int) (startedAt time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.sources[index].addedAt = time.Now()
	return h.sources[index].addedAt
}

// recordResult returns the state that CI is about to report, or "" if candidate is no longer that of the source at index.
func (h *queueHistory) recordResult(index int, candidate string) (state string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	source := &h.sources[index]
	if source.candidate != candidate {
		return ""
	}
	if source.reportedAt = time.Now(); h.isBrokenByCandidate[candidate] {
		return "failure"
	}
	h.hasPassed[candidate] = true
	return "success"
}

// listMergedPaths returns, sorted, the files of the sources whose entries are merged.
func (h *queueHistory) listMergedPaths() (paths []string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for index, source := range h.sources {
		if source.outcome == "merged" {
			paths = append(paths, getQueuePath(index))
		}
	}
	slices.Sort(paths)
	return paths
}

// handleEvent returns the position after the event in data, and errQueueDrained or a violation of the queue's promise.
func (l *queueLoad) handleEvent(ctx context.Context, data []byte) (position string, _ error) {
	var event logevent.Event
	if err := json.Unmarshal(data, &event); err != nil {
		return "", err
	}
	h := l.history
	h.mutex.Lock()
	defer h.mutex.Unlock()
	err := h.checkUpdates(event.Updates)
	for index := 0; err == nil && index < len(event.Queue); index++ {
		err = l.handleEntry(ctx, event.Queue[index], event.Time)
	}
	if err == nil && h.endedCount == len(h.sources) {
		err = errQueueDrained
	}
	return eventPosition{event.Slot, event.Index}.String(), err
}

// checkUpdates requires that every new value of the branch has passed.
func (h *queueHistory) checkUpdates(updates []logevent.RefUpdate) error {
	for _, update := range updates {
		if update.Ref != h.branch.Name {
			continue
		}
		if update.Old != h.branchValue || !h.hasPassed[update.New] {
			return fmt.Errorf("%s moved from %s to %s: expected a move from %s to a commit that CI has passed", update.Ref, update.Old, update.New, h.branchValue)
		}
		h.branchValue = update.New
		h.updateCount++
	}
	return nil
}

func (l *queueLoad) handleEntry(ctx context.Context, entry logevent.QueueEntry, slotTime time.Time) error {
	h := l.history
	index, err := strconv.Atoi(strings.TrimPrefix(entry.Source, queueDirectory+"/"))
	if err != nil {
		return err
	}
	source := &h.sources[index]
	switch {
	case source.entryID == "":
		source.entryID, h.openIndexes = entry.ID, append(h.openIndexes, index)
	case source.entryID != entry.ID || source.outcome != "":
		return fmt.Errorf("source %s has a second entry, or a change after its outcome: %+v", entry.Source, entry)
	case entry.State == "testing":
		if source.candidate == "" {
			l.recordDelays("entry to candidate", source.addedAt, slotTime)
		} else {
			l.results.recordOperation("failure to next candidate", h.failedAt, nil)
		}
		source.candidate, h.isBrokenByCandidate[entry.Candidate] = entry.Candidate, source.isBroken || h.isBrokenByCandidate[entry.Base]
		l.clients.Go(func() { l.testCandidate(ctx, index, entry.Candidate) })
	default:
		if err := h.recordOutcome(index, entry); err != nil {
			return err
		}
		if <-l.openEntries; entry.State == "merged" {
			l.recordDelays("last check to landing", h.lastReportAt, slotTime)
		}
	}
	return nil
}

// recordDelays records the time from startedAt until the event that has just arrived, and until slotTime, which excludes the polling of the event stream.
func (l *queueLoad) recordDelays(operation string, startedAt, slotTime time.Time) {
	l.results.recordOperation(operation, startedAt, nil)
	l.results.recordOperation(operation+", by slot time", time.Now().Add(-max(0, slotTime.Sub(startedAt))), nil)
}

// recordOutcome requires that the entries end in their order, and that exactly the broken sources fail.
func (h *queueHistory) recordOutcome(index int, entry logevent.QueueEntry) error {
	source, expectedState := &h.sources[index], "merged"
	if source.isBroken {
		expectedState, h.failedAt = "failed", time.Now()
	}
	if entry.State != expectedState || index != h.openIndexes[0] {
		return fmt.Errorf("entry %+v has ended: expected the state %s, and the entry of %s first", entry, expectedState, getQueueBranch(h.openIndexes[0]))
	}
	if source.reportedAt.After(h.lastReportAt) {
		h.lastReportAt = source.reportedAt
	}
	source.outcome, source.candidate, h.openIndexes = entry.State, "", h.openIndexes[1:]
	h.endedCount++
	return nil
}
