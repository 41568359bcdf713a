package maintenance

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

type counters struct {
	pendingMergeCount, pendingPackCount, pendingRepositoryCount     atomic.Int64
	mergeCount, supersededMergeCount, collectionCount, failureCount atomic.Int64
	prunedObjectCount, deletedKeyCount, deletedBytes, writtenBytes  atomic.Int64
}

// GetStats returns the current statistics.
func (m *Maintainer) GetStats() Stats {
	return Stats{
		UnoptimizedBytes:       m.sumBacklogs(),
		WrittenBytes:           m.stats.writtenBytes.Load(),
		PendingMergeCount:      m.stats.pendingMergeCount.Load(),
		PendingPackCount:       m.stats.pendingPackCount.Load(),
		PendingRepositoryCount: m.stats.pendingRepositoryCount.Load(),
		MergeCount:             m.stats.mergeCount.Load(),
		SupersededMergeCount:   m.stats.supersededMergeCount.Load(),
		CollectionCount:        m.stats.collectionCount.Load(),
		FailureCount:           m.stats.failureCount.Load(),
		PrunedObjectCount:      m.stats.prunedObjectCount.Load(),
		DeletedKeyCount:        m.stats.deletedKeyCount.Load(),
		DeletedBytes:           m.stats.deletedBytes.Load(),
	}
}

func (m *Maintainer) sumBacklogs() (byteCount int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, backlog := range m.backlogs {
		byteCount += backlog
	}
	return byteCount
}
