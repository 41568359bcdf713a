package uploadpack

import "github.com/veltrane/packlog/internal/repository"

// maxRenameCount bounds the chain of renames that one command follows.
const maxRenameCount = 8

// followRenames calls prepare, and calls it again on the rename target if the
// repository was renamed. prepare may add pending packets, but must write none before it has checked the name.
//
// A rename can come after the advertisement, and
// git follows an HTTP redirect only for the advertisement.
func (s *session) followRenames(prepare func() error) error {
	for renameCount := 0; ; renameCount++ {
		err := prepare()
		targetName, isRenamed := repository.GetRenameTarget(err)
		if !isRenamed || s.request.OpenRenameTarget == nil || renameCount == maxRenameCount {
			return err
		}
		target := s.request.OpenRenameTarget(targetName)
		if target == nil {
			return err
		}
		s.repo, s.pending = target, nil
	}
}
