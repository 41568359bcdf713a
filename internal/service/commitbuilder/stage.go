package commitbuilder

import (
	"context"
	"io"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository/odb"
)

// Stage holds new objects in memory, over the stored objects of a repository.
type Stage struct {
	stored    *odb.View
	added     map[object.ID]stagedObject
	byteCount int
	// replacedIDs maps a new object of Build to the earlier version of its path.
	replacedIDs map[object.ID]object.ID
}

type stagedObject struct {
	objectType object.Type
	content    []byte
	// source replaces content in a blob of Change.Source.
	source *io.SectionReader
	// delta, if not nil, turns the stored object baseID into this one.
	delta  []byte
	baseID object.ID
}

func (o stagedObject) getSize() int64 {
	if o.source != nil {
		return o.source.Size()
	}
	return int64(len(o.content))
}

func (o stagedObject) writeEntry(ctx context.Context, writer *pack.Writer) error {
	if o.delta != nil {
		return writer.CompressEntry(pack.EntryHeader{Type: pack.TypeRefDelta, BaseID: o.baseID}, o.delta)
	}
	if o.source == nil {
		return writer.WriteObject(o.objectType, o.content)
	}
	if err := writer.WriteEntry(pack.EntryHeader{Type: o.objectType, Size: o.source.Size()}, nil); err != nil {
		return err
	}
	return pack.DeflateStream(ctx, writer, io.NewSectionReader(o.source.Outer()))
}

// NewStage returns a Stage without new objects.
func NewStage(stored *odb.View) *Stage {
	return &Stage{stored: stored, added: map[object.ID]stagedObject{}, replacedIDs: map[object.ID]object.ID{}}
}

// GetByteCount returns the size of the new objects.
func (s *Stage) GetByteCount() int { return s.byteCount }

// AddObject retains content, and returns its ID.
func (s *Stage) AddObject(objectType object.Type, content []byte) object.ID {
	id := s.stored.GetFormat().HashObject(objectType, content)
	s.byteCount += len(content) - len(s.added[id].content)
	s.added[id] = stagedObject{objectType: objectType, content: content}
	return id
}

func (s *Stage) addFile(ctx context.Context, change *Change) (object.ID, error) {
	if change.Source == nil {
		return s.AddObject(object.TypeBlob, change.Content), nil
	}
	hasher := object.NewHasher(s.stored.GetFormat())
	hasher.BeginObject(object.TypeBlob, change.Source.Size())
	if _, err := admission.Copy(ctx, hasher, io.NewSectionReader(change.Source.Outer())); err != nil {
		return object.ID{}, err
	}
	id, err := hasher.ComputeID()
	s.added[id] = stagedObject{objectType: object.TypeBlob, source: change.Source}
	return id, err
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

// ReadSize returns the size of a new or stored object.
func (s *Stage) ReadSize(ctx context.Context, id object.ID) (int64, error) {
	if staged, isAdded := s.added[id]; isAdded {
		return staged.getSize(), nil
	}
	infos, err := s.stored.Lookup(ctx, []object.ID{id})
	if err != nil {
		return 0, err
	}
	return infos[0].Size, nil
}

// ReadBlob returns a new or stored blob.
func (s *Stage) ReadBlob(ctx context.Context, id object.ID) ([]byte, error) {
	if blob, isAdded := s.added[id]; isAdded {
		return readContent(blob.content, blob.source)
	}
	return s.stored.ReadTypedObject(ctx, id, object.TypeBlob)
}

// WritePack writes a pack of the new objects that tip reaches. It is thin after encodeDeltas.
func (s *Stage) WritePack(ctx context.Context, output io.Writer, tip object.ID) error {
	reachable, err := s.listReachable(tip)
	if err != nil {
		return err
	}
	writer, err := pack.NewWriter(output, s.stored.GetFormat(), uint32(len(reachable)))
	if err != nil {
		return err
	}
	for _, staged := range reachable {
		admission.Yield(ctx)
		if err := staged.writeEntry(ctx, writer); err != nil {
			return err
		}
	}
	_, err = writer.WriteTrailer()
	return err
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
