package logevent

import (
	"fmt"
	"strings"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// QueueEntry is an entry of a merge queue, in an event and in the API.
type QueueEntry struct {
	ID  string `json:"id"`
	Ref string `json:"ref"`
	// Source is the revision that the request named, and SourceID the commit to which that was resolved.
	Source   string `json:"source"`
	SourceID string `json:"source_id"`
	Actor    string `json:"actor"`
	State    string `json:"state"`
	// Candidate is the commit that the branch would get, has got, or has not got because it failed. Base is the commit into which the source was merged.
	Candidate string   `json:"candidate,omitempty"`
	Base      string   `json:"base,omitempty"`
	Reason    string   `json:"reason,omitempty"`
	Paths     []string `json:"paths,omitempty"`
}

// NewQueueEntry describes status, of an entry for the branch refName.
func NewQueueEntry(refName string, status repostate.QueueStatus) QueueEntry {
	entry := QueueEntry{
		ID: status.ID.String(), Ref: refName, Source: status.Label, SourceID: status.Source.Commit.String(), Actor: status.Actor, State: status.State.String(),
	}
	if status.State == repostate.EntryQueued { // A conflict is provisional until the preceding entries have ended.
		return entry
	}
	entry.Reason, entry.Paths = status.Reason, status.Paths
	if status.State != repostate.EntryCanceled {
		entry.Candidate, entry.Base = status.Candidate.String(), status.Base.String()
	}
	return entry
}

func listQueueEntries(change *repostate.QueueChange) (entries []QueueEntry) {
	for _, status := range change.ListStatuses() {
		entries = append(entries, NewQueueEntry(change.Ref, status))
	}
	return entries
}

// FormatText returns the entry as one line without its end.
func (e QueueEntry) FormatText() string {
	fields := []string{e.ID, fmt.Sprintf("%-8s", e.State), quoteIfUnsafe(e.Actor), quoteIfUnsafe(e.Source) + " into " + quoteIfUnsafe(e.Ref)}
	for _, detail := range append([]string{e.Candidate, e.Reason}, e.Paths...) {
		if detail != "" {
			fields = append(fields, quoteIfUnsafe(detail))
		}
	}
	return strings.Join(fields, "  ")
}

func (e QueueEntry) countTextBytes() int {
	return len(e.ID) + len(e.Ref) + len(e.Source) + len(e.SourceID) + len(e.Actor) + len(e.Candidate) + len(e.Base) + len(e.Reason) + len(strings.Join(e.Paths, `","`))
}
