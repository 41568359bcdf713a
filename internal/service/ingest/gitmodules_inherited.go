package ingest

import (
	"context"

	"github.com/veltrane/packlog/internal/git/object"
)

// maxInheritanceSearchCount bounds the commits and trees that one push reads to find inherited .gitmodules files.
const maxInheritanceSearchCount = 20_000

// inheritedGitmodules finds, breadth first and only as far as needed, the blobs that the
// stored parents of the received commits name .gitmodules. An import may have brought in invalid ones.
type inheritedGitmodules struct {
	*transaction
	level               []object.ID
	isListed, isPresent map[object.ID]bool
}

func (t *transaction) newInheritedGitmodules() *inheritedGitmodules {
	return &inheritedGitmodules{
		transaction: t, level: object.SortIDs(t.graph.listExternalParents()), isListed: map[object.ID]bool{}, isPresent: map[object.ID]bool{},
	}
}

// admitIfInherited returns checkErr, the result of checking the stored blob id, unless that rejects an inherited file.
func (s *inheritedGitmodules) admitIfInherited(ctx context.Context, id object.ID, checkErr error) error {
	if !isRejection(checkErr) {
		return checkErr
	}
	for !s.isPresent[id] {
		if len(s.level) == 0 {
			return checkErr
		}
		if err := s.readLevel(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (s *inheritedGitmodules) readLevel(ctx context.Context) error {
	level := s.level[:min(len(s.level), maxInheritanceSearchCount)]
	s.level = nil
	if err := s.basis.objects.Prefetch(ctx, level); err != nil {
		return err
	}
	addTree := func(id object.ID, objectType object.Type) error {
		if objectType == object.TypeTree && !s.isListed[id] && len(s.isListed) < maxInheritanceSearchCount {
			s.isListed[id], s.level = true, append(s.level, id)
		}
		return nil
	}
	for _, id := range level {
		objectType, content, err := s.basis.objects.ReadObject(ctx, id)
		if err != nil {
			return err
		}
		// An error only hides the entries that follow the fault of a malformed tree.
		_ = object.ValidateAndVisitChanges(s.request.Format, objectType, content, nil, addTree, func(blob object.ID) { s.isPresent[blob] = true })
	}
	return nil
}
