package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/odb"
)

// AddCaches reports the sizes and hit counts of an instance's caches.
func (m *Metrics) AddCaches(objects *odb.Cache, repositories *repository.Manager) {
	addLookups := func(cache, result string, getValue func() int64) {
		m.addTotal("cache_lookups_total", "Cache lookups.", prometheus.Labels{"cache": cache, "result": result}, getValue)
	}
	addLookups("pack_data", "hit", func() int64 { return objects.GetStats().MemoryHits })
	addLookups("pack_data", "miss", func() int64 { return objects.GetStats().MemoryMisses })
	addLookups("fetch_result", "hit", m.resultCacheHits.Load)
	addLookups("fetch_result", "miss", m.resultCacheMisses.Load)

	const sizeHelp, loadedHelp = "Cached pack data.", "Pack data loaded into memory."
	m.addGauge("cache_bytes", sizeHelp, prometheus.Labels{"tier": "memory"}, func() int64 { return objects.GetStats().MemoryBytes })
	m.addGauge("cache_bytes", sizeHelp, prometheus.Labels{"tier": "disk"}, func() int64 { return objects.GetStats().DiskBytes })
	m.addTotal("cache_loaded_bytes_total", loadedHelp, prometheus.Labels{"source": "disk"}, func() int64 { return objects.GetStats().DiskBytesRead })
	m.addTotal("cache_loaded_bytes_total", loadedHelp, prometheus.Labels{"source": "store"}, func() int64 { return objects.GetStats().StoreBytesRead })
	m.addGauge("open_repositories", "Repositories whose state is in memory.", nil, func() int64 { return int64(repositories.Len()) })
}

// AddMetadataCache reports the size of a cache other than that of pack data.
func (m *Metrics) AddMetadataCache(name string, getByteCount func() int64) {
	m.addGauge("metadata_cache_bytes", "Size of the caches other than that of pack data.", prometheus.Labels{"cache": name}, getByteCount)
}

// ObserveResultCacheLookup counts one lookup of a pack that identical fetches share.
func (m *Metrics) ObserveResultCacheLookup(isHit bool) {
	if isHit {
		m.resultCacheHits.Add(1)
	} else {
		m.resultCacheMisses.Add(1)
	}
}
