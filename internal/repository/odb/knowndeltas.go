package odb

import (
	"bytes"
	"context"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/repository/odb/packreader"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// DeltaKey identifies a delta by the IDs of its result and of its base.
type DeltaKey struct{ ID, BaseID object.ID }

// DeltaEntries holds pack entries, whose headers need not identify their bases.
type DeltaEntries map[DeltaKey][]byte

// ReadLargeForwardDeltas returns the forward deltas of a pack whose result or base exceeds minSize. entries is the result of ReadEntries.
func (s *View) ReadLargeForwardDeltas(ctx context.Context, listed *repostate.Pack, entries []pack.Entry, minSize int64) (DeltaEntries, error) {
	reader, deltas := s.cache.blocks.NewReader(nil), DeltaEntries{}
	access := reader.NewAccess(ctx)
	var selected []storedpack.ForwardDelta
	stored, err := packreader.OpenStoredPack(reader, listed)
	if err == nil {
		err = stored.VisitForwardDeltas(access, func(delta storedpack.ForwardDelta) {
			if delta.Length > 0 && max(entries[delta.Position].Size, entries[delta.Base].Size) > minSize {
				selected = append(selected, delta)
			}
		})
	}
	if err != nil {
		return nil, err
	}
	for _, delta := range selected {
		entry, err := access.Read(stored.File.GetSpan(delta.Offset, delta.Length))
		if err != nil {
			return nil, err
		}
		deltas[DeltaKey{entries[delta.Position].ID, entries[delta.Base].ID}] = bytes.Clone(entry)
	}
	return deltas, nil
}
