package ingest

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
)

// maxInheritanceSearchCount bounds the commits and trees that one push reads to find inherited .gitmodules files.
const maxInheritanceSearchCount = 20_000

// inheritedGitmodules finds, breadth first and only as far as needed, the blobs that the
// stored commits and parents of a push name .gitmodules. An import may have brought in invalid ones.
type inheritedGitmodules struct {
	*pendingPush
	reader *objectReader
	search *gitmodulesSearch
	// admitted holds the rejection of each invalid blob that search has found.
	admitted map[object.ID]error
}

// gitmodulesSearch is a breadth-first walk of the trees of some commits.
type gitmodulesSearch struct {
	*objectReader
	level               []object.ID
	isListed, isPresent map[object.ID]bool
}

func (r *objectReader) newGitmodulesSearch(commits []object.ID) *gitmodulesSearch {
	return &gitmodulesSearch{objectReader: r, level: commits, isListed: map[object.ID]bool{}, isPresent: map[object.ID]bool{}}
}

// startSearch begins with the stored parents of new commits. A client that has not fetched also sends stored commits again.
func (s *inheritedGitmodules) startSearch(ctx context.Context) error {
	received := slices.Collect(maps.Keys(s.graph.parents))
	infos, err := s.basis.objects.Lookup(ctx, received)
	if err != nil {
		return err
	}
	isParentOfNew := map[object.ID]bool{}
	for index, id := range received {
		for _, parent := range s.graph.parents[id] {
			isParentOfNew[parent] = isParentOfNew[parent] || infos[index].IsAbsent()
		}
	}
	parents, older := object.SortIDs(s.graph.listExternalParents()), []object.ID(nil)
	for index, id := range received {
		switch {
		case infos[index].IsAbsent():
		case isParentOfNew[id]:
			parents = append(parents, id)
		default:
			older = append(older, id)
		}
	}
	s.reader, s.admitted = s.newObjectReader(), map[object.ID]error{}
	s.search = s.reader.newGitmodulesSearch(slices.Concat(parents, older))
	return nil
}

// admitIfInherited returns checkErr, the result of checking the blob id, unless that rejects an inherited file.
func (s *inheritedGitmodules) admitIfInherited(ctx context.Context, id object.ID, checkErr error) error {
	if !isRejection(checkErr) {
		return checkErr
	}
	if s.search == nil {
		if err := s.startSearch(ctx); err != nil {
			return err
		}
	}
	if found, err := s.search.findBlob(ctx, id); !found {
		return cmp.Or(err, checkErr)
	}
	s.admitted[id] = checkErr
	return nil
}

// findBlob reports whether one of the trees names the blob id .gitmodules.
func (s *gitmodulesSearch) findBlob(ctx context.Context, id object.ID) (bool, error) {
	for !s.isPresent[id] && len(s.level) > 0 {
		if err := s.readLevel(ctx); err != nil {
			return false, err
		}
	}
	return s.isPresent[id], nil
}

func (s *gitmodulesSearch) readLevel(ctx context.Context) error {
	level := s.level[:min(len(s.level), maxInheritanceSearchCount)]
	s.level = nil
	if err := s.basis.objects.Prefetch(ctx, slices.DeleteFunc(slices.Clone(level), s.isReceived)); err != nil {
		return err
	}
	addTree := func(id object.ID, objectType object.Type) error {
		if objectType == object.TypeTree && !s.isListed[id] && len(s.isListed) < maxInheritanceSearchCount {
			s.isListed[id], s.level = true, append(s.level, id)
		}
		return nil
	}
	for _, id := range level {
		objectType, content, err := s.readObject(ctx, id)
		if err != nil {
			return err
		}
		// An error only hides the entries that follow the fault of a malformed tree.
		_ = object.ValidateAndVisitChanges(s.request.Format, objectType, content, nil, addTree, func(blob object.ID) { s.isPresent[blob] = true })
	}
	return nil
}
