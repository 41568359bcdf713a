package blockcache

import "time"

const (
	// maxCopyTableBytes covers about 8,000 large entries.
	maxCopyTableBytes = 4 << 20
	// copyIdleTimeout covers the time that an unused block stays in the disk cache.
	copyIdleTimeout = diskLifetime + 3*time.Minute
	// bytesPerCopy covers a Copy and its key, without their strings.
	bytesPerCopy = 128
)

// Copy locates Length bytes at Offset of the store object with Key.
type Copy struct {
	Key            string
	Checksums      Checksums
	Offset, Length int64
}

// SelectCopy returns the Copy that was last selected for contentKey, if it has the length of offered and is still in
// the memory or disk cache. Otherwise it selects offered. Copies with one contentKey must be interchangeable.
func (r *Reader) SelectCopy(contentKey string, offered Copy) (selected Copy) {
	known, isKnown := r.cache.copies.Get(contentKey)
	if isKnown && known.Length == offered.Length && (known.Key == offered.Key && known.Offset == offered.Offset || r.isCached(known)) {
		return known
	}
	r.cache.copies.Set(contentKey, offered, int64(bytesPerCopy+len(contentKey)+len(offered.Key)))
	return offered
}

// isCached reports whether stored can be read and verified without a store request. It loads and pins nothing.
func (r *Reader) isCached(stored Copy) bool {
	file := r.OpenFile(stored.Key, stored.Checksums)
	for _, span := range []Span{file.GetSpan(stored.Offset, stored.Length), file.getTail()} {
		for index, mask := range span.iterateChunks() {
			key := chunkKey{stored.Key, index}
			if cached, isFound := r.cache.chunks.Get(key); isFound {
				mask &^= cached.getLoadedMask()
			}
			if mask&^r.cache.disk.getMask(key) != 0 {
				return false
			}
		}
	}
	return true
}
