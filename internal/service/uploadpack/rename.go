package uploadpack

import (
	"errors"
	"fmt"

	"github.com/veltrane/packlog/internal/repository/reponame"
)

// maxRenameCount bounds the chain of renames that one command follows.
const maxRenameCount = 8

// renamedError is the ErrRepositoryNotFound of a name that holds a redirect.
type renamedError struct{ target reponame.Name }

func (e *renamedError) Error() string {
	return fmt.Sprintf("%v: it was renamed to %s; update the remote's URL", ErrRepositoryNotFound, e.target)
}

func (*renamedError) Unwrap() error { return ErrRepositoryNotFound }

// followRenames calls prepare, and calls it again on the rename target if the
// repository was renamed. prepare may add pending packets but must write none.
//
// The v2 advertisement comes from cached state and so can miss a rename, and
// git follows an HTTP redirect only for the advertisement.
func (s *session) followRenames(prepare func() error) error {
	for renameCount := 0; ; renameCount++ {
		err := prepare()
		renamed, isRenamed := errors.AsType[*renamedError](err)
		if !isRenamed || s.request.OpenRenameTarget == nil || renameCount == maxRenameCount {
			return err
		}
		target := s.request.OpenRenameTarget(renamed.target)
		if target == nil {
			return err
		}
		s.repo, s.pending = target, nil
	}
}
