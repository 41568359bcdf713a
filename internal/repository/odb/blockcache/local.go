package blockcache

import (
	"fmt"
	"io"
)

// localSource is a file that is not in the store yet.
type localSource struct {
	head *io.SectionReader
	tail []byte
}

// NewLocalFile returns the concatenation of head and tail as a File. Each
// span that is read must lie inside one of the two. It uses no cache.
func NewLocalFile(head *io.SectionReader, tail []byte) *File {
	return &File{key: "new pack", size: head.Size() + int64(len(tail)), local: &localSource{head, tail}}
}

func (s *localSource) read(span Span) ([]byte, error) {
	if offset := span.Offset - s.head.Size(); offset >= 0 {
		return s.tail[offset : offset+span.Length], nil
	}
	data := make([]byte, span.Length)
	if length, err := s.head.ReadAt(data, span.Offset); length < len(data) {
		return nil, fmt.Errorf("read %d bytes at offset %d of a new pack: %w", span.Length, span.Offset, err)
	}
	return data, nil
}
