package merge

import (
	"context"
	"fmt"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/service/writelimit"
)

// findOversizedBlob returns a conflict for a blob above limits.MaxBlobSize that one of commits adds, and that the repository lacks.
func (b *batch) findOversizedBlob(ctx context.Context, limits writelimit.Limits, commits []stagedCommit) (Conflict, error) {
	if limits.CheckBlobSize("", int64(b.stage.GetByteCount())) == nil {
		return Conflict{}, nil
	}
	for _, commit := range commits {
		parent, err := b.readCommit(ctx, commit.Parents[0])
		if err != nil {
			return Conflict{}, err
		}
		search := oversizedBlobSearch{batch: b, limits: limits, isVisited: map[object.ID]bool{}}
		if conflict, err := search.searchTree(ctx, "", parent.Tree, commit.Tree); err != nil || len(conflict.Paths) > 0 {
			return conflict, err
		}
	}
	return Conflict{}, nil
}

// oversizedBlobSearch reads only staged trees, since no stored one names a new blob.
type oversizedBlobSearch struct {
	*batch
	limits    writelimit.Limits
	isVisited map[object.ID]bool
}

// searchTree skips the entries of oldTree, which may be zero. Another request of the batch may have added those.
func (s oversizedBlobSearch) searchTree(ctx context.Context, prefix string, oldTree, newTree object.ID) (conflict Conflict, _ error) {
	oldEntries, err := s.stage.Stage.ReadTree(ctx, oldTree)
	if err != nil {
		return conflict, err
	}
	oldSubtrees := map[string]object.ID{}
	for _, entry := range oldEntries {
		if s.stage.IsAdded(entry.ID) {
			s.isVisited[entry.ID] = true
		}
		if entry.Mode.GetType() == object.TypeTree {
			oldSubtrees[string(entry.Name)] = entry.ID
		}
	}
	entries, err := s.stage.Stage.ReadTree(ctx, newTree)
	for index := 0; index < len(entries) && len(conflict.Paths) == 0 && err == nil; index++ {
		entry := entries[index]
		if !s.stage.IsAdded(entry.ID) || s.isVisited[entry.ID] {
			continue
		}
		s.isVisited[entry.ID] = true
		if path := prefix + string(entry.Name); entry.Mode.GetType() == object.TypeTree {
			conflict, err = s.searchTree(ctx, path+"/", oldSubtrees[string(entry.Name)], entry.ID)
		} else {
			conflict, err = s.checkBlob(ctx, path, entry.ID)
		}
	}
	return conflict, err
}

func (s oversizedBlobSearch) checkBlob(ctx context.Context, path string, id object.ID) (Conflict, error) {
	size, err := s.stage.ReadSize(ctx, id)
	limitErr := s.limits.CheckBlobSize(fmt.Sprintf("blob %s at %.1000q", id, path), size)
	if err != nil || limitErr == nil {
		return Conflict{}, err
	}
	objects := s.objects
	if s.basisSlot != 0 {
		objects = s.target.repo.OpenObjects(s.target.state)
	}
	if infos, err := objects.Lookup(ctx, []object.ID{id}); err != nil || !infos[0].IsAbsent() {
		return Conflict{}, err
	}
	return Conflict{Paths: []string{path}, Reason: limitErr.Error()}, nil
}
