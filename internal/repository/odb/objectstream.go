package odb

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"

	"github.com/klauspost/compress/zlib"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/packreader"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

// maxInflatedStreamBytes is the largest whole object that OpenObject inflates at once.
const maxInflatedStreamBytes = 1 << 20

// OpenObject returns a reader of an object's content, or ErrNotFound. A large
// object is streamed in constant memory, unless it is stored as a delta.
func (s *Snapshot) OpenObject(ctx context.Context, id object.ID) (Info, io.ReadCloser, error) {
	stream := &objectStream{ctx: ctx, snapshot: s, id: id}
	if err := stream.open(); err != nil {
		return Info{}, nil, err
	}
	return stream.info, io.NopCloser(stream), nil
}

// objectStream continues in the replacement if its pack is deleted.
type objectStream struct {
	ctx      context.Context
	snapshot *Snapshot
	id       object.ID
	info     Info
	reader   *packreader.Reader
	content  io.Reader
	offset   int64
}

func (s *objectStream) Read(buffer []byte) (int, error) {
	length, err := s.content.Read(buffer)
	s.offset += int64(length)
	if errors.Is(err, ErrPackMissing) {
		if err = s.snapshot.ReplaceReader(s.ctx, s.reader, err); err == nil {
			err = s.open()
		}
	}
	return length, err
}

// open positions content at offset.
func (s *objectStream) open() error {
	return s.snapshot.retry(s.ctx, func(reader *packreader.Reader) error {
		var row storedpack.Row
		access := reader.Blocks.NewAccess(s.ctx)
		at, err := reader.Locator.RequireLocation(access, s.id, &row)
		if err != nil {
			return err
		}
		s.reader, s.info = reader, NewInfo(reader.Packs, at, &row)
		if s.content, err = s.openContent(access, at, &row); err != nil {
			return err
		}
		_, err = io.CopyN(io.Discard, s.content, s.offset)
		return err
	})
}

func (s *objectStream) openContent(access *blockcache.Access, at packlist.Location, row *storedpack.Row) (io.Reader, error) {
	if row.Base != storedpack.NoBase || row.Size <= maxInflatedStreamBytes {
		content, err := s.reader.Contents.Read(access, at)
		return bytes.NewReader(content), err
	}
	stored, _, err := s.reader.OpenLocation(at)
	if err != nil {
		return nil, err
	}
	entry := bufio.NewReaderSize(blockcache.NewStreamReader(s.ctx, stored.GetEntrySpan(row)), blockcache.BlockSize)
	start, err := entry.Peek(pack.MaxEntryHeaderSize)
	if err != nil {
		return nil, err
	}
	_, headerLength, err := pack.ParseEntryHeader(stored.Format, start)
	if err != nil {
		return nil, stored.NewDamageError("object %s: %w", s.id, err)
	}
	_, _ = entry.Discard(headerLength) // Peek has buffered these bytes.
	return zlib.NewReader(entry)
}
