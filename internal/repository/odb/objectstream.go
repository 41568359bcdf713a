package odb

import (
	"context"
	"errors"
	"io"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/packreader"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

// OpenObject returns a reader of an object's content, or ErrNotFound. A large
// object is streamed in constant memory. The caller closes the reader.
func (s *View) OpenObject(ctx context.Context, id object.ID) (Info, io.ReadCloser, error) {
	stream := &objectStream{ctx: ctx, view: s, id: id, content: io.NopCloser(nil)}
	if err := stream.open(); err != nil {
		return Info{}, nil, errors.Join(err, stream.Close())
	}
	return stream.info, stream, nil
}

// objectStream continues in the replacement if its pack is deleted.
type objectStream struct {
	ctx     context.Context
	view    *View
	id      object.ID
	info    Info
	reader  *packreader.Reader
	content io.ReadCloser
	offset  int64
}

func (s *objectStream) Read(buffer []byte) (int, error) {
	length, err := s.content.Read(buffer)
	s.offset += int64(length)
	if NeedsOtherPack(err) {
		if err = s.view.ReplaceReader(s.ctx, s.reader, err); err == nil {
			err = s.open()
		}
	}
	return length, err
}

// open positions content at offset.
func (s *objectStream) open() error {
	return s.view.retry(s.ctx, func(reader *packreader.Reader) error {
		var row storedpack.Row
		access := reader.Blocks.NewAccess(s.ctx)
		at, err := reader.LocatePrefetched(access, s.id, &row)
		if err != nil {
			return err
		}
		s.reader, s.info = reader, NewInfo(reader.Packs, at, &row)
		content, err := reader.Contents.Open(s.ctx, at)
		if err != nil {
			return err
		}
		_ = s.Close() // Its pack is gone.
		s.content = content
		_, err = io.CopyN(io.Discard, s.content, s.offset)
		return err
	})
}

func (s *objectStream) Close() error { return s.content.Close() }
