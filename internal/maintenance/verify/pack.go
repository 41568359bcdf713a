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

// checkLivePack indexes the pack again, compares the result with index,
// and adds the references of its objects to graph.
func (c *checker) checkLivePack(ctx context.Context, stored *repostate.Pack, index packIndex, graph *objectGraph) error {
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
		for _, position := range index.pointerPositions {
			if position < len(indexed.Entries) {
				indexed.Entries[position].IsPointer = true
			}
		}
		if hashEntries(indexed.Entries) != index.digest {
			c.addProblem("pack", stored.Key, "the index does not match the objects")
		}
	case reader.storeErr == nil:
		c.addProblem("pack", stored.Key, "%v", err)
	}
	return c.checkContentHash(reader)
}

// checkContentHash reads the rest of a stored object, and compares the hash of all its bytes with its key.
func (c *checker) checkContentHash(reader *keyReader) error {
	problem, err := c.findContentProblem(reader)
	if problem != "" {
		c.addProblem("pack", reader.key, "%s", problem)
	}
	return err
}

// findContentProblem returns the message of the problem that checkContentHash adds, or "".
func (c *checker) findContentProblem(reader *keyReader) (string, error) {
	switch _, err := io.Copy(io.Discard, reader); {
	case errors.Is(err, objstore.ErrNotFound):
		return "missing", nil
	case c.DetectsCorruption && errors.Is(err, objstore.ErrCorrupt):
		return err.Error(), nil
	case err != nil:
		return "", err
	case !strings.Contains(reader.key, hex.EncodeToString(reader.hasher.Sum(nil))):
		return "the SHA-256 of the content differs from the key", nil
	}
	return "", nil
}

// packIndex is what checkLivePack needs of the stored index of a pack.
type packIndex struct {
	// digest is the result of hashEntries.
	digest           uint64
	pointerPositions []int
}

func newPackIndex(entries []pack.Entry) packIndex {
	index := packIndex{digest: hashEntries(entries)}
	for position := range entries {
		if entries[position].IsPointer {
			index.pointerPositions = append(index.pointerPositions, position)
		}
	}
	return index
}

var entrySeed = maphash.MakeSeed()

// hashEntries omits the ID and the size of the blob of a pointer, which checkAttachments checks.
func hashEntries(entries []pack.Entry) uint64 {
	var hash maphash.Hash
	hash.SetSeed(entrySeed)
	for _, entry := range entries {
		if entry.IsPointer {
			entry.ID, entry.Size = object.ID{}, 0
		}
		maphash.WriteComparable(&hash, entry)
	}
	return hash.Sum64()
}
