package packreader

import (
	"errors"
	"fmt"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

var errIndexMismatch = errors.New("the entry contradicts the index")

// MaxBufferedEntryBytes is the largest entry that is loaded ahead of its use, or held in memory to be copied.
const MaxBufferedEntryBytes = 8 << 20

// ContentReader inflates objects and applies their deltas.
type ContentReader struct {
	index *Index
	cache contentCache
}

// Load loads the entries that Read needs for the same location.
func (c *ContentReader) Load(access *blockcache.Access, at packlist.Location) error {
	_, err := c.loadChain(access, at)
	return err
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
}

// loadChain loads all entries of a chain at once, unless it has a large blob.
func (c *ContentReader) loadChain(access *blockcache.Access, at packlist.Location) (deltaChain, error) {
	chain, err := c.findChain(access, at)
	if err != nil || chain.hasLargeBlob() {
		return chain, err
	}
	var spans []blockcache.Span
	for index := range chain.links {
		if span := chain.stored.GetEntrySpan(&chain.links[index].row); !span.IsLoaded() {
			spans = append(spans, span)
		}
	}
	return chain, access.Require(spans...)
}

// findChain follows the delta bases in the index.
func (c *ContentReader) findChain(access *blockcache.Access, at packlist.Location) (chain deltaChain, err error) {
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
		if len(chain.links) >= int(chain.stored.ObjectCount) {
			return chain, chain.stored.NewDamageError("delta cycle at position %d", position)
		}
		chain.links, position = append(chain.links, link), link.row.Base
	}
	return chain, nil
}

// Read returns an object's content, which callers must not modify.
func (c *ContentReader) Read(access *blockcache.Access, at packlist.Location) ([]byte, error) {
	chain, err := c.loadChain(access, at)
	if err != nil {
		return nil, err
	}
	if chain.hasLargeBlob() {
		return c.readLargeChain(access.GetContext(), chain)
	}
	content := chain.base
	for index := len(chain.links) - 1; index >= 0; index-- {
		link := &chain.links[index]
		entry, err := access.Read(chain.stored.GetEntrySpan(&link.row))
		if err != nil {
			return nil, err
		}
		if content, err = decodeEntry(chain.stored.Format, entry, &link.row, content); err != nil {
			return nil, chain.stored.NewDamageError("object %s: %w", link.row.GetID(), err)
		}
		if link.row.Type == object.TypeTree || index > 0 || link.row.Base != storedpack.NoBase {
			c.cache.setContent(link.at, content)
		}
	}
	return content, nil
}

// decodeEntry returns the object in entry, which is a delta against base if row says so.
func decodeEntry(format object.Format, entry []byte, row *storedpack.Row, base []byte) ([]byte, error) {
	header, headerLength, err := pack.ParseEntryHeader(format, entry)
	if err != nil {
		return nil, err
	}
	if header.IsDelta() != (row.Base != storedpack.NoBase) {
		return nil, errIndexMismatch
	}
	content, _, err := pack.Inflate([]byte{}, entry[headerLength:], header.Size)
	if err == nil && header.IsDelta() {
		if _, size, _, _ := pack.ParseDeltaSizes(content); size != row.Size {
			return nil, errIndexMismatch
		}
		content, err = pack.ApplyDelta([]byte{}, base, content)
	}
	if err == nil && int64(len(content)) != row.Size {
		return nil, errIndexMismatch
	}
	return content, err
}

func (c *ContentReader) ReadTyped(access *blockcache.Access, at packlist.Location, expected object.Type) ([]byte, error) {
	var row storedpack.Row
	if err := c.index.ReadRow(access, at, &row); err != nil {
		return nil, err
	}
	if row.Type != expected {
		return nil, fmt.Errorf("object %s is a %s, not a %s", row.GetID(), row.Type, expected)
	}
	return c.Read(access, at)
}
