package job

import "sync/atomic"

// Stats describes the maintenance of one process.
type Stats struct {
	// PendingMergeCount and PendingPackCount are the backlog of compaction: the
	// background merges that are queued or running, and their input packs.
	PendingMergeCount int64
	PendingPackCount  int64
	// PendingRepositoryCount is the backlog of sweeps: the repositories that
	// this process has claimed and not yet collected.
	PendingRepositoryCount int64
	// UnoptimizedBytes is the size of the unoptimized packs of the repositories in which this process has seen a repack due.
	// For a busy repository, it counts only the objects that a promotion of this process has found.
	UnoptimizedBytes int64

	// The other fields are totals since the process started.
	MergeCount           int64
	SupersededMergeCount int64
	CollectionCount      int64
	FailureCount         int64
	PrunedObjectCount    int64
	DeletedKeyCount      int64
	DeletedBytes         int64
	// WrittenBytes is the size of the packs that merges, repacks and prunings have built.
	WrittenBytes int64
}

// Counters holds the fields of Stats that jobs update.
type Counters struct {
	PendingMergeCount, PendingPackCount, PendingRepositoryCount     atomic.Int64
	MergeCount, SupersededMergeCount, CollectionCount, FailureCount atomic.Int64
	PrunedObjectCount, DeletedKeyCount, DeletedBytes, WrittenBytes  atomic.Int64
}

// LoadStats returns the current values.
func (c *Counters) LoadStats() Stats {
	return Stats{
		WrittenBytes:           c.WrittenBytes.Load(),
		PendingMergeCount:      c.PendingMergeCount.Load(),
		PendingPackCount:       c.PendingPackCount.Load(),
		PendingRepositoryCount: c.PendingRepositoryCount.Load(),
		MergeCount:             c.MergeCount.Load(),
		SupersededMergeCount:   c.SupersededMergeCount.Load(),
		CollectionCount:        c.CollectionCount.Load(),
		FailureCount:           c.FailureCount.Load(),
		PrunedObjectCount:      c.PrunedObjectCount.Load(),
		DeletedKeyCount:        c.DeletedKeyCount.Load(),
		DeletedBytes:           c.DeletedBytes.Load(),
	}
}
