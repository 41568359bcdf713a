package reach

import (
	"cmp"
	"context"
	"errors"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/packreader"
	"github.com/veltrane/packlog/internal/repository/odb/routing"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

// ContainsEach reports which of ids are members, in the round trips of one ID. It
// reads only the members' rows, and only the lookup tables of their packs.
func (s *Set) ContainsEach(ctx context.Context, ids []object.ID) ([]bool, error) {
	isMember := make([]bool, len(ids))
	if s.members.IsEmpty() {
		return isMember, s.err
	}
	order, end := packreader.RankKeys(ids), s.members.Maximum()+1
	return isMember, cmp.Or(s.err, s.reader.Blocks.RunBatch(ctx, len(ids), func(access *blockcache.Access, item int) (err error) {
		index := order[item].GetIndex()
		isMember[index], err = s.findMember(access, &ids[index], end)
		return err
	}))
}

// ContainsCopy is ContainsEach for one object. It needs no lookup if reader is that of s,
// and has the object at a location in its first pack. at may be NoLocation.
func (s *Set) ContainsCopy(ctx context.Context, id object.ID, reader *packreader.Reader, at packlist.Location) (bool, error) {
	if reader == s.reader && at < reader.Packs.GetStart(1) {
		return s.members.Contains(at), s.err
	}
	isMember, err := s.ContainsEach(ctx, []object.ID{id})
	return isMember[0], err
}

// findMember requires that end exceeds every member.
func (s *Set) findMember(access *blockcache.Access, id *object.ID, end packlist.Location) (isMember bool, resultErr error) {
	var row storedpack.Row
	packs := s.reader.Packs
	lastOrdinal, _ := packs.SplitLocation(end - 1)
	packs.VisitCandidatesBelow(storedpack.GetKey(id), lastOrdinal+1, func(ordinal int, _ bool) bool {
		start, packEnd := packs.GetStart(ordinal), packs.GetStart(ordinal+1)
		if ordinal != lastOrdinal && !s.members.IntersectsWithInterval(uint64(start), uint64(packEnd)) {
			return true
		}
		stored, err := s.reader.OpenPack(ordinal)
		if err == nil {
			_, isMember, err = stored.FindPosition(access, storedpack.GetKey(id), min(end, packEnd)-start, func(position uint32) (bool, error) {
				if !s.members.Contains(start + position) {
					return false, nil
				}
				return stored.HasIDAt(access, position, id, &row)
			})
		}
		// The later tables load in the same round.
		resultErr = cmp.Or(resultErr, err)
		return !isMember && (err == nil || errors.Is(err, blockcache.ErrDeferred))
	})
	for covered := range packs.IterateCovered() {
		if first, endOrdinal := covered.GetOrdinals(); !isMember && s.members.IntersectsWithInterval(uint64(packs.GetStart(first)), uint64(packs.GetStart(endOrdinal))) {
			var err error
			isMember, err = s.findCoveredMember(access, covered, id)
			resultErr = cmp.Or(resultErr, err)
		}
	}
	if isMember {
		return true, nil
	}
	return false, resultErr
}

func (s *Set) findCoveredMember(access *blockcache.Access, covered packlist.CoveredPacks, id *object.ID) (isMember bool, rowErr error) {
	var row storedpack.Row
	packs, prefix := s.reader.Packs, routing.GetPrefix(id)
	err := s.reader.Locator.VisitRouted(access, covered, routing.AllObjects, prefix, prefix, func(ordinal int, position uint32) bool {
		if at := packs.JoinLocation(ordinal, position, true); s.members.Contains(at) && packs.CheckLocated(ordinal) == nil {
			rowErr = s.reader.ReadRow(access, at, &row)
			isMember = rowErr == nil && row.HasID(id)
		}
		return !isMember && rowErr == nil
	})
	return isMember, cmp.Or(err, rowErr)
}
