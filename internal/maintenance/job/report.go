package job

import (
	"time"

	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Report is the summary of one collection, or in a dry run its plan.
type Report struct {
	Repository reponame.Name `json:"repository"`
	// Slot is the last slot that the collection saw.
	Slot uint64 `json:"slot"`
	// PrunedObjectCount counts the unreachable git objects that were dropped.
	PrunedObjectCount int `json:"pruned_objects"`
	// InheritedObjectCount counts the unreachable git objects that stay,
	// because they are in packs that the repository shares with its source.
	InheritedObjectCount int `json:"unreachable_inherited_objects"`
	MergedPackCount      int `json:"merged_packs"`
	ReleasedPinCount     int `json:"released_pins"`
	// Deleted is the garbage that left the bucket.
	Deleted Usage `json:"deleted"`
	// Deferred is the garbage that waits for the grace period.
	Deferred Usage `json:"deferred"`
	// Pinned is the packs that stay only for forks or for restoring the repository.
	Pinned Usage `json:"pinned"`
	Live   Usage `json:"live"`
	// DueAt is the time of the marker under due/ for the remaining work, if one was needed.
	DueAt time.Time `json:"due_at,omitzero"`
}

// Usage is a number of stored objects and their total size.
type Usage struct {
	KeyCount int   `json:"keys"`
	Bytes    int64 `json:"bytes"`
}

// Add adds other to u.
func (u *Usage) Add(other Usage) {
	u.KeyCount += other.KeyCount
	u.Bytes += other.Bytes
}

func (u *Usage) AddKey(size int64) { u.Add(Usage{KeyCount: 1, Bytes: size}) }

// Observer receives the events of collections, possibly concurrently. Nil fields are skipped.
type Observer struct {
	// OnPruned gets a state that follows the release of deletions and the pruning of a collection.
	OnPruned func(*repostate.State)
	// OnProgress receives a one-line description of each step before it starts.
	OnProgress func(name reponame.Name, message string)
	// OnBacklog receives a repository whose backlog has groups that other instances could repack.
	OnBacklog func(name reponame.Name)
	// OnReport receives the result of each repository's collection.
	OnReport func(Report, error)
}
