package blockcache

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
)

const latency = 50 * time.Millisecond

// fixture is a cache of one stored file.
type fixture struct {
	t         *testing.T
	cache     *Cache
	recorder  *storetest.Recorder
	data      []byte
	checksums Checksums
	isFailing atomic.Bool
}

func runWithFile(t *testing.T, size int, options Options, test func(t *testing.T, f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, data: make([]byte, size)}
		_, _ = rand.NewChaCha8([32]byte{}).Read(f.data)
		var writer ChecksumWriter
		_, _ = writer.Write(f.data)
		table, checksums := writer.FinishTable()
		require.Len(t, checksums.Tail, int(checksums.GetTailSize()))
		bucket := objstore.NewMemory()
		require.NoError(t, bucket.Put(t.Context(), "key", objstore.NewBody(append(bytes.Clone(f.data), table...))))
		f.checksums, f.recorder = checksums, storetest.NewRecorder(failingStore{bucket, &f.isFailing}, latency)
		options.IdleTimeout = time.Minute
		f.cache = New(f.recorder, options)
		defer f.cache.Close()
		test(t, f)
	})
}

var errInjected = errors.New("injected failure")

type failingStore struct {
	objstore.Store
	isFailing *atomic.Bool
}

func (s failingStore) Get(ctx context.Context, key string, byteRange objstore.Range) ([]byte, error) {
	if s.isFailing.Load() {
		return nil, errInjected
	}
	return s.Store.Get(ctx, key, byteRange)
}

func (f *fixture) read(ctx context.Context, offset, length int64) ([]byte, error) {
	reader := f.cache.NewReader(nil)
	return reader.NewAccess(ctx).Read(reader.OpenFile("key", f.checksums).GetSpan(offset, length))
}

// requireRead returns the number of store requests that the read needed.
func (f *fixture) requireRead(offset, length int64) (requestCount int) {
	f.t.Helper()
	f.recorder.Reset()
	data, err := f.read(f.t.Context(), offset, length)
	require.NoError(f.t, err)
	require.True(f.t, bytes.Equal(f.data[offset:offset+length], data))
	return len(f.recorder.GetStats().Requests)
}

func TestSizesAroundBoundaries(t *testing.T) {
	for _, boundary := range []int{BlockSize, 3 * BlockSize, ChunkSize} {
		for _, size := range []int{boundary - 300, boundary - 8, boundary - 1, boundary, boundary + 1} {
			runWithFile(t, size, Options{MemoryBytes: 1 << 30}, func(t *testing.T, f *fixture) {
				f.requireRead(0, int64(size))
				require.Equal(t, 1, f.recorder.GetStats().RoundTrips)
				_, err := f.read(t.Context(), 1, f.checksums.GetFileSize())
				require.ErrorIs(t, err, ErrDamaged)
			})
		}
	}
}

func TestRandomReadsThroughSmallCaches(t *testing.T) {
	options := Options{MemoryBytes: ChunkSize, DiskBytes: 3 * ChunkSize, DiskDirectory: t.TempDir()}
	runWithFile(t, 8*ChunkSize, options, func(t *testing.T, f *fixture) {
		random := rand.New(rand.NewPCG(1, 1))
		for range 500 {
			f.requireRead(random.Int64N(7*ChunkSize), random.Int64N(ChunkSize)>>random.IntN(12))
			synctest.Wait()
		}
		stats := f.cache.GetStats()
		require.Positive(t, stats.DiskBytesRead)
		require.LessOrEqual(t, stats.MemoryBytes, options.MemoryBytes)
		info, err := f.cache.disk.file.(*os.File).Stat()
		require.NoError(t, err)
		require.LessOrEqual(t, info.Size(), options.DiskBytes)
	})
}

func TestBatchMergesNearbyBlocks(t *testing.T) {
	runWithFile(t, 4*ChunkSize, Options{MemoryBytes: 1 << 30}, func(t *testing.T, f *fixture) {
		reader, blocks := f.cache.NewReader(nil), []int64{0, 2, 4, 30, 100}
		file := reader.OpenFile("key", f.checksums)
		require.NoError(t, reader.RunBatch(t.Context(), len(blocks), func(access *Access, index int) error {
			_, err := access.Read(file.GetSpan(blocks[index]*BlockSize, 1))
			return err
		}))
		require.Equal(t, 1, f.recorder.GetStats().RoundTrips)
		require.Len(t, f.recorder.GetStats().Requests, 4, "blocks 0-4, 30, 100 and the checksum table")
	})
}

func TestSequentialReadPinsBoundedMemory(t *testing.T) {
	runWithFile(t, 30*ChunkSize, Options{MemoryBytes: 1}, func(t *testing.T, f *fixture) {
		reader := f.cache.NewReader(nil)
		var output bytes.Buffer
		_, err := io.Copy(&output, NewSectionReader(t.Context(), reader.OpenFile("key", f.checksums).GetSpan(0, 30*ChunkSize)))
		require.NoError(t, err)
		require.True(t, bytes.Equal(f.data, output.Bytes()))
		require.LessOrEqual(t, len(reader.pins), minPinnedBytes/ChunkSize+5)
		require.Less(t, f.recorder.GetStats().BytesRead, int64(31*ChunkSize))
		require.LessOrEqual(t, f.recorder.GetStats().RoundTrips, 10)
	})
}

func TestStreamPinsOnlyItsReadAhead(t *testing.T) {
	runWithFile(t, 30*ChunkSize, Options{MemoryBytes: 1}, func(t *testing.T, f *fixture) {
		reader := f.cache.NewReader(nil)
		stream := NewStreamReader(t.Context(), reader.OpenFile("key", f.checksums).GetSpan(0, 30*ChunkSize))
		actual := make([]byte, BlockSize)
		for expected := range slices.Chunk(f.data, BlockSize) {
			_, err := io.ReadFull(stream, actual)
			require.NoError(t, err)
			require.True(t, bytes.Equal(expected, actual))
			synctest.Wait()
			require.LessOrEqual(t, len(reader.pins), streamReadAheadBytes/ChunkSize+2)
		}
		require.Less(t, f.recorder.GetStats().BytesRead, int64(31*ChunkSize))
	})
}

func TestSeededChunkGoesToDiskOnlyIfItWasRead(t *testing.T) {
	for _, isRead := range []bool{false, true} {
		options := Options{MemoryBytes: ChunkSize, DiskBytes: ChunkSize, DiskDirectory: t.TempDir()}
		runWithFile(t, BlockSize/2, options, func(t *testing.T, f *fixture) {
			file := f.cache.NewReader(nil).OpenFile("key", f.checksums)
			file.Seed(t.Context(), bytes.NewReader(f.data), file.GetSpan(0, 1))
			if isRead {
				require.Zero(t, f.requireRead(0, 1))
			}
			time.Sleep(2 * time.Minute)
			require.Equal(t, isRead, f.cache.GetStats().DiskBytes > 0)
		})
	}
}

func TestCanceledReaderDoesNotFailTheOthers(t *testing.T) {
	runWithFile(t, 100, Options{MemoryBytes: 1 << 20}, func(t *testing.T, f *fixture) {
		ctx, cancel := context.WithTimeout(t.Context(), latency/10)
		defer cancel()
		_, err := f.read(ctx, 0, 1)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Zero(t, f.requireRead(0, 100))
	})
}

func TestLoadIsRepeatedAfterItsTimeout(t *testing.T) {
	runWithFile(t, BlockSize, Options{MemoryBytes: 1 << 20}, func(_ *testing.T, f *fixture) {
		var isResumed atomic.Bool
		f.cache.store = objstore.Intercept(f.recorder, func(ctx context.Context, _ objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if !isResumed.Swap(true) {
				time.Sleep(2 * loadTimeout)
			}
			return send(ctx)
		})
		f.requireRead(0, BlockSize)
	})
}

func TestStoreErrorIsNotCached(t *testing.T) {
	runWithFile(t, 100, Options{MemoryBytes: 1 << 20}, func(t *testing.T, f *fixture) {
		f.isFailing.Store(true)
		_, err := f.read(t.Context(), 0, 1)
		require.ErrorIs(t, err, errInjected)
		f.isFailing.Store(false)
		require.Equal(t, 1, f.requireRead(0, 100))
	})
}

func TestDiskFaultsCostOnlyRequests(t *testing.T) {
	for name, damage := range map[string]func(*os.File) error{
		"changed byte": func(file *os.File) error { _, err := file.WriteAt([]byte("damage"), 50); return err },
		"truncated":    func(file *os.File) error { return file.Truncate(10) },
		"I/O error":    func(file *os.File) error { return file.Close() },
	} {
		options := Options{MemoryBytes: 1 << 20, DiskBytes: 1 << 20, DiskDirectory: t.TempDir()}
		runWithFile(t, 3*BlockSize, options, func(t *testing.T, f *fixture) {
			f.requireRead(0, 3*BlockSize)
			time.Sleep(2 * time.Minute)
			require.NoError(t, os.RemoveAll(options.DiskDirectory))
			assert.Zero(t, f.requireRead(0, 3*BlockSize), name)
			time.Sleep(2 * time.Minute)
			require.NoError(t, damage(f.cache.disk.file.(*os.File)))
			assert.Equal(t, 1, f.requireRead(0, 3*BlockSize), name)
			time.Sleep(2 * time.Minute)
			f.requireRead(0, 3*BlockSize)
		})
	}
}

func TestUnusableDiskDirectory(t *testing.T) {
	runWithFile(t, 100, Options{MemoryBytes: 1 << 20, DiskBytes: 1 << 20, DiskDirectory: os.DevNull}, func(t *testing.T, f *fixture) {
		f.requireRead(0, 100)
		time.Sleep(2 * time.Minute)
		require.Equal(t, 1, f.requireRead(0, 100))
	})
}

func TestBulkLoadsQueueAndSmallReadsDoNot(t *testing.T) {
	runWithFile(t, 20*ChunkSize, Options{MemoryBytes: 1 << 30}, func(t *testing.T, f *fixture) {
		file := f.cache.NewReader(nil).OpenFile("key", f.checksums)
		var spans []Span
		for offset := int64(0); offset < 20*ChunkSize; offset += 8 * BlockSize {
			spans = append(spans, file.GetSpan(offset, 1))
		}
		StartLoads(t.Context(), spans...)
		synctest.Wait()
		require.LessOrEqual(t, len(f.recorder.GetStats().Requests), maxUrgentLoads+maxSmallLoadsInFlight)

		start := time.Now()
		f.requireRead(spans[len(spans)-1].Offset, 1)
		require.Equal(t, latency, time.Since(start))
		time.Sleep(10 * latency)
	})
}

func TestBatchItemThatMakesProgressStaysDeferred(t *testing.T) {
	const stepCount = 2 * maxDeferrals
	runWithFile(t, 2*ChunkSize*stepCount/8, Options{MemoryBytes: 1 << 30}, func(t *testing.T, f *fixture) {
		reader := f.cache.NewReader(nil)
		file, steps := reader.OpenFile("key", f.checksums), [2]int64{}
		require.NoError(t, reader.RunBatch(t.Context(), len(steps), func(access *Access, index int) error {
			for step := &steps[index]; *step < stepCount; *step++ {
				if _, err := access.Read(file.GetSpan((*step*2+int64(index))*ChunkSize/8, 1)); err != nil {
					return err
				}
				access.MarkProgress()
			}
			return nil
		}))
		require.Equal(t, stepCount, f.recorder.GetStats().RoundTrips)
	})
}

func TestChunksEvictedDuringARoundAreNotLoadedBlockByBlock(t *testing.T) {
	const size = 2 * minPinnedBytes
	runWithFile(t, size, Options{MemoryBytes: 1}, func(t *testing.T, f *fixture) {
		reader := f.cache.NewReader(nil)
		require.NoError(t, reader.NewAccess(t.Context()).Require(reader.OpenFile("key", f.checksums).GetSpan(0, size)))
		require.Equal(t, 1, f.recorder.GetStats().RoundTrips)
	})
}

func TestDiscardDropsLoadedBlocksAndKeepsSeededOnes(t *testing.T) {
	runWithFile(t, BlockSize/2, Options{MemoryBytes: ChunkSize}, func(t *testing.T, f *fixture) {
		require.Equal(t, 1, f.requireRead(0, 1))
		f.cache.Discard("key", int64(len(f.data)))
		require.Equal(t, 1, f.requireRead(0, 1))

		file := f.cache.NewReader(nil).OpenFile("key", f.checksums)
		file.Seed(t.Context(), bytes.NewReader(f.data), file.GetSpan(0, 1))
		f.cache.Discard("key", int64(len(f.data)))
		require.Zero(t, f.requireRead(0, 1))
	})
}

func TestReadAheadFollowsTheBytesRead(t *testing.T) {
	const size, window = 2 * maxPinnedBytes, 4 * ChunkSize
	const maxAllowance = minReadAheadAllowance << maxAllowanceDoublings
	runWithFile(t, size, Options{MemoryBytes: 1}, func(t *testing.T, f *fixture) {
		readEvery := func(stride int64) storetest.Stats {
			f.recorder.Reset()
			reader := f.cache.NewReader(func(_ context.Context, round Round) []Span {
				return []Span{round.Misses[0].File.GetSpan(round.Misses[0].Offset, window)}
			})
			file := reader.OpenFile("key", f.checksums)
			for offset := int64(0); offset < size; offset += stride {
				data, err := reader.NewAccess(t.Context()).Read(file.GetSpan(offset, 1))
				require.NoError(t, err)
				require.Equal(t, f.data[offset], data[0])
			}
			time.Sleep(time.Second)
			return f.recorder.GetStats()
		}
		assert.Less(t, readEvery(window).BytesRead, int64(maxAllowance+ChunkSize), "sparse reads")
		assert.LessOrEqual(t, readEvery(BlockSize).RoundTrips, size/window+2, "dense reads")
	})
}

func TestRecentlyUsedChunkStaysPinned(t *testing.T) {
	runWithFile(t, 30*ChunkSize, Options{MemoryBytes: 1}, func(t *testing.T, f *fixture) {
		reader := f.cache.NewReader(nil)
		file, access := reader.OpenFile("key", f.checksums), reader.NewAccess(t.Context())
		for offset := int64(0); offset < 30*ChunkSize; offset += ChunkSize {
			require.NoError(t, access.Require(file.GetSpan(offset, ChunkSize)))
			require.True(t, file.GetSpan(0, 1).IsLoaded())
		}
	})
}
