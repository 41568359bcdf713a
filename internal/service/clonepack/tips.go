package clonepack

import (
	"context"
	"fmt"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func (s *Service) storeTips(ctx context.Context, name reponame.Name, file keys.CloneFile, tips []object.ID) error {
	file.Type = keys.CloneTips
	list := repostate.ObjectList{ObjectIDs: tips}
	return s.options.Store.Put(ctx, file.GetKey(name), objstore.NewBody(list.Encode()))
}

func loadTips(ctx context.Context, repo *repository.Repository, file keys.CloneFile) ([]object.ID, error) {
	file.Type = keys.CloneTips
	data, err := repo.Log.Store.TryReadDerivedObject(ctx, file.GetKey(repo.Name), objstore.Range{})
	if err != nil {
		return nil, err
	}
	list, err := repostate.DecodeObjectList(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", file.GetKey(repo.Name), err)
	}
	return list.ObjectIDs, nil
}
