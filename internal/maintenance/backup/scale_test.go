package backup_test

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/backup/archive"
	"github.com/veltrane/packlog/internal/maintenance/backup/check"
	"github.com/veltrane/packlog/internal/maintenance/backup/restore"
	"github.com/veltrane/packlog/internal/maintenance/backup/transfer"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/s3store"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/process/parallel"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	syntheticPackSize = 4 << 10
	// changeInterval selects 1% of the repositories.
	changeInterval = 100
)

// getRepositoryCount returns the value of BACKUP_REPOSITORIES, which docs/backup.md uses for its measurements.
func getRepositoryCount(defaultCount int) int {
	count, _ := strconv.Atoi(os.Getenv("BACKUP_REPOSITORIES"))
	return cmp.Or(count, defaultCount)
}

func getSyntheticName(index int) reponame.Name {
	return reponame.Name(fmt.Sprintf("team-%05d/repository-%07d", index/100, index))
}

// syntheticObjects holds generated objects by key. Its packs are random bytes, since a backup parses none.
type syntheticObjects map[string][]byte

func (o syntheticObjects) addPush(name reponame.Name, state *repostate.State, hasPack bool) *repostate.State {
	content := make([]byte, syntheticPackSize)
	_, _ = rand.Read(content)
	update := repostate.RefUpdate{Name: fmt.Sprint("refs/heads/b", state.Slot), New: object.SHA1.HashObject(object.TypeBlob, content[:16])}
	operation := &repostate.Operation{Actor: "agent", ValidatedAt: state.Slot, Push: &repostate.Push{Updates: []repostate.RefUpdate{update}}}
	if hasPack {
		operation.Pack = &repostate.Pack{Key: keys.GetPackKey(name, state.Slot, sha256.Sum256(content)), Base: state.Slot, Size: syntheticPackSize}
		o[operation.Pack.Key] = content
	}
	window := repostate.UploadWindow{ID: repostate.UploadID(content), Base: state.Slot, Expiry: state.Slot + 1}
	record := state.Decide([]repostate.Proposal{{UploadWindow: window, Operation: operation}}, repostate.Stamp{WriterID: 1})
	o[keys.GetSlotKey(name, record.Slot)] = record.Seal()
	return state.Apply(record)
}

// addRepository adds a settled repository of three slots and one pack, and to changes one more slot and pack.
func (o syntheticObjects) addRepository(name reponame.Name, changes syntheticObjects) {
	state := o.addPush(name, o.addPush(name, o.addPush(name, new(repostate.State), true), false), false)
	if o[keys.GetHeadKey(name, state.Slot, [4]byte{})] = nil; changes != nil {
		changes[keys.GetHeadKey(name, changes.addPush(name, state, true).Slot, [4]byte{})] = nil
	}
}

func (o syntheticObjects) writeObjects(t *testing.T, store objstore.Store) {
	require.NoError(t, parallel.ForEach(t.Context(), parallel.NewPool(32), slices.Sorted(maps.Keys(o)), func(ctx context.Context, key string) error {
		return store.Put(ctx, key, objstore.NewBody(o[key]))
	}))
}

// storeUsage counts the requests of a command to all its stores.
type storeUsage struct {
	requestCounts           map[objstore.Kind]int
	readBytes, writtenBytes int64
}

type usageMeter struct {
	mutex   sync.Mutex
	usage   storeUsage
	latency time.Duration
}

func (m *usageMeter) wrapStore(store objstore.Store) objstore.Store {
	countRequest := func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		ctxtime.Sleep(ctx, m.latency)
		response, err := send(ctx)
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.usage.readBytes += int64(len(response.Data))
		if m.usage.requestCounts[request.Kind]++; request.Kind != objstore.KindGet {
			m.usage.writtenBytes += request.Size
		}
		return response, err
	}
	return transfer.LimitRequests(objstore.Intercept(store, countRequest), transfer.DefaultConcurrency)
}

func (m *usageMeter) measureStep(t *testing.T, label string, step func()) storeUsage {
	m.usage = storeUsage{requestCounts: make(map[objstore.Kind]int)}
	startedAt := time.Now()
	step()
	t.Logf("%-12s %8s, %11d bytes read, %11d written, %v", label, time.Since(startedAt).Round(10*time.Millisecond),
		m.usage.readBytes, m.usage.writtenBytes, m.usage.requestCounts)
	return m.usage
}

// openScaleStore returns a prefix of the development store at BACKUP_S3_ENDPOINT, or else fallback.
func openScaleStore(t *testing.T, prefix string, fallback objstore.Store) objstore.Store {
	endpoint := os.Getenv("BACKUP_S3_ENDPOINT")
	if endpoint == "" {
		return fallback
	}
	store, err := s3store.Open(t.Context(), s3store.Options{URL: "s3://packlog/" + prefix, Endpoint: endpoint, DisableHedging: true})
	require.NoError(t, err)
	return store
}

// discardRepositoryWrites saves the memory store a million insertions in random order, each of which takes linear time.
func discardRepositoryWrites(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
	if request.Kind == objstore.KindGet || strings.HasPrefix(request.Key, keys.RestoreRoot) {
		return send(ctx)
	}
	return objstore.Response{}, nil
}

func TestCostOfASnapshotFollowsTheChanges(t *testing.T) {
	repositoryCount, initial, changes := getRepositoryCount(5000), syntheticObjects{}, syntheticObjects{}
	for index := range repositoryCount {
		if index%changeInterval == 0 {
			initial.addRepository(getSyntheticName(index), changes)
		} else {
			initial.addRepository(getSyntheticName(index), nil)
		}
	}
	source, meter := openScaleStore(t, "source", objstore.NewMemory()), new(usageMeter)
	f := &fixture{t: t, source: meter.wrapStore(source), backup: meter.wrapStore(openScaleStore(t, "backup", objstore.NewMemory()))}
	initial.writeObjects(t, source)
	full := meter.measureStep(t, "full", func() { assert.EqualValues(t, repositoryCount, f.createSnapshot().RepositoryCount) })
	unchanged := meter.measureStep(t, "unchanged", func() { assert.Zero(t, f.createSnapshot().ChangedCount) })
	changes.writeObjects(t, source)
	changed := meter.measureStep(t, "1% changed", func() { assert.EqualValues(t, repositoryCount/changeInterval, f.createSnapshot().ChangedCount) })
	pruned := meter.measureStep(t, "prune", func() { f.pruneBackup(1) })
	meter.measureStep(t, "quick verify", func() { assert.Empty(t, f.verifySnapshot(check.Options{Quick: true})) })
	meter.measureStep(t, "verify", func() { assert.Empty(t, f.verifySnapshot(check.Options{})) })
	target := meter.wrapStore(openScaleStore(t, "target", objstore.Intercept(objstore.NewMemory(), discardRepositoryWrites)))
	meter.measureStep(t, "restore", func() {
		_, err := restore.RestoreBucket(t.Context(), f.backup, target, f.newRestoreOptions(0))
		require.NoError(t, err)
	})

	assert.Greater(t, full.writtenBytes, int64(repositoryCount*syntheticPackSize))
	assert.Less(t, float64(changed.writtenBytes), 0.012*float64(full.writtenBytes))
	assert.Less(t, unchanged.requestCounts[objstore.KindGet]+unchanged.requestCounts[objstore.KindList], 20+repositoryCount/400)
	assert.Less(t, pruned.requestCounts[objstore.KindGet], 20+2*repositoryCount/changeInterval)
}

// addIdleEntries commits a snapshot in which each repository of idleMarkers has an entry, but no blobs.
func (f *fixture) addIdleEntries(idleMarkers syntheticObjects) {
	backup, ctx := archive.Open(f.backup), f.t.Context()
	snapshot := f.createSnapshot().Snapshot
	index, err := backup.ReadIndex(ctx, snapshot)
	require.NoError(f.t, err)
	entries := archive.Entries{}
	for _, shard := range index.Shards {
		captured, err := backup.ReadShard(ctx, shard)
		require.NoError(f.t, err)
		maps.Copy(entries, captured)
	}
	for key := range idleMarkers {
		name, _ := keys.ParseRepository(key)
		manifest := archive.BlobRef{Generation: 1, Hash: sha256.Sum256([]byte(key)), Size: 1000}
		entries[name] = archive.Entry{Name: name, Manifest: manifest, Slot: 3, Status: repostate.Active, MarkerDigest: xxhash.Sum64String(key)}
	}
	snapshot.Number++
	writer := backup.OpenIndex().NewWriter(snapshot.Number)
	index.Shards, err = writer.UpdateShard(ctx, archive.Shard{}, nil, entries, archive.DefaultShardSize)
	require.NoError(f.t, err)
	snapshot.Index, err = writer.WriteIndex(ctx, index)
	require.NoError(f.t, err)
	require.NoError(f.t, backup.CommitSnapshot(ctx, snapshot))
}

func measureLiveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// The idle repositories have only a head marker and an index entry, so a snapshot that read one would report it as lost.
func TestIncrementalSnapshotOfALargeFleetIsBoundedInTimeAndMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		repositoryCount, initial, changes, idleMarkers := getRepositoryCount(50_000), syntheticObjects{}, syntheticObjects{}, syntheticObjects{}
		for index := range repositoryCount {
			if index%changeInterval == 0 {
				initial.addRepository(getSyntheticName(index), changes)
			} else {
				idleMarkers[keys.GetHeadKey(getSyntheticName(index), 3, [4]byte{})] = nil
			}
		}
		f := &fixture{t: t, source: objstore.NewMemory(), backup: objstore.NewMemory()}
		initial.writeObjects(t, f.source)
		f.addIdleEntries(idleMarkers)
		maps.Copy(idleMarkers, initial)
		maps.Copy(idleMarkers, changes)
		source, meter := objstore.NewMemory(), &usageMeter{latency: 55 * time.Millisecond}
		idleMarkers.writeObjects(t, source)
		f.source, f.backup = meter.wrapStore(source), meter.wrapStore(f.backup)

		ctx, stopSampling := context.WithCancel(t.Context())
		initialHeap, heapGrowth := measureLiveHeap(), int64(0)
		var sampler sync.WaitGroup
		sampler.Go(func() {
			for delay := time.Second; ctxtime.Sleep(ctx, delay); delay += time.Second {
				heapGrowth = max(heapGrowth, measureLiveHeap()-initialHeap)
			}
		})
		startedAt := time.Now()
		usage := meter.measureStep(t, "1% changed", func() { assert.EqualValues(t, repositoryCount, f.createSnapshot().RepositoryCount) })
		stopSampling()
		sampler.Wait()
		t.Logf("the live heap, which includes the written blobs, grew by at most %d bytes", heapGrowth)
		assert.Less(t, time.Since(startedAt), 5*time.Minute)
		assert.Less(t, heapGrowth-usage.writtenBytes, int64(256<<20))
	})
}
