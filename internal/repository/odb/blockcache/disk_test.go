package blockcache

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// stalledFile fails each read and write once resumed is closed.
type stalledFile struct {
	diskFile
	resumed chan struct{}
}

func (f stalledFile) ReadAt([]byte, int64) (int, error) {
	<-f.resumed
	return 0, io.ErrUnexpectedEOF
}

func (f stalledFile) WriteAt(data []byte, offset int64) (int, error) { return f.ReadAt(data, offset) }

func TestStalledDiskCostsOnlyRequests(t *testing.T) {
	runWithFile(t, 3*BlockSize, Options{MemoryBytes: 1 << 20, DiskBytes: 1 << 20, DiskDirectory: t.TempDir()}, func(t *testing.T, f *fixture) {
		f.requireRead(0, 3*BlockSize)
		time.Sleep(2 * time.Minute)
		disk, resumed := f.cache.disk, make(chan struct{})
		defer close(resumed)
		disk.mutex.Lock()
		disk.file = stalledFile{disk.file, resumed}
		disk.mutex.Unlock()
		evicted := newChunk(chunkKey{storeKey: "other"}, int64(len("block")))
		evicted.setBlock(0, []byte("block"))
		go disk.writeChunk(evicted.key, evicted)
		synctest.Wait()
		start := time.Now()

		require.Positive(t, f.requireRead(0, 3*BlockSize))

		require.Less(t, time.Since(start), 2*time.Second)
		require.Positive(t, f.cache.GetStats().DiskBytes)
	})
}

func TestLaterWritesDoNotKeepExpiredDataOnDisk(t *testing.T) {
	runWithFile(t, 3*BlockSize, Options{MemoryBytes: 1 << 20, DiskBytes: 1 << 20, DiskDirectory: t.TempDir()}, func(t *testing.T, f *fixture) {
		f.requireRead(0, 3*BlockSize)
		for index := range int64(6) {
			time.Sleep(5 * time.Minute)
			evicted := newChunk(chunkKey{"other", index}, int64(len("block")))
			evicted.setBlock(0, []byte("block"))
			f.cache.disk.writeChunk(evicted.key, evicted)
		}

		require.Less(t, f.cache.GetStats().DiskBytes, int64(BlockSize))
	})
}

func TestEvictionKeepsTheEarlierBlocksOfItsChunkOnDisk(t *testing.T) {
	const size = 20*BlockSize + 100
	runWithFile(t, size, Options{MemoryBytes: 1 << 20, DiskBytes: 4 << 20, DiskDirectory: t.TempDir()}, func(t *testing.T, f *fixture) {
		offsets := []int64{0, 10 * BlockSize, size - 50}
		for _, offset := range offsets {
			f.requireRead(offset, 50)
			time.Sleep(3 * time.Minute)
		}

		for _, offset := range offsets {
			require.Zero(t, f.requireRead(offset, 50), "offset %d", offset)
		}
	})
}
