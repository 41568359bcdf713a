package verify

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"hash"
	"io"
	"slices"
	"strings"
	"sync"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repostate"
)

// readSize is the length of each ranged read of a pack.
const readSize = 16 << 20

// checkLivePack indexes the pack again, compares the result with storedEntries,
// and adds the references of its objects to graph.
func (c *checker) checkLivePack(ctx context.Context, stored *repostate.Pack, storedEntries []pack.Entry, graph *objectGraph) error {
	reader := newKeyReader(ctx, c.Store, stored.Key)
	var problemsMutex sync.Mutex
	visit := func(parsed pack.ParsedObject) error {
		return graph.addReferences(c.state.Format, parsed, func(id object.ID, expectedType object.Type) {
			problemsMutex.Lock()
			defer problemsMutex.Unlock()
			c.addProblem("closure", parsed.ID.String(), "%s in %s refers to %s %s, which is in no live pack", parsed.Type, stored.Key, expectedType, id)
		})
	}
	indexed, err := pack.Index(ctx, reader, pack.IndexOptions{
		Format: c.state.Format, Limits: pack.NoLimits, SpoolDirectory: c.SpoolDirectory,
		NewVisitor: func() pack.ObjectVisitor { return visit },
	})
	switch {
	case errors.Is(err, pack.ErrSpool) || ctx.Err() != nil:
		return errors.Join(err, ctx.Err())
	case err == nil:
		defer indexed.Spool.Close()
		if !slices.Equal(indexed.Entries, storedEntries) {
			c.addProblem("pack", stored.Key, "the index does not match the objects")
		}
	case reader.storeErr == nil:
		c.addProblem("pack", stored.Key, "%v", err)
	}
	return c.checkContentHash(reader)
}

// addReferences may run concurrently for different objects.
func (g *objectGraph) addReferences(format object.Format, parsed pack.ParsedObject, onMissing func(object.ID, object.Type)) error {
	var references []uint32
	err := object.VisitReferences(format, parsed.Type, parsed.Content, func(id object.ID, expectedType object.Type) error {
		if index, found := g.indexes[id]; found && g.nodes[index].objectType == expectedType {
			references = append(references, index)
		} else {
			onMissing(id, expectedType)
		}
		return nil
	})
	if index, found := g.indexes[parsed.ID]; found {
		g.nodes[index].references = slices.Clone(references)
	}
	return err
}

// checkContentHash reads the rest of a stored object, and compares the hash of all its bytes with its key.
func (c *checker) checkContentHash(reader *keyReader) error {
	_, err := io.Copy(io.Discard, reader)
	switch {
	case errors.Is(err, objstore.ErrNotFound):
		c.addProblem("pack", reader.key, "missing")
	case err != nil:
		return err
	case !strings.Contains(reader.key, hex.EncodeToString(reader.hasher.Sum(nil))):
		c.addProblem("pack", reader.key, "the SHA-256 of the content differs from the key")
	}
	return nil
}

// keyReader reads a stored object from start to end, past every cache, and hashes it.
type keyReader struct {
	key       string
	readRange func(objstore.Range) ([]byte, error)
	hasher    hash.Hash
	offset    int64
	buffered  []byte
	isAtEnd   bool
	storeErr  error
}

func newKeyReader(ctx context.Context, store objstore.Store, key string) *keyReader {
	return &keyReader{key: key, hasher: sha256.New(), readRange: func(byteRange objstore.Range) ([]byte, error) {
		return store.Get(ctx, key, byteRange)
	}}
}

func (r *keyReader) Read(target []byte) (int, error) {
	if len(r.buffered) == 0 && !r.isAtEnd && r.storeErr == nil {
		r.buffered, r.storeErr = r.readRange(objstore.Range{Offset: r.offset, Length: readSize})
		r.offset, r.isAtEnd = r.offset+readSize, len(r.buffered) < readSize
		r.hasher.Write(r.buffered)
	}
	if len(r.buffered) == 0 {
		return 0, cmp.Or(r.storeErr, io.EOF)
	}
	count := copy(target, r.buffered)
	r.buffered = r.buffered[count:]
	return count, nil
}
