package commitbuilder

import (
	"context"
	"maps"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/process/admission"
)

const (
	// A smaller object is not worth a read of its base.
	minDeltaTargetSize = 512
	// maxDeltaInputBytes bounds the objects and bases of all deltas of one commit.
	maxDeltaInputBytes = 2 << 20
)

// addReplacement records that the new object id takes the path of replaced.
func (s *Stage) addReplacement(id object.ID, replaced object.TreeEntry) {
	if s.IsAdded(id) && !replaced.ID.IsZero() && replaced.Mode.GetType() == s.added[id].objectType {
		s.replacedIDs[id] = replaced.ID
	}
}

// encodeDeltas makes the new objects deltas against those that they replace, as a push of git does. A clone sends the stored entries.
func (s *Stage) encodeDeltas(ctx context.Context, maxInputBytes int64) error {
	var ids, baseIDs []object.ID
	for _, id := range slices.SortedFunc(maps.Keys(s.replacedIDs), object.ID.Compare) {
		if size := s.added[id].getSize(); size >= minDeltaTargetSize && size < maxInputBytes && !s.IsAdded(s.replacedIDs[id]) {
			ids, baseIDs = append(ids, id), append(baseIDs, s.replacedIDs[id])
		}
	}
	if len(ids) == 0 {
		return nil
	}
	infos, err := s.stored.Lookup(ctx, baseIDs)
	if err != nil {
		return err
	}
	selectedCount, remainingBytes := 0, maxInputBytes
	for index, info := range infos {
		if size := info.Size + s.added[ids[index]].getSize(); size <= remainingBytes && !info.IsAbsent() {
			ids[selectedCount], baseIDs[selectedCount] = ids[index], baseIDs[index]
			selectedCount, remainingBytes = selectedCount+1, remainingBytes-size
		}
	}
	err = s.stored.Prefetch(ctx, baseIDs[:selectedCount])
	for index := 0; index < selectedCount && err == nil; index++ {
		admission.Yield(ctx)
		err = s.encodeDelta(ctx, ids[index], baseIDs[index])
	}
	return err
}

func (s *Stage) encodeDelta(ctx context.Context, id, baseID object.ID) error {
	staged := s.added[id]
	base, err := s.stored.ReadTypedObject(ctx, baseID, staged.objectType)
	if err != nil {
		return err
	}
	content, err := readContent(staged.content, staged.source)
	staged.delta, staged.baseID = pack.CreateDelta(nil, base, content, len(content)/2), baseID
	s.added[id] = staged
	return err
}
