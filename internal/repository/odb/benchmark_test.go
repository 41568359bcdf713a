package odb_test

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/bench/repogen"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/maintenance/repack"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/odbtest"
	"github.com/veltrane/packlog/internal/repository/odb/packgen"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/odb/trailer"
)

// benchmarkRepository is the clone at $TEST_REPOSITORY, or a generated repository of shape $TEST_SHAPE.
type benchmarkRepository struct {
	*odbtest.Fixture
	source *repogen.Repository
	tips   []object.ID
}

func newBenchmarkRepository(b testing.TB, defaultShape string) *benchmarkRepository {
	r := &benchmarkRepository{Fixture: odbtest.NewFixture(b, object.SHA1, 1, 0)}
	shape, err := repogen.GetShape(cmp.Or(os.Getenv("TEST_SHAPE"), defaultShape))
	require.NoError(b, err)
	if directory := os.Getenv("TEST_REPOSITORY"); directory != "" {
		r.source, err = repogen.Load(r.Context, directory)
	} else {
		r.source, err = repogen.Generate(shape, 1)
	}
	require.NoError(b, err)
	for _, ref := range r.source.Refs {
		r.tips = append(r.tips, ref.ID)
	}
	r.ingestPack(r.OpenColdView(), r.source.Pack)
	return r
}

// indexPack reads the thin bases of data from view, as a push does.
func (r *benchmarkRepository) indexPack(view *odb.View, data []byte) *pack.IndexedPack {
	readBases := func(ctx context.Context, ids []object.ID, yield func(object.ID, object.Type, []byte) error) error {
		err := view.Prefetch(ctx, ids)
		for _, id := range ids {
			if objectType, content, readErr := view.ReadObject(ctx, id); err == nil && readErr == nil {
				err = yield(id, objectType, content)
			}
		}
		return err
	}
	indexed, err := pack.Index(r.Context, bytes.NewReader(data), pack.IndexOptions{ReadBases: readBases})
	require.NoError(r.T, err)
	return indexed
}

func (r *benchmarkRepository) ingestPack(view *odb.View, data []byte) {
	indexed := r.indexPack(view, data)
	defer indexed.Spool.Close()
	stored, err := trailer.Write(r.Context, indexed.Spool, trailer.Input{Pack: indexed.Spool.NewReader(), Entries: indexed.Entries})
	require.NoError(r.T, err)
	r.StorePack(stored, indexed.Spool.NewReader())
}

func (r *benchmarkRepository) compact() {
	result, err := repack.OptimizePacks(r.Context, r.OpenColdView(), r.State.Packs, repack.Options{Tips: r.tips})
	require.NoError(r.T, err)
	defer result.Close()
	r.SetPacks()
	r.StorePack(result.Pack, result.NewReader())
}

func (r *benchmarkRepository) createPush() repogen.Push {
	push, err := r.source.NewAgent(r.Random.Uint64(), "agent").CreateCommit(r.source.GetHeadVersion())
	require.NoError(r.T, err)
	return push
}

// measureOperations reports the time of each kind of request on a warm cache,
// and its store requests on a cold one.
func (r *benchmarkRepository) measureOperations(b *testing.B) {
	push := r.createPush()
	var fullPlan *packgen.Plan
	planSet := func(set *reach.Set) *packgen.Plan {
		plan, err := packgen.PlanPack(r.Context, set, packgen.Options{OffsetDeltas: true})
		require.NoError(b, err)
		return plan
	}
	writeSet := func(set *reach.Set) { require.NoError(b, planSet(set).Write(r.Context, io.Discard)) }
	for _, operation := range []struct {
		name string
		run  func(*odb.View)
	}{
		{"push", func(view *odb.View) {
			view.ReadAheadTree(r.Context, r.tips[0])
			require.NoError(b, r.indexPack(view, push.Pack).Spool.Close())
		}},
		{"select", func(view *odb.View) { r.SelectHistory(view, r.tips, nil) }},
		{"depth-1", func(view *odb.View) {
			view.ReadAheadCommit(r.Context, r.tips[0])
			writeSet(r.SelectShallow(view, r.tips[0]))
		}},
		{"full", func(view *odb.View) { writeSet(r.SelectHistory(view, r.tips, nil)) }},
		{"full-repeated", func(view *odb.View) {
			if fullPlan == nil {
				fullPlan = planSet(r.SelectHistory(view, r.tips, nil))
			}
			require.NoError(b, fullPlan.Write(r.Context, io.Discard))
		}},
		{"blobless", func(view *odb.View) {
			set := r.SelectHistory(view, r.tips, nil)
			require.NoError(b, set.Filter(r.Context, func(info odb.Info) bool { return info.Type != object.TypeBlob }))
			writeSet(set)
		}},
	} {
		b.Run(operation.name, func(b *testing.B) {
			r.Recorder = storetest.NewRecorder(r.Bucket, 200*time.Millisecond)
			cache := r.NewCache(odb.CacheOptions{})
			defer cache.Close()
			operation.run(r.OpenView(cache))
			stats := r.Recorder.GetStats()
			b.ReportAllocs()
			for b.Loop() {
				operation.run(r.OpenView(cache))
			}
			b.ReportMetric(float64(stats.RoundTrips), "cold-round-trips")
			b.ReportMetric(float64(len(stats.Requests)), "cold-requests")
			b.ReportMetric(float64(stats.BytesRead)/1e6, "cold-MB")
		})
	}
	r.Recorder = storetest.NewRecorder(r.Bucket, 0)
}

// measureGraph reports the time to build the trailer of the only live pack.
func (r *benchmarkRepository) measureGraph(b *testing.B) {
	view, stored := r.OpenColdView(), r.State.Packs[0]
	entries, err := view.ReadEntries(r.Context, stored)
	require.NoError(b, err)
	source, err := view.OpenPack(r.Context, stored)
	require.NoError(b, err)
	for b.Loop() {
		_, err := trailer.Write(r.Context, io.Discard, trailer.Input{Pack: source, Entries: entries, Graph: &trailer.GraphInput{Tips: r.tips}})
		require.NoError(b, err)
	}
}

func BenchmarkRepository(b *testing.B) {
	r := newBenchmarkRepository(b, "default")
	b.Run("imported", r.measureOperations)
	r.compact()
	summary, err := storedpack.ParseSummary(r.State.Packs[0].Summary)
	require.NoError(b, err)
	b.Logf("%s; pack %d bytes, stored %d bytes, %+v", r.source, summary.PackSize, r.State.Packs[0].Size, *summary.Graph)
	b.Run("graph", r.measureGraph)
	b.Run("compacted", r.measureOperations)
	for view := r.OpenColdView(); len(r.State.Packs) <= 300; {
		push := r.createPush()
		r.ingestPack(view, push.Pack)
		r.tips = append(r.tips, push.ID)
	}
	b.Run("300-uploads", r.measureOperations)
}

// BenchmarkOpenView opens 5,000 small packs and looks up an absent object.
func BenchmarkOpenView(b *testing.B) {
	f := odbtest.NewFixture(b, object.SHA1, 1, 0)
	for range 5000 {
		var ids []object.ID
		for range 12 {
			ids = append(ids, f.AddObject(object.TypeBlob, "", f.GenerateBytes(10)))
		}
		f.AddPack(ids, nil)
	}
	cache, absent := f.NewCache(odb.CacheOptions{}), []object.ID{f.Format.HashObject(object.TypeBlob, nil)}
	b.ReportAllocs()
	for b.Loop() {
		_, err := f.OpenView(cache).Lookup(f.Context, absent)
		require.NoError(b, err)
	}
}
