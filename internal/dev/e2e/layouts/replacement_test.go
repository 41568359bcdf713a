package layouts

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// overwriteStore makes target equal to source, in the order of a collection: packs, the log, and then deletions.
func overwriteStore(t *testing.T, target, source objstore.Store) {
	sourceKeys := maintenancetest.ListKeys(t, source, "")
	for _, key := range append(maintenancetest.ListKeys(t, source, keys.PacksRoot), sourceKeys...) {
		content, err := source.Get(t.Context(), key, objstore.Range{})
		assert.NoError(t, err)
		assert.NoError(t, target.Put(t.Context(), key, objstore.NewBody(content)))
	}
	assert.NoError(t, target.Delete(t.Context(), slices.DeleteFunc(maintenancetest.ListKeys(t, target, ""), func(key string) bool { return slices.Contains(sourceKeys, key) })...))
}

// prepareReplacement collects the repository. The result calls read on cold instances and the bucket from
// before that, once for each of its reads of a pack, and lets the whole collection happen before that read.
func (s *schedule) prepareReplacement() func(read func()) {
	before, after := objstore.NewMemory(), objstore.NewMemory()
	s.stopBackgroundJobs()
	overwriteStore(s.t, before, s.store)
	s.collectWithPolicy(maintenance.Policy{Exhaustive: true})
	overwriteStore(s.t, after, s.store)
	return func(read func()) {
		var remainingCount atomic.Int64
		for readCount := int64(0); readCount == 0 || remainingCount.Load() < 0; readCount++ {
			var replacement sync.Once
			hook := func() {
				if remainingCount.Add(-1) < 0 {
					replacement.Do(func() { overwriteStore(s.t, s.store, after) })
				}
			}
			s.stopBackgroundJobs()
			s.disableCompaction()
			overwriteStore(s.t, s.store, before)
			remainingCount.Store(readCount)
			s.beforePackRead.Store(&hook)
			read()
			replacement.Do(func() {})
		}
	}
}

func TestAPIReadsAreTheSameIfPacksAreReplacedAtAnyRequest(t *testing.T) {
	t.Parallel()
	s := startSchedule(t, *firstSeed)
	s.disableCompaction()
	s.cacheBytes = 0
	for index, commitCount := range []int{10, 200, 10, 200} { // A walk reads a small segment only when it arrives there.
		s.history.addCommits("main", []string{"", "main"}[min(index, 1)], commitCount)
		s.pushRefs()
		packs := s.readState().Packs
		s.segmentObjectCount = int(packs[len(packs)-1].ObjectCount) + 1
		s.collectGarbage()
	}
	s.segmentObjectCount = 1 << 20
	s.history.addCommits("main", "main", 10)
	s.pushRefs()
	runAtEveryRead := s.prepareReplacement()
	queries := []string{"commits?exclude=main~40&path=a", "commits?limit=300", "changes?from=main~60&to=main"}
	commits := s.history.listCommits()
	for _, index := range []int{0, 30, 100, 150} {
		query := "commits?limit=4&revision=" + commits[index%len(commits)]
		queries = append(queries, query+"&path=a/b0", query+"&path=a.b/file1")
	}
	for _, query := range queries {
		read := func() string { return string(s.callAPI(http.MethodGet, fmt.Sprint(s.name, "/", query), nil)) }
		expected := read()
		runAtEveryRead(func() { require.JSONEq(t, expected, read(), query) })
	}
}
