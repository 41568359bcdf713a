package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/veltrane/packlog/internal/maintenance"
)

// AddMaintenance reports the backlog and the totals of an instance's maintenance.
func (m *Metrics) AddMaintenance(getStats func() maintenance.Stats) {
	addBacklog := func(kind string, getValue func() int64) {
		m.addGauge("maintenance_backlog", "Maintenance that this instance has queued or is running.", prometheus.Labels{"kind": kind}, getValue)
	}
	addBacklog("merges", func() int64 { return getStats().PendingMergeCount })
	addBacklog("packs", func() int64 { return getStats().PendingPackCount })
	addBacklog("repositories", func() int64 { return getStats().PendingRepositoryCount })
	m.addGauge("maintenance_unoptimized_bytes", "Bytes that await a repack or a promotion, in the repositories that this instance watches.", nil,
		func() int64 { return getStats().UnoptimizedBytes })
	m.addTotal("maintenance_written_bytes_total", "Packs that merges, repacks and prunings have built.", nil, func() int64 { return getStats().WrittenBytes })

	addMerges := func(result string, getValue func() int64) {
		m.addTotal("maintenance_merges_total", "Merges and repacks.", prometheus.Labels{"result": result}, getValue)
	}
	addMerges("accepted", func() int64 { return getStats().MergeCount })
	addMerges("superseded", func() int64 { return getStats().SupersededMergeCount })
	m.addTotal("maintenance_collections_total", "Collections of one repository.", nil, func() int64 { return getStats().CollectionCount })
	m.addTotal("maintenance_failures_total", "Failed merges, collections and sweeps.", nil, func() int64 { return getStats().FailureCount })
	m.addTotal("maintenance_pruned_objects_total", "Unreachable git objects dropped.", nil, func() int64 { return getStats().PrunedObjectCount })
	m.addTotal("maintenance_deleted_keys_total", "Keys deleted from the bucket.", nil, func() int64 { return getStats().DeletedKeyCount })
	m.addTotal("maintenance_deleted_bytes_total", "Bytes deleted from the bucket.", nil, func() int64 { return getStats().DeletedBytes })
}
