package commitbuilder

import (
	"bytes"
	"context"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/repository/odb"
)

// Stage holds new objects in memory, over the stored objects of a repository.
type Stage struct {
	stored    *odb.Snapshot
	added     map[object.ID]stagedObject
	byteCount int
}

type stagedObject struct {
	objectType object.Type
	content    []byte
}

// NewStage returns a Stage without new objects.
func NewStage(stored *odb.Snapshot) *Stage {
	return &Stage{stored: stored, added: map[object.ID]stagedObject{}}
}

// GetByteCount returns the size of the new objects.
func (s *Stage) GetByteCount() int { return s.byteCount }

// AddObject retains content, and returns its ID.
func (s *Stage) AddObject(objectType object.Type, content []byte) object.ID {
	id := s.stored.GetFormat().HashObject(objectType, content)
	s.byteCount += len(content) - len(s.added[id].content)
	s.added[id] = stagedObject{objectType, content}
	return id
}

// ReadTree returns the entries of a new or stored tree.
func (s *Stage) ReadTree(ctx context.Context, id object.ID) (entries []object.TreeEntry, err error) {
	tree, isAdded := s.added[id]
	if !isAdded {
		if tree.content, err = s.stored.ReadDirectory(ctx, id); err != nil {
			return nil, err
		}
	}
	return object.ParseTree(s.stored.GetFormat(), tree.content)
}

// ReadBlob returns a new or stored blob, unless that has more than maxSize bytes.
func (s *Stage) ReadBlob(ctx context.Context, id object.ID, maxSize int64) (content []byte, isWithinLimit bool, err error) {
	if blob, isAdded := s.added[id]; isAdded {
		return blob.content, int64(len(blob.content)) <= maxSize, nil
	}
	infos, err := s.stored.Lookup(ctx, []object.ID{id})
	if err != nil || infos[0].Size > maxSize {
		return nil, false, err
	}
	_, content, err = s.stored.ReadObject(ctx, id)
	return content, true, err
}

// EncodePack returns a self-contained pack of the new objects that tip reaches.
func (s *Stage) EncodePack(tip object.ID) ([]byte, error) {
	reachable, err := s.listReachable(tip)
	if err != nil {
		return nil, err
	}
	var encoded bytes.Buffer
	encoded.Grow(s.byteCount + s.byteCount/64) // Incompressible content grows slightly.
	writer, err := pack.NewWriter(&encoded, s.stored.GetFormat(), uint32(len(reachable)))
	if err != nil {
		return nil, err
	}
	for _, staged := range reachable {
		if err := writer.WriteObject(staged.objectType, staged.content); err != nil {
			return nil, err
		}
	}
	_, err = writer.WriteTrailer()
	return encoded.Bytes(), err
}

func (s *Stage) listReachable(tip object.ID) (reachable []stagedObject, err error) {
	isListed := map[object.ID]bool{}
	addIfNew := func(id object.ID, _ object.Type) error {
		if staged, isAdded := s.added[id]; isAdded && !isListed[id] {
			isListed[id], reachable = true, append(reachable, staged)
		}
		return nil
	}
	err = addIfNew(tip, object.TypeCommit)
	for index := 0; err == nil && index < len(reachable); index++ {
		err = object.VisitReferences(s.stored.GetFormat(), reachable[index].objectType, reachable[index].content, addIfNew)
	}
	return reachable, err
}
