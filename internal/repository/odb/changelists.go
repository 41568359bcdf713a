package odb

import (
	"context"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/repository/odb/packreader"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// ChangeLists maps commits to the trees and blobs that each adds to its parents.
type ChangeLists map[object.ID][]object.ID

// ReadChangeLists returns the change lists that a pack stores. entries is the result of ReadEntries.
func (s *View) ReadChangeLists(ctx context.Context, listed *repostate.Pack, entries []pack.Entry) (ChangeLists, error) {
	reader, lists := s.cache.blocks.NewReader(nil), ChangeLists{}
	stored, err := packreader.OpenStoredPack(reader, listed)
	if err != nil || stored.Graph == nil {
		return lists, err
	}
	access := reader.NewAccess(ctx)
	if err := access.Require(stored.GetGraphSpan()); err != nil {
		return nil, err
	}
	var record storedpack.Commit
	for position := range entries {
		if entries[position].Type != object.TypeCommit {
			continue
		}
		isFound, err := stored.ReadCommit(access, uint32(position), &record)
		if err != nil {
			return nil, err
		}
		if !isFound || !record.HasChanges {
			continue
		}
		changes := make([]object.ID, len(record.Changes))
		for index, reference := range record.Changes {
			if int(reference) < len(entries) {
				changes[index] = entries[reference].ID
			} else if changes[index], err = stored.ReadReference(access, reference); err != nil {
				return nil, err
			}
		}
		lists[entries[position].ID] = changes
	}
	return lists, nil
}
