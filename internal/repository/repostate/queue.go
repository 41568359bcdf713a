package repostate

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
)

const (
	// QueueRefPrefix starts the refs that keep the sources and the candidates of open entries reachable. Only a QueueChange updates them.
	QueueRefPrefix = "refs/merge-queue/"
	// maxQueueEntryCount bounds the open entries of a repository.
	maxQueueEntryCount = 2000
)

// QueueEntryID identifies an entry. It is random, and a key of State.RequestIndex once the entry has ended.
type QueueEntryID RequestID

func (id QueueEntryID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// ParseQueueEntryID is the inverse of QueueEntryID.String. It ignores letter case.
func ParseQueueEntryID(text string) (_ QueueEntryID, isValid bool) {
	number, err := strconv.ParseUint(text, 16, 64)
	return QueueEntryID(number), err == nil && len(text) == 16
}

// GetSourceRef returns the name of the ref that holds QueueEntry.GetSourceRefID.
func (id QueueEntryID) GetSourceRef() string { return QueueRefPrefix + id.String() + "/source" }

// GetCandidateRef returns the name of the ref that holds QueueStatus.Candidate.
func (id QueueEntryID) GetCandidateRef() string { return QueueRefPrefix + id.String() + "/candidate" }

// QueueEntryState is the phase of an entry.
type QueueEntryState uint8

// The values are stored in the bucket. Those from EntryMerged on are final.
const (
	// EntryQueued means that the entry has no candidate. With a Base, its source conflicts with that commit.
	EntryQueued QueueEntryState = iota
	EntryTesting
	EntryMerged
	EntryFailed
	EntryConflict
	EntryCanceled
)

func (s QueueEntryState) String() string {
	return [...]string{"queued", "testing", "merged", "failed", "conflict", "canceled"}[s]
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (s *QueueEntryState) UnmarshalCBOR(data []byte) error {
	return decodeEnumeration(data, s, EntryCanceled)
}

// QueueStatus describes an entry after one step, completely enough for an event.
type QueueStatus struct {
	ID    QueueEntryID `cbor:"1,keyasint"`
	Actor string       `cbor:"2,keyasint,omitempty"`
	// Label is that of the MergeSource.
	Label  string          `cbor:"3,keyasint"`
	Source MergedSource    `cbor:"4,keyasint"`
	State  QueueEntryState `cbor:"5,keyasint,omitempty"`
	// Candidate is Source merged into Base. It equals Base if that has the changes already, and is zero after a conflict.
	Base      object.ID `cbor:"6,keyasint,omitzero"`
	Candidate object.ID `cbor:"7,keyasint,omitzero"`
	// Reason and Paths explain a conflict, a failure or a cancellation.
	Reason string   `cbor:"8,keyasint,omitempty"`
	Paths  []string `cbor:"9,keyasint,omitempty"`
	// TrustedBranches is nil unless the build has checked denied paths. The build is outdated once it no longer holds.
	TrustedBranches *TrustedBranches `cbor:"10,keyasint,omitempty"`
}

// NewEnded returns the status with which the entry ends in state.
func (s QueueStatus) NewEnded(state QueueEntryState, reason string) QueueStatus {
	s.State, s.Reason, s.TrustedBranches = state, reason, nil
	if state != EntryConflict {
		s.Paths = nil
	}
	return s
}

// QueueEntry is an open request to merge one source. States share it, so it is replaced and never modified.
type QueueEntry struct {
	QueueStatus `cbor:"1,keyasint"`
	// MessageTag, unless zero, is a tag of the source whose message is that of the new commit. Unlike a slot, an object can be purged.
	MessageTag    object.ID `cbor:"2,keyasint,omitzero"`
	DeletesSource bool      `cbor:"3,keyasint,omitempty"`
	// The remaining fields are those of a MergeRequest and its MergeSource. Credential is nil for a command that writes to the bucket directly.
	CreatedAt       Timestamp        `cbor:"4,keyasint"`
	ObservedSlot    uint64           `cbor:"5,keyasint"`
	Method          MergeMethod      `cbor:"6,keyasint,omitempty"`
	Credential      *MergeCredential `cbor:"7,keyasint,omitempty"`
	DeniedPaths     []string         `cbor:"8,keyasint,omitempty"`
	MaxBlobSize     int64            `cbor:"9,keyasint,omitempty"`
	Author          string           `cbor:"10,keyasint,omitempty"`
	ForkCreatedSlot uint64           `cbor:"11,keyasint,omitempty"`
	// RequiresAdmission means that the entry was added by a server with an admission service. No rule reads it.
	RequiresAdmission bool `cbor:"255,keyasint,omitempty"`
}

// GetSourceRefID returns the value of the entry's source ref.
func (e *QueueEntry) GetSourceRefID() object.ID { return cmp.Or(e.MessageTag, e.Source.Commit) }

// Queue holds the open entries of one branch, in the order in which they land. It is never empty, and is replaced and never modified.
type Queue struct {
	Ref     string        `cbor:"1,keyasint"`
	Entries []*QueueEntry `cbor:"2,keyasint"`
	// FirstEntrySince is when Entries[0] took that index or was last built. Its timeout counts from then. No rule reads it.
	FirstEntrySince Timestamp `cbor:"3,keyasint,omitempty"`
	// StepSlot is the last slot that built or ended an entry.
	StepSlot uint64 `cbor:"4,keyasint,omitempty"`
}

func areQueuesWellFormed(queues []*Queue) bool {
	return !slices.ContainsFunc(queues, func(queue *Queue) bool {
		return queue == nil || len(queue.Entries) == 0 || slices.Contains(queue.Entries, nil)
	})
}

// GetQueue returns the queue of the branch refName, which has no entries if the state has none.
func (m *Metadata) GetQueue(refName string) *Queue {
	for _, queue := range m.Queues {
		if queue.Ref == refName {
			return queue
		}
	}
	return &Queue{Ref: refName}
}

// FindQueueEntry returns the queue that has the open entry id and its index there, or nil.
func (m *Metadata) FindQueueEntry(id QueueEntryID) (_ *Queue, index int) {
	for _, queue := range m.Queues {
		if index := slices.IndexFunc(queue.Entries, func(entry *QueueEntry) bool { return entry.ID == id }); index >= 0 {
			return queue, index
		}
	}
	return nil, 0
}

func (m *Metadata) countQueueEntries() (entryCount int) {
	for _, queue := range m.Queues {
		entryCount += len(queue.Entries)
	}
	return entryCount
}

// IsQueueRef reports whether name is the source ref or the candidate ref of an open entry.
func (m *Metadata) IsQueueRef(name string) bool {
	if len(m.Queues) == 0 || !strings.HasPrefix(name, QueueRefPrefix) {
		return false
	}
	idText, _, _ := strings.Cut(name[len(QueueRefPrefix):], "/")
	id, _ := ParseQueueEntryID(idText)
	queue, _ := m.FindQueueEntry(id)
	return queue != nil && (name == id.GetSourceRef() || name == id.GetCandidateRef())
}

// ListRefsWithoutQueues returns the refs of a fork or a restored repository, which starts without entries.
func (v RefView) ListRefsWithoutQueues() []Ref {
	return slices.DeleteFunc(slices.Collect(v.All()), func(ref Ref) bool { return v.IsQueueRef(ref.Name) })
}

// InheritQueues adds the entries and the checks of the renamed repository to c, a result of renamed.NewCopy.
func (c *Create) InheritQueues(renamed RefView) {
	c.Queues, c.Checks = renamed.Queues, slices.Collect(renamed.Checks.All())
	if len(c.Queues) > 0 {
		c.Refs = slices.Collect(renamed.All())
	}
}

// adoptQueues outdates every build, so that CI learns of each candidate under the new name.
func (s draftState) adoptQueues(create *Create) {
	for _, check := range create.Checks {
		s.addCheck(check.Key, check.State, "")
	}
	for _, inherited := range create.Queues {
		queue := &Queue{Ref: inherited.Ref, FirstEntrySince: s.Time}
		for _, original := range inherited.Entries {
			entry := *original
			entry.ObservedSlot, entry.Base = s.Slot, object.ID{}
			queue.Entries = append(queue.Entries, &entry)
		}
		s.setQueue(queue)
	}
}

// setQueue replaces the queue of the same branch, or removes that if queue has no entries.
func (s draftState) setQueue(queue *Queue) {
	s.Queues = copyWithout(s.Queues, func(other *Queue) bool { return other.Ref == queue.Ref })
	if len(queue.Entries) > 0 {
		s.Queues = append(s.Queues, queue)
		slices.SortFunc(s.Queues, func(left, right *Queue) int { return strings.Compare(left.Ref, right.Ref) })
	}
}

// EstimateQueueSize returns the heap bytes of the open entries and of the expiring tables.
func (s *State) EstimateQueueSize() int64 {
	const bytesPerEntry, bytesPerRecord = 1024, 80
	return int64(s.countQueueEntries()*bytesPerEntry + s.CountExpiringRecords()*bytesPerRecord)
}
