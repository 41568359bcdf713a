package verify

import (
	"context"
	"encoding/hex"
	"errors"
	"hash/maphash"
	"io"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// checkLivePack indexes the pack again, compares the result with storedDigest,
// and adds the references of its objects to graph.
func (c *checker) checkLivePack(ctx context.Context, stored *repostate.Pack, storedDigest uint64, graph *objectGraph) error {
	reader := c.newKeyReader(ctx, stored.Key)
	visit := func(parsed pack.ParsedObject) error {
		return graph.addReferences(c.state.Format, parsed, func(id object.ID, expectedType object.Type) {
			c.addProblem("closure", parsed.ID.String(), "%s in %s refers to %s %s, which is in no live pack", parsed.Type, stored.Key, expectedType, id)
		})
	}
	indexed, err := pack.Index(ctx, reader, pack.IndexOptions{
		Format: c.state.Format, Limits: pack.NoLimits, SpoolDirectory: c.SpoolDirectory, MemoryLimit: pack.DefaultMemoryLimit / 2,
		NewVisitor: func() pack.ObjectVisitor { return visit },
	})
	switch {
	case errors.Is(err, pack.ErrSpool) || ctx.Err() != nil:
		return errors.Join(err, ctx.Err())
	case err == nil:
		defer indexed.Spool.Close()
		if hashEntries(indexed.Entries) != storedDigest {
			c.addProblem("pack", stored.Key, "the index does not match the objects")
		}
	case reader.storeErr == nil:
		c.addProblem("pack", stored.Key, "%v", err)
	}
	return c.checkContentHash(reader)
}

// checkContentHash reads the rest of a stored object, and compares the hash of all its bytes with its key.
func (c *checker) checkContentHash(reader *keyReader) error {
	_, err := io.Copy(io.Discard, reader)
	switch {
	case errors.Is(err, objstore.ErrNotFound):
		c.addProblem("pack", reader.key, "missing")
	case c.DetectsCorruption && errors.Is(err, objstore.ErrCorrupt):
		c.addProblem("pack", reader.key, "%v", err)
	case err != nil:
		return err
	case !strings.Contains(reader.key, hex.EncodeToString(reader.hasher.Sum(nil))):
		c.addProblem("pack", reader.key, "the SHA-256 of the content differs from the key")
	}
	return nil
}

var entrySeed = maphash.MakeSeed()

func hashEntries(entries []pack.Entry) uint64 {
	var hash maphash.Hash
	hash.SetSeed(entrySeed)
	for _, entry := range entries {
		maphash.WriteComparable(&hash, entry)
	}
	return hash.Sum64()
}
