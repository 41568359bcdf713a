// Package commitpolicy decides when an instance writes a slot, lists uploads and
// probes the log. It has no I/O, clock or goroutine: package repolog passes in
// what it knows, and executes the actions. A policy affects latency and cost,
// never a verdict. docs/commit-protocol.md describes the roles.
package commitpolicy

import "time"

// Policy chooses the store requests of one instance for one repository.
type Policy interface {
	// ChooseAction returns the next action. Unless that is Wait or Stop, the
	// caller starts it and calls ChooseAction again at once, so actions overlap.
	ChooseAction(observation *Observation) *Action
	// HandleResult reports the end of an action. After a failed one the caller starts a new Policy.
	HandleResult(action *Action, result Result)
}

// Kind is the type of an Action.
type Kind string

const (
	// Wait pauses until Action.Until, a result, or any change of the Observation but its time.
	Wait Kind = "wait"
	// Stop means that the instance has no more work.
	Stop Kind = "stop"
	// Write proposes the backlog and the ready uploads in Action.Slot.
	Write Kind = "write"
	// Probe reads Action.Slot.
	Probe Kind = "probe"
	// CatchUp reads the log up to its head, however far that is.
	CatchUp Kind = "catch-up"
	// Rank lists one page of one range, with at most Action.MaxCount uploads, and adds them to the queue.
	Rank Kind = "rank"
	// List lists Action.Ranges in parallel, and adds each page to the queue.
	List Kind = "list"
	// ReadManifests starts the reads that Queue.CanRead reports. It has no result but a change of the queue.
	ReadManifests Kind = "read-manifests"
)

// Action is a step for the caller to execute.
type Action struct {
	Kind Kind
	// Until is zero if Wait has no deadline.
	Until time.Time
	Slot  uint64
	// Mark is what the written slot states.
	Mark Mark
	// IsEmpty makes Write create its slot for the Mark alone, without any decision.
	IsEmpty bool
	// IsDuplicated makes Write send two equal requests at once.
	IsDuplicated bool
	Ranges       []ExpiryRange
	// IncludesShards makes List cover every shard, and not only the first.
	IncludesShards bool
	// IsOverlapping is true of a List beside an earlier one. Each covers for a slow other, so it needs no hedge.
	IsOverlapping bool
	// IsBacklogged is true of a List that may be slow because of its length. A hedge would double the store's work.
	IsBacklogged bool
	// MaxCount limits the uploads of Rank or Write, unless it is 0.
	MaxCount int

	startedAt time.Time
	// listingInterval is the time since the previous List.
	listingInterval RoundTrips
	// coversWindow is true of a List of every upload that Slot may decide.
	coversWindow bool
}

// ExpiryRange selects the uploads with one expiry.
type ExpiryRange struct {
	Expiry uint64
	// IncludesLater adds those with every later expiry.
	IncludesLater bool
}

// Result is the outcome of an Action.
type Result struct {
	EndedAt time.Time
	// IsWon reports that Write has created its slot.
	IsWon bool
	// FoundCount is the number of uploads that List has added to the queue.
	FoundCount int
	Ranking    Ranking
}

// Ranking is the outcome of Rank.
type Ranking struct {
	// Rank is the number of undecided uploads that were listed before the instance's first.
	Rank        int
	IsOwnListed bool
	IsTruncated bool
}
