package commitbuilder

import (
	"bytes"
	"context"
	"fmt"

	"github.com/veltrane/packlog/internal/git/object"
)

// checkLinkTarget refuses the blob id as the target of the symbolic link at path if a checkout cannot create that link.
func (s *Stage) checkLinkTarget(ctx context.Context, path string, id object.ID) error {
	invalidErr := newChangeError(path, fmt.Sprintf("is a symbolic link, whose target must have 1 to %d bytes and no NUL", maxPathLength))
	if _, isAdded := s.added[id]; !isAdded {
		if infos, err := s.stored.Lookup(ctx, []object.ID{id}); err != nil || infos[0].Type != object.TypeBlob {
			return err // The validation of the pack reports an absent or mistyped object.
		}
	}
	size, err := s.ReadSize(ctx, id)
	if err != nil {
		return err
	}
	if size == 0 || size > maxPathLength {
		return invalidErr
	}
	target, err := s.ReadBlob(ctx, id)
	if bytes.IndexByte(target, 0) >= 0 {
		return invalidErr
	}
	return err
}
