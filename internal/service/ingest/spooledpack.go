package ingest

import (
	"context"
	"errors"
	"io"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/odb/trailer"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// spooledPack is an indexed, self-contained pack. A nil *spooledPack has no objects.
type spooledPack struct {
	*pack.IndexedPack
	format object.Format
	// size is the length of the git pack. The trailer follows it once descriptor is set.
	size       int64
	descriptor *repostate.Pack
	// source is nil, or the thin pack that this one completes.
	source *sourcePack
}

// newSpooledPack takes ownership of indexed, and returns nil if it is empty.
func newSpooledPack(format object.Format, indexed *pack.IndexedPack) *spooledPack {
	spooled := &spooledPack{IndexedPack: indexed, format: format, size: indexed.Spool.Size()}
	if len(indexed.Entries) == 0 {
		spooled.close()
		return nil
	}
	return spooled
}

func (p *spooledPack) getEntries() []pack.Entry {
	if p == nil {
		return nil
	}
	return p.Entries
}

// getStoredPack returns the arguments of Submit. It requires appendTrailer.
func (p *spooledPack) getStoredPack() (*repostate.Pack, *io.SectionReader) {
	if p == nil {
		return nil, nil
	}
	return new(*p.descriptor), p.Spool.NewReader()
}

// appendTrailer gives a small pack a commit graph if validation has left all that it needs of
// parents in memory. Merges keep its change lists, so no reader compares those trees.
func (p *spooledPack) appendTrailer(ctx context.Context, parents *odb.View) (err error) {
	if p == nil || p.descriptor != nil {
		return nil
	}
	input := trailer.Input{Format: p.format, Pack: p.Spool.NewReader(), Entries: p.Entries}
	if len(p.Entries) <= storedpack.MaxFilteredObjects && !slices.ContainsFunc(p.Entries, isCostlyToCompare) {
		input.Graph = &trailer.GraphInput{IsMerge: true, Objects: parents, UsesOnlyMemory: true, MaxChangeCount: len(p.Entries)}
	}
	p.descriptor, err = trailer.Write(ctx, p.Spool, input)
	if errors.Is(err, blockcache.ErrNotCached) || errors.Is(err, trailer.ErrTooManyChanges) {
		input.Graph = nil
		p.descriptor, err = trailer.Write(ctx, p.Spool, input)
	}
	return err
}

func isCostlyToCompare(entry pack.Entry) bool {
	const maxComparedSize = 256 << 10
	return entry.Type != object.TypeBlob && entry.Size > maxComparedSize
}

// visitReferences calls visit for the references of entry, which is not a delta.
func (p *spooledPack) visitReferences(entry *pack.Entry, visit object.ReferenceVisitor) error {
	content, err := p.inflateEntry(entry)
	if err != nil {
		return err
	}
	return object.VisitReferences(p.format, entry.Type, content, visit)
}

func (p *spooledPack) inflateEntry(entry *pack.Entry) ([]byte, error) {
	header, compressed, err := pack.ReadEntry(p.format, p.Spool, entry, nil)
	if err != nil {
		return nil, err
	}
	payload, _, err := pack.Inflate(nil, compressed, header.Size)
	return payload, err
}

// listDeltaChain returns entry and its delta bases, the whole object last.
func (p *spooledPack) listDeltaChain(entry pack.Entry) []pack.Entry {
	chain := []pack.Entry{entry}
	for entry.BaseOffset != 0 {
		index, _ := pack.FindEntry(p.Entries, entry.BaseOffset)
		entry = p.Entries[index]
		chain = append(chain, entry)
	}
	return chain
}

// readDeltaChain returns the content of chain[0].
func (p *spooledPack) readDeltaChain(chain []pack.Entry) (content []byte, err error) {
	for _, entry := range slices.Backward(chain) {
		payload, err := p.inflateEntry(&entry)
		if err == nil && entry.BaseOffset != 0 {
			payload, err = pack.ApplyDelta(nil, content, payload)
		}
		if err != nil {
			return nil, err
		}
		content = payload
	}
	return content, nil
}

func (p *spooledPack) close() {
	if p != nil {
		_ = p.Spool.Close() // The file has no name, and nothing reads it again.
		p.source.close()
	}
}
