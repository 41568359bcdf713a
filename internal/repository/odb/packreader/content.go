package packreader

import (
	"errors"
	"fmt"
	"sync"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

var errIndexMismatch = errors.New("the entry contradicts the index")

// MaxBufferedEntryBytes is the largest entry that is loaded ahead of its use, or held in memory to be copied.
const MaxBufferedEntryBytes = 8 << 20

// minPooledBytes and maxPooledBytes bound the objects that are rebuilt in reused memory.
// A smaller one costs less to allocate than to rebuild: see journal/read-cpu.md.
const (
	minPooledBytes = 4 << 10
	maxPooledBytes = 2 << 20
)

// ContentReader inflates objects and applies their deltas.
type ContentReader struct {
	index *Index
	cache contentCache
}

// Load loads the entries that Read needs for the same location.
func (c *ContentReader) Load(access *blockcache.Access, at packlist.Location) error {
	buffers := chainBufferPool.Get().(*chainBuffers)
	defer buffers.release()
	_, err := c.loadChain(access, at, buffers)
	return err
}

// chainBuffers is the memory that one read of a chain does not retain.
type chainBuffers struct {
	links   []chainLink
	delta   []byte
	objects [2][]byte
}

var chainBufferPool = sync.Pool{New: func() any { return new(chainBuffers) }}

// release returns b to the pool, which must not keep the files of a request in memory.
func (b *chainBuffers) release() {
	clear(b.links)
	chainBufferPool.Put(b)
}

// deltaChain is the entries that an object is computed from.
type deltaChain struct {
	stored *storedpack.Pack
	// links starts with the object itself, and each next one is a delta base.
	links []chainLink
	// base is the cached content that the last link applies to, or nil if that
	// link is a whole object. Without links it is the object's own content.
	base []byte
}

type chainLink struct {
	at  packlist.Location
	row storedpack.Row
	// entry is the result of Index.FindEntrySpan.
	entry blockcache.Span
}

// loadChain loads all entries of a chain at once, unless it has a large blob.
func (c *ContentReader) loadChain(access *blockcache.Access, at packlist.Location, buffers *chainBuffers) (deltaChain, error) {
	chain, err := c.findChain(access, at, buffers.links)
	buffers.links = chain.links
	if err != nil || chain.hasLargeBlob() {
		return chain, err
	}
	var spans []blockcache.Span
	for index := range chain.links {
		if span := chain.links[index].entry; !span.IsLoaded() {
			spans = append(spans, span)
		}
	}
	return chain, access.Require(spans...)
}

// findChain follows the delta bases in the index. The result reuses the memory of links.
func (c *ContentReader) findChain(access *blockcache.Access, at packlist.Location, links []chainLink) (chain deltaChain, err error) {
	chain.links = links[:0]
	var position uint32
	if chain.stored, position, err = c.index.OpenLocation(at); err != nil {
		return chain, err
	}
	for packStart := at - position; position != storedpack.NoBase; {
		link := chainLink{at: packStart + position}
		if chain.base = c.cache.getContent(link.at); chain.base != nil {
			break
		}
		if err := chain.stored.ReadRow(access, position, &link.row); err != nil {
			return chain, err
		}
		if link.entry, err = c.index.FindEntrySpan(access, chain.stored, &link.row); err != nil {
			return chain, err
		}
		if len(chain.links) >= int(chain.stored.ObjectCount) {
			return chain, chain.stored.NewDamageError("delta cycle at position %d", position)
		}
		chain.links, position = append(chain.links, link), link.row.Base
	}
	return chain, nil
}

// Read returns an object's content, which callers must not modify.
func (c *ContentReader) Read(access *blockcache.Access, at packlist.Location) ([]byte, error) {
	buffers := chainBufferPool.Get().(*chainBuffers)
	defer buffers.release()
	return c.readChain(access, at, buffers, false)
}

// Visit is Read for a caller that does not retain the content.
func (c *ContentReader) Visit(access *blockcache.Access, at packlist.Location, visit func(content []byte) error) error {
	buffers := chainBufferPool.Get().(*chainBuffers)
	defer buffers.release()
	content, err := c.readChain(access, at, buffers, true)
	if err != nil {
		return err
	}
	return visit(content)
}

// readChain may return memory of buffers if isTransient is set.
func (c *ContentReader) readChain(access *blockcache.Access, at packlist.Location, buffers *chainBuffers, isTransient bool) ([]byte, error) {
	chain, err := c.loadChain(access, at, buffers)
	if err == nil {
		err = chain.checkContentLimit(access.GetContext())
	}
	if err != nil {
		return nil, err
	}
	if chain.hasLargeBlob() {
		return c.readLargeChain(access.GetContext(), chain)
	}
	content := chain.base
	for index := len(chain.links) - 1; index >= 0; index-- {
		link := &chain.links[index]
		entry, err := access.Read(link.entry)
		if err != nil {
			return nil, err
		}
		output, isRetained := []byte{}, chain.isRetained(index) && (index > 0 || !isTransient)
		if !isRetained {
			output = buffers.objects[index%2][:0]
		}
		if content, err = buffers.decodeEntry(output, chain.stored.Format, entry, &link.row, content); err != nil {
			return nil, chain.stored.NewDamageError("object %s: %w", link.row.GetID(), err)
		}
		if !isRetained {
			buffers.objects[index%2] = content
		} else if link.row.Type == object.TypeTree || index > 0 || link.row.Base != storedpack.NoBase {
			c.cache.setContent(access.GetContext(), link.at, content)
		}
	}
	return content, nil
}

// isRetained reports whether the link at index gets memory of its own, and may be cached. Of large objects those are
// the ends and the powers of two, so a later read of any link applies at most as many deltas as its index.
func (c *deltaChain) isRetained(index int) bool {
	size := c.links[index].row.Size
	return index&(index-1) == 0 || index == len(c.links)-1 || size < minPooledBytes || size > maxPooledBytes
}

// decodeEntry appends to output the object in entry, which is a delta against base if row says so.
func (b *chainBuffers) decodeEntry(output []byte, format object.Format, entry []byte, row *storedpack.Row, base []byte) ([]byte, error) {
	header, headerLength, err := pack.ParseEntryHeader(format, entry)
	if err != nil {
		return nil, err
	}
	if header.IsDelta() != (row.Base != storedpack.NoBase) {
		return nil, errIndexMismatch
	}
	if header.IsDelta() {
		output, err = b.applyDelta(output, base, entry[headerLength:], header.Size, row.Size)
	} else {
		output, _, err = pack.Inflate(output, entry[headerLength:], header.Size)
	}
	if err == nil && int64(len(output)) != row.Size {
		return nil, errIndexMismatch
	}
	return output, err
}

func (b *chainBuffers) applyDelta(output, base, compressed []byte, deltaSize, resultSize int64) ([]byte, error) {
	delta, _, err := pack.Inflate(b.delta[:0], compressed, deltaSize)
	if err != nil {
		return nil, err
	}
	if deltaSize <= maxPooledBytes {
		b.delta = delta
	}
	if _, size, _, _ := pack.ParseDeltaSizes(delta); size != resultSize {
		return nil, errIndexMismatch
	}
	return pack.ApplyDelta(output, base, delta)
}

func (c *ContentReader) ReadTyped(access *blockcache.Access, at packlist.Location, expected object.Type) ([]byte, error) {
	var row storedpack.Row
	if err := c.index.ReadRow(access, at, &row); err != nil {
		return nil, err
	}
	if err := checkType(&row, expected); err != nil {
		return nil, err
	}
	return c.Read(access, at)
}

func checkType(row *storedpack.Row, expected object.Type) error {
	if row.Type != expected {
		return fmt.Errorf("object %s is a %s, not a %s", row.GetID(), row.Type, expected)
	}
	return nil
}
