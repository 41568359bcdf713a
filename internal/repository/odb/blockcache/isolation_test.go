package blockcache

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
)

// slowLinkStore takes blockTime for each block of a response.
type slowLinkStore struct {
	objstore.Store
	blockTime time.Duration
}

func (s slowLinkStore) Get(ctx context.Context, key string, byteRange objstore.Range) ([]byte, error) {
	time.Sleep(s.blockTime * time.Duration(byteRange.Length/BlockSize))
	return s.Store.Get(ctx, key, byteRange)
}

func TestSmallReadBypassesOnlyASlowBulkLoad(t *testing.T) {
	const slowBlockTime = 30 * time.Millisecond
	for name, test := range map[string]struct {
		blockTime, expectedDuration time.Duration
		priority                    admission.Priority
		expectedRequestCount        int
	}{
		"fast link":            {time.Millisecond, latency + blocksPerChunk*time.Millisecond, admission.High, 2},
		"slow link":            {slowBlockTime, maxJoinedLoadAge + latency + slowBlockTime, admission.High, 4},
		"bulk load ends first": {1200 * time.Microsecond, latency + blocksPerChunk*1200*time.Microsecond, admission.High, 4},
		"low priority":         {slowBlockTime, latency + blocksPerChunk*slowBlockTime, admission.Low, 2},
	} {
		t.Run(name, func(t *testing.T) {
			// The checksum table is in a bulk load too.
			runWithFile(t, 2*ChunkSize-1000, Options{MemoryBytes: 1 << 30}, func(t *testing.T, f *fixture) {
				f.cache.store = slowLinkStore{f.recorder, test.blockTime}
				file, startedAt := f.cache.NewReader(nil).OpenFile("key", f.checksums), time.Now()
				StartLoads(admission.WithPriority(t.Context(), admission.Low), file.GetSpan(0, file.size))
				data, err := f.read(admission.WithPriority(t.Context(), test.priority), 5*BlockSize, 100)
				require.NoError(t, err)
				require.Equal(t, f.data[5*BlockSize:][:100], data)
				require.Equal(t, test.expectedDuration, time.Since(startedAt))
				time.Sleep(10 * time.Second)
				require.Len(t, f.recorder.GetStats().Requests, test.expectedRequestCount)
				require.Zero(t, f.requireRead(0, int64(len(f.data))))
			})
		})
	}
}

func TestResponseThatExceedsTheCacheEvictsNothing(t *testing.T) {
	const size, hotSize = 24 * ChunkSize, 5 * ChunkSize
	options := Options{MemoryBytes: 8 * ChunkSize, DiskBytes: size, DiskDirectory: t.TempDir()}
	runWithFile(t, size, options, func(t *testing.T, f *fixture) {
		streamFile := func() {
			reader := f.cache.NewReader(nil)
			reader.SetExpectedBytes(size)
			file := reader.OpenFile("key", f.checksums)
			for offset := int64(0); offset < size; offset += ChunkSize {
				data, err := reader.NewAccess(t.Context()).Read(file.GetSpan(offset, ChunkSize))
				require.NoError(t, err)
				require.True(t, bytes.Equal(f.data[offset:][:ChunkSize], data))
				synctest.Wait()
			}
		}
		f.requireRead(0, hotSize)
		streamFile()
		require.Zero(t, f.cache.GetStats().DiskBytes)
		require.Zero(t, f.requireRead(0, hotSize))

		streamFile()
		storeBytes := f.cache.GetStats().StoreBytesRead
		streamFile()
		require.Equal(t, storeBytes, f.cache.GetStats().StoreBytesRead)
		require.Zero(t, f.requireRead(0, hotSize))
	})
}

func TestResponseUpToHalfOfTheDiskCacheIsReadOnce(t *testing.T) {
	const size = 12 * ChunkSize
	for diskBytes, isReadOnce := range map[int64]bool{2 * size: true, 2*size - 1: false} {
		t.Run(fmt.Sprint(diskBytes), func(t *testing.T) {
			runWithFile(t, size, Options{MemoryBytes: 8 * ChunkSize, DiskBytes: diskBytes, DiskDirectory: t.TempDir()}, func(t *testing.T, f *fixture) {
				for range 2 {
					reader := f.cache.NewReader(nil)
					reader.SetExpectedBytes(size)
					file := reader.OpenFile("key", f.checksums)
					for offset := int64(0); offset < size; offset += ChunkSize {
						_, err := reader.NewAccess(t.Context()).Read(file.GetSpan(offset, ChunkSize))
						require.NoError(t, err)
						synctest.Wait()
					}
				}
				require.Equal(t, isReadOnce, f.cache.GetStats().StoreBytesRead < size+ChunkSize)
			})
		})
	}
}

func TestRepeatedPassOfOneLargeResponseWritesNothingToDisk(t *testing.T) {
	const size = 16 * ChunkSize
	runWithFile(t, size, Options{MemoryBytes: 4 * ChunkSize, DiskBytes: size, DiskDirectory: t.TempDir()}, func(t *testing.T, f *fixture) {
		reader := f.cache.NewReader(nil)
		reader.SetExpectedBytes(size)
		span := reader.OpenFile("key", f.checksums).GetSpan(0, size)
		for range 2 {
			_, err := io.Copy(io.Discard, NewStreamReader(t.Context(), span))
			require.NoError(t, err)
		}
		time.Sleep(2 * time.Minute) // The idle timeout evicts the rest.
		require.Zero(t, f.cache.GetStats().DiskBytes)
	})
}

func TestBulkWorkLoadsOneChunkAtATimeDuringABurst(t *testing.T) {
	const chunkCount = 4
	for name, test := range map[string]struct {
		hasBurst, isJoined bool
		expectedDuration   time.Duration
	}{
		"burst":                   {true, false, chunkCount * latency},
		"no burst":                {false, false, latency},
		"joined by a small fetch": {true, true, latency},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFile(t, chunkCount*ChunkSize, Options{MemoryBytes: 1 << 30}, func(t *testing.T, f *fixture) {
				lowContext := admission.WithPriority(t.Context(), admission.Low)
				ctx := admission.WithBulk(lowContext, admission.Bulk{StartedAt: time.Now(), HasBurst: func() bool { return test.hasBurst }})
				span, startedAt := f.cache.NewReader(nil).OpenFile("key", f.checksums).GetSpan(0, chunkCount*ChunkSize), time.Now()
				StartLoads(ctx, span)
				if test.isJoined {
					ctx = lowContext
				}
				_, err := f.read(ctx, span.Offset, span.Length)
				require.NoError(t, err)
				require.Equal(t, test.expectedDuration, time.Since(startedAt))
			})
		})
	}
}

func TestPacedLoadDoesNotBlockTheLoadOfItsChecksums(t *testing.T) {
	runWithFile(t, 2*ChunkSize-1000, Options{MemoryBytes: 1 << 30}, func(t *testing.T, f *fixture) {
		ctx := admission.WithBulk(admission.WithPriority(t.Context(), admission.Low), admission.Bulk{StartedAt: time.Now(), HasBurst: func() bool { return true }})
		startedAt := time.Now()
		_, err := f.read(ctx, 0, int64(len(f.data))) // The checksum table is in a paced load too.
		require.NoError(t, err)
		require.LessOrEqual(t, time.Since(startedAt), 2*latency)
	})
}
