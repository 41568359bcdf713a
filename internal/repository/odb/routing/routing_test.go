package routing

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const maxPrefix = 1<<prefixBits - 1

type fixture struct {
	t         testing.TB
	store     *storetest.Recorder
	fileCount int
}

func newFixture(t testing.TB, latency time.Duration) *fixture {
	return &fixture{t: t, store: storetest.NewRecorder(objstore.NewMemory(), latency)}
}

func (f *fixture) openColdReader() *Reader {
	cache := blockcache.New(f.store, blockcache.Options{MemoryBytes: 64 << 20, IdleTimeout: time.Hour})
	f.t.Cleanup(cache.Close)
	return &Reader{Blocks: cache.NewReader(nil)}
}

func (f *fixture) storeRun(source Source, objectCount, partCount int) *repostate.RoutingRun {
	run := &repostate.RoutingRun{ObjectCount: uint32(objectCount)}
	for partIndex := range partCount {
		var content bytes.Buffer
		part, err := WritePart(f.t.Context(), &content, source, partIndex, partCount)
		require.NoError(f.t, err)
		require.EqualValues(f.t, content.Len(), part.Size)
		f.fileCount++
		part.Key, run.Parts = fmt.Sprint("packs/", f.fileCount), append(run.Parts, part)
		require.NoError(f.t, f.store.Put(f.t.Context(), part.Key, objstore.NewBody(content.Bytes())))
	}
	return run
}

// isCommit makes the type of an object a function of its prefix.
func isCommit(prefix Prefix) bool { return prefix%5 == 0 }

func (f *fixture) storeFirstRun(prefixes []Prefix, partCount int) *repostate.RoutingRun {
	entries := NewEntryList(0)
	for _, prefix := range prefixes {
		entries.AddObject(prefix, isCommit(prefix))
	}
	entries.AddObject(0, true)
	entries.Truncate(uint32(len(prefixes)))
	return f.storeRun(entries, len(prefixes), partCount)
}

func (f *fixture) listPositions(reader *Reader, run *repostate.RoutingRun, table Table, first, last Prefix) (positions []uint32) {
	require.NoError(f.t, reader.VisitPositions(reader.Blocks.NewAccess(f.t.Context()), run, table, first, last, func(position uint32) bool {
		positions = append(positions, position)
		return true
	}))
	return positions
}

// drawPrefixes mixes uniform prefixes with copies of one, a dense cluster, and both ends of each possible part.
func drawPrefixes(random *rand.Rand) (prefixes []Prefix) {
	popular := Prefix(random.Uint64N(maxPrefix - 100))
	for range []int{0, 1, 50, 5000}[random.IntN(4)] {
		partCount := 1 + random.IntN(5)
		boundary := getFirstPrefix(random.IntN(partCount+1), partCount)
		choices := []Prefix{popular, popular + Prefix(random.IntN(100)), min(boundary, maxPrefix), max(boundary, 1) - 1, Prefix(random.Uint64N(maxPrefix))}
		prefixes = append(prefixes, choices[min(random.IntN(20), len(choices)-1)])
	}
	return prefixes
}

func TestRandomRunsAndTheirMergesMatchTheModel(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		f, random := newFixture(t, 0), rand.New(rand.NewPCG(seed, 0))
		reader := f.openColdReader()
		var prefixes []Prefix
		var runs []*repostate.RoutingRun
		for range 1 + random.IntN(5) {
			added := drawPrefixes(random)
			prefixes, runs = append(prefixes, added...), append(runs, f.storeFirstRun(added, 1+random.IntN(5)))
			if random.IntN(2) == 0 {
				runs = []*repostate.RoutingRun{f.storeRun(RunMerge{reader.Blocks, runs}, len(prefixes), 1+random.IntN(5))}
			}
		}
		run := f.storeRun(RunMerge{reader.Blocks, runs}, len(prefixes), 1+random.IntN(5))
		searched := slices.Concat(drawPrefixes(random), prefixes, []Prefix{0, maxPrefix})
		for range 100 {
			first, table := searched[random.IntN(len(searched))], Table(random.IntN(int(TableCount)))
			last := min(first+[]Prefix{0, 0, 3, 1 << 44}[random.IntN(4)], maxPrefix)
			var expected []uint32
			for position, prefix := range prefixes {
				if prefix >= first && prefix <= last && (table == AllObjects || isCommit(prefix)) {
					expected = append(expected, uint32(position))
				}
			}
			slices.SortStableFunc(expected, func(a, b uint32) int { return Entry{Prefix: prefixes[a]}.Compare(Entry{Prefix: prefixes[b]}) })
			require.Equal(t, expected, f.listPositions(reader, run, table, first, last), "seed %d, prefixes %x-%x", seed, first, last)
		}
	}
}

func TestSearchOfALargeRunTakesOneRoundTrip(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, random := newFixture(t, time.Millisecond), rand.New(rand.NewPCG(1, 0))
		prefixes := make([]Prefix, 500_000)
		for index := range prefixes {
			prefixes[index] = Prefix(random.Uint64N(maxPrefix))
		}
		first := f.storeFirstRun(prefixes, 1)
		run := f.storeRun(RunMerge{f.openColdReader().Blocks, []*repostate.RoutingRun{first}}, len(prefixes), 2)
		for position := range uint32(100) {
			reader := f.openColdReader()
			f.store.Reset()

			require.Equal(t, []uint32{position}, f.listPositions(reader, run, AllObjects, prefixes[position], prefixes[position]))

			assert.Equal(t, 1, f.store.GetStats().RoundTrips)
			assert.LessOrEqual(t, len(f.store.GetStats().Requests), 2, "one block, and the checksums")
		}
	})
}

func TestAbbreviationRange(t *testing.T) {
	for abbreviation, expected := range map[string][2]Prefix{"abcdef1": {0xabcdef100000, 0xabcdef1fffff}, "0123456789abcdef": {0x0123456789ab, 0x0123456789ab}} {
		first, last := GetAbbreviationRange(abbreviation)
		assert.Equal(t, expected, [2]Prefix{first, last})
	}
}

// Any summary and any content with valid checksums give an answer or ErrUnreadable.
func FuzzSearch(f *testing.F) {
	f.Add([]byte{version, 2, 1, 1, 0, 0, 0}, make([]byte, entrySize), uint64(0))
	f.Fuzz(func(t *testing.T, fields, content []byte, prefix uint64) {
		var writer blockcache.ChecksumWriter
		_, _ = writer.Write(content)
		table, checksums := writer.FinishTable()
		fixture, part := newFixture(t, 0), &repostate.Pack{Key: "packs/1", Size: checksums.GetFileSize(), Summary: slices.Concat(fields, checksums.Tail)}
		require.NoError(t, fixture.store.Put(t.Context(), part.Key, objstore.NewBody(slices.Concat(content, table))))
		reader := fixture.openColdReader()
		for table := range TableCount {
			run := &repostate.RoutingRun{Parts: []*repostate.Pack{part}}
			if err := reader.VisitPositions(reader.Blocks.NewAccess(t.Context()), run, table, Prefix(prefix&maxPrefix), maxPrefix, func(uint32) bool { return true }); err != nil {
				require.ErrorIs(t, err, ErrUnreadable)
			}
		}
	})
}
