package ingest

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/odb"
	"github.com/veltrane/packlog/internal/repostate"
)

// spooledPack is an indexed, self-contained pack. A nil *spooledPack has no objects.
type spooledPack struct {
	*pack.IndexedPack
	format object.Format
	// size is the length of the git pack. The trailer follows it once descriptor is set.
	size       int64
	descriptor *repostate.Pack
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

func (p *spooledPack) appendTrailer(ctx context.Context) (err error) {
	if p != nil && p.descriptor == nil {
		input := odb.TrailerInput{Format: p.format, Pack: p.Spool.NewReader(), Entries: p.Entries}
		p.descriptor, err = odb.WriteTrailer(ctx, p.Spool, input)
	}
	return err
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
	}
}

// prepareUpload sets t.upload to a stored pack of the received and the condemned objects.
func (t *transaction) prepareUpload(ctx context.Context, condemned []object.ID) error {
	t.setUpload(t.received)
	if len(condemned) > 0 {
		extended, err := t.extendPack(ctx, condemned)
		if err != nil {
			return fmt.Errorf("copy objects from condemned packs: %w", err)
		}
		t.setUpload(extended)
	}
	return t.upload.appendTrailer(ctx)
}

// extendPack returns a pack of the received entries and of the stored objects ids, which may repeat.
func (t *transaction) extendPack(ctx context.Context, ids []object.ID) (*spooledPack, error) {
	plan, err := t.view.objects.live.PlanObjects(ctx, ids)
	if err != nil {
		return nil, err
	}
	copied := pack.NewSpool(t.options.SpoolDirectory)
	defer copied.Close()
	if err := plan.Write(ctx, copied); err != nil {
		return nil, err
	}
	getBody := func(source io.ReaderAt, size int64) io.Reader {
		return io.NewSectionReader(source, pack.HeaderSize, size-pack.HeaderSize-int64(t.request.Format.Size()))
	}
	body := getBody(copied, copied.Size())
	if t.received != nil {
		body = io.MultiReader(getBody(t.received.Spool, t.received.size), body)
	}
	// Offset deltas stay valid when the entries of two packs are concatenated.
	merged := pack.NewSpool(t.options.SpoolDirectory)
	defer merged.Close()
	if err := writePack(merged, t.request.Format, len(t.received.getEntries())+plan.ObjectCount(), body); err != nil {
		return nil, err
	}
	options := pack.IndexOptions{Format: t.request.Format, Limits: pack.NoLimits, SpoolDirectory: t.options.SpoolDirectory}
	indexed, err := pack.Index(ctx, merged.NewReader(), options)
	if err != nil {
		return nil, err
	}
	return newSpooledPack(t.request.Format, indexed), nil
}

// writePack writes a pack whose objectCount entries are encoded in body.
func writePack(output io.Writer, format object.Format, objectCount int, body io.Reader) error {
	writer, err := pack.NewWriter(output, format, uint32(objectCount))
	if err != nil {
		return err
	}
	if err := writer.CopyEntries(body, objectCount); err != nil {
		return err
	}
	_, err = writer.WriteTrailer()
	return err
}
