package commitbuilder

import (
	"context"

	"github.com/veltrane/packlog/internal/git/object"
)

// IsAdded reports whether id is a new object of s. The repository may have it too.
func (s *Stage) IsAdded(id object.ID) bool {
	_, isAdded := s.added[id]
	return isAdded
}

// ReadObject returns a new or stored object.
func (s *Stage) ReadObject(ctx context.Context, id object.ID) (object.Type, []byte, error) {
	staged, isAdded := s.added[id]
	if !isAdded {
		return s.stored.ReadObject(ctx, id)
	}
	content, err := readContent(staged.content, staged.source)
	return staged.objectType, content, err
}
