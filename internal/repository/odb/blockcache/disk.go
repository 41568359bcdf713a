package blockcache

import (
	"hash/maphash"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/process/tempfile"
)

const (
	// diskLifetime is how long the file and its index exist. With up to 2 minutes in memory, unused data lasts at most 30.
	diskLifetime = 27 * time.Minute
	// maxDiskEntries bounds the memory of the index to about 3 MiB, which an idle instance keeps.
	maxDiskEntries = 16 << 10
	// maxPendingWrites bounds the evicted chunks that wait in memory for a slow disk.
	maxPendingWrites = 8
	// diskReadTimeout is the time after which a read counts as a miss.
	diskReadTimeout = time.Second
)

// diskCache holds the chunks that the memory cache evicted. It is a ring buffer
// in one unlinked file, so it cannot outgrow its limit or outlive the process.
// Every failure only causes misses. Its blocks are verified like the store's.
type diskCache struct {
	directory     string
	capacity      int64
	pendingWrites chan struct{}
	hashSeed      maphash.Seed

	// stalledReadCount is the number of reads that have timed out and not returned.
	stalledReadCount atomic.Int64
	// writeMutex orders the writes to file.
	writeMutex sync.Mutex
	hasFailed  bool

	// mutex is never held during a read or write, which may stall. A read of bytes that are being overwritten fails its checksum.
	mutex sync.RWMutex
	file  diskFile
	// head is the count of bytes ever written. It is at offset head % capacity of file.
	head        int64
	entries     map[uint64]diskEntry
	queue       []diskEntry // oldest first
	expiryTimer *time.Timer
}

// diskFile is an *os.File, except in tests.
type diskFile interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
}

// diskEntry is a chunk's blocks in mask, stored consecutively. It refers to no
// heap object, because one that outlives its request keeps a whole span resident.
type diskEntry struct {
	keyHash uint64
	mask    blockMask
	start   int64
}

func newDiskCache(options Options) *diskCache {
	return &diskCache{
		directory:     options.DiskDirectory,
		capacity:      options.DiskBytes,
		pendingWrites: make(chan struct{}, maxPendingWrites),
		hashSeed:      maphash.MakeSeed(),
	}
}

// hashKey may collide, which the block checksums turn into a miss.
func (d *diskCache) hashKey(key chunkKey) uint64 { return maphash.Comparable(d.hashSeed, key) }

// getMask returns the stored blocks of a chunk.
func (d *diskCache) getMask(key chunkKey) blockMask {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.entries[d.hashKey(key)].mask
}

// readBlocks returns the length bytes of the blocks [first, end) of a chunk, or nil.
func (d *diskCache) readBlocks(key chunkKey, first, end int, length int64) []byte {
	d.mutex.RLock()
	entry, file, capacity := d.entries[d.hashKey(key)], d.file, d.capacity
	d.mutex.RUnlock()
	if requested := newBlockMask(first, end); entry.mask&requested != requested || d.stalledReadCount.Load() > 0 {
		return nil
	}
	data, result := make([]byte, length), make(chan error)
	go func() {
		_, err := file.ReadAt(data, entry.start%capacity+int64((entry.mask&newBlockMask(0, first)).countBlocks())*BlockSize)
		result <- err
	}()
	select {
	case err := <-result:
		if err == nil {
			return data
		}
	case <-time.After(diskReadTimeout):
		d.stalledReadCount.Add(1)
		go func() {
			<-result //nolint:errcheck // The read already counted as a miss.
			d.stalledReadCount.Add(-1)
		}()
	}
	return nil
}

func (d *diskCache) removeChunk(key chunkKey) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.entries, d.hashKey(key))
}

// writeChunk skips a seeded or transient chunk until isDiskEligible is set, so that new repositories and huge responses displace nothing.
func (d *diskCache) writeChunk(key chunkKey, evicted *chunk) {
	if (evicted.isSeeded.Load() || evicted.isTransient.Load()) && !evicted.isDiskEligible.Load() {
		return
	}
	select {
	case d.pendingWrites <- struct{}{}:
		defer func() { <-d.pendingWrites }()
	default:
		return
	}
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	mask, storedMask := evicted.getLoadedMask(), d.getMask(key)
	if storedMask&mask == mask {
		return
	}
	err := d.appendBlocks(key, d.mergeBlocks(evicted, storedMask&^mask))
	if err != nil && !d.hasFailed {
		slog.Warn("the disk cache is not writable; evicted blocks will be read from the store again", "error", err)
	}
	d.hasFailed = err != nil
}

// mergeBlocks returns, by index, the blocks of evicted and those in storedMask, whose entry the new one will replace.
func (d *diskCache) mergeBlocks(evicted *chunk, storedMask blockMask) [][]byte {
	blocks := make([][]byte, len(evicted.blocks))
	for index := range blocks {
		blocks[index] = evicted.getBlock(index)
	}
	for first, end := range (storedMask & newBlockMask(0, len(blocks))).iterateRuns() {
		data := d.readBlocks(evicted.key, first, end, min(int64(end)*BlockSize, evicted.size)-int64(first)*BlockSize)
		for block := range slices.Chunk(data, BlockSize) {
			blocks[first], first = block, first+1
		}
	}
	return blocks
}

// appendBlocks stores the members of indexedBlocks that are not nil.
func (d *diskCache) appendBlocks(key chunkKey, indexedBlocks [][]byte) error {
	var blocks [][]byte
	var length int64
	var mask blockMask
	for index, block := range indexedBlocks {
		if block != nil {
			blocks, length, mask = append(blocks, block), length+int64(len(block)), mask|1<<index
		}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if length > d.capacity {
		return nil
	}
	if err := d.openFile(); d.file == nil {
		return err
	}
	entry := diskEntry{keyHash: d.hashKey(key), mask: mask, start: d.allocate(length)}
	file, offset := d.file, entry.start%d.capacity
	d.mutex.Unlock()
	_, err := (*net.Buffers)(&blocks).WriteTo(io.NewOffsetWriter(file, offset))
	d.mutex.Lock()
	switch {
	case d.file != file: // It was closed meanwhile.
		return nil
	case err != nil:
		// Wrap around, to go on with the space that the file already has.
		d.allocate(d.capacity - d.head%d.capacity)
		return err
	}
	d.entries[entry.keyHash] = entry
	d.queue = append(d.queue, entry)
	return nil
}

// allocate returns the start of length contiguous bytes, and drops the entries that they overwrite.
func (d *diskCache) allocate(length int64) int64 {
	if remaining := d.capacity - d.head%d.capacity; length > remaining {
		d.head += remaining
	}
	d.head += length
	d.dropOldestWhile(func(entry diskEntry) bool {
		return entry.start < d.head-d.capacity || len(d.queue) >= maxDiskEntries
	})
	return d.head - length
}

func (d *diskCache) dropOldestWhile(isObsolete func(diskEntry) bool) {
	for ; len(d.queue) > 0 && isObsolete(d.queue[0]); d.queue = d.queue[1:] {
		if oldest := d.queue[0]; d.entries[oldest.keyHash].start == oldest.start {
			delete(d.entries, oldest.keyHash)
		}
	}
}

// openFile unlocks the mutex meanwhile. It leaves d.file nil after an error, and if the cache has been closed.
func (d *diskCache) openFile() error {
	if d.file != nil {
		return nil
	}
	d.mutex.Unlock()
	file, err := tempfile.CreateUnlinked(d.directory, "packlog-cache-")
	d.mutex.Lock()
	if err != nil {
		return err
	}
	if d.capacity == 0 {
		return file.Close()
	}
	d.file, d.head, d.entries = file, 0, map[uint64]diskEntry{}
	d.expiryTimer = time.AfterFunc(diskLifetime, func() { d.closeFile(false) })
	return nil
}

func (d *diskCache) getByteCount() int64 {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return min(d.head, d.capacity)
}

func (d *diskCache) close() { d.closeFile(true) }

// closeFile drops every entry. On expiry that includes the young ones, since only closing the file erases the old ones on every platform.
func (d *diskCache) closeFile(isFinal bool) {
	d.mutex.Lock()
	if file := d.file; file != nil {
		d.expiryTimer.Stop()
		defer file.Close() // Freeing a large file is slow, so this follows the unlock.
	}
	defer d.mutex.Unlock()
	d.file, d.head, d.entries, d.queue = nil, 0, nil, nil
	if isFinal {
		d.capacity = 0
	}
}
