package repostate

import (
	"crypto/sha256"
	"slices"
	"sync/atomic"

	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// A fork with many refs stores them once, in a ref file. Its Create and its checkpoints hold only the index of that file,
// which collection deletes after the repository. A replay that reads refs must call LoadRefFiles. See journal/cheap-forks.md.

// RefFile is the index of the initial refs of a fork.
type RefFile struct {
	// Key and Base are like those of a Pack.
	Key  string `cbor:"1,keyasint"`
	Base uint64 `cbor:"2,keyasint,omitempty"`
	// Table is detached. The Slot of each ref in it is 0, and stands for that of the Create.
	Table RefTable `cbor:"3,keyasint"`
	// Head is the default branch, if it exists, encoded as a block.
	Head []byte `cbor:"4,keyasint,omitempty"`

	// isLost means that Load has found the file absent or damaged. Concurrent requests share a cached record.
	isLost *atomic.Bool
}

// RefFileReader returns the content of the ref file with key, or nil if that is absent or damaged.
type RefFileReader func(key string) ([]byte, error)

// DetachRefs replaces c.Refs, which is sorted and not empty, with a RefFile of the repository name. It returns the content to store under its key.
func (c *Create) DetachRefs(name reponame.Name, base uint64) (content []byte) {
	file := &RefFile{Base: base}
	for index := range c.Refs {
		ref := &c.Refs[index]
		if ref.Slot, ref.RequestIDs, ref.PackSequence = 0, "", 0; ref.Name == c.Settings.Head {
			file.Head = encodeSingleRef(*ref)
		}
	}
	table := newRefTable(0, slices.Values(c.Refs), len(c.Refs))
	for _, block := range table.Blocks {
		file.Table.Blocks = append(file.Table.Blocks, block.copyIndex())
	}
	file.Key, file.Table.Excerpt = keys.GetPackKey(name, base, sha256.Sum256(table.Data)), encodeRefs(selectLikelyBases(slices.Values(c.Refs)))
	file.openTable()
	c.Refs, c.RefFile = nil, file
	return table.Data
}

// openTable sets the fields that are not stored, and reports whether f, which may be nil, is well formed.
func (f *RefFile) openTable() (isWellFormed bool) {
	if f == nil {
		return true
	}
	if _, err := parseSingleRef(f.Head); err != nil || !f.Table.IsDetached() || f.Table.openBlocks(0) != nil {
		return false
	}
	for _, block := range f.Table.Blocks {
		block.FileKey = f.Key
	}
	f.isLost = new(atomic.Bool)
	return true
}

// Load loads every block of f, which may be nil. A lost file is no error, since it is deleted with its repository: see RefMap.IsLost.
func (f *RefFile) Load(read RefFileReader) error {
	if f == nil {
		return nil
	}
	content, err := read(f.Key)
	if err == nil {
		f.isLost.Store(LoadBlocks(f.Table.Blocks, content, 0) != nil)
	}
	return err
}

// IsLost reports whether Load has found f, which may be nil, absent or damaged.
func (f *RefFile) IsLost() bool { return f != nil && f.isLost.Load() }

// IsLoaded reports whether every block of f is in memory.
func (f *RefFile) IsLoaded() bool {
	return !slices.ContainsFunc(f.Table.Blocks, func(block *RefBlock) bool { return !block.IsLoaded() })
}

// IsLost reports whether the refs derive from a lost file. Outside State.ReadRefs, the map then shows only the later changes.
func (m *RefMap) IsLost() bool { return m.file.IsLost() }

// GetRefFile returns the RefFile of a Create, or nil.
func (o *Operation) GetRefFile() *RefFile {
	if o.Create == nil {
		return nil
	}
	return o.Create.RefFile
}

// ListRefFiles returns those of the accepted operations.
func (r *SlotRecord) ListRefFiles() (files []*RefFile) {
	for _, decision := range r.Decisions {
		if file := decision.Operation.GetRefFile(); file != nil && decision.Verdict.IsAccepted() {
			files = append(files, file)
		}
	}
	return files
}

// LoadRefFiles makes the states that follow r loaded whole, if the state before it is.
func (r *SlotRecord) LoadRefFiles(read RefFileReader) error {
	for _, file := range r.ListRefFiles() {
		if err := file.Load(read); err != nil {
			return err
		}
	}
	return nil
}

// ListRefs returns the initial refs. Of a RefFile that is not loaded, it returns only the default branch.
func (c *Create) ListRefs() []Ref {
	if c.RefFile == nil {
		return c.Refs
	}
	if c.RefFile.IsLoaded() {
		return slices.Collect(c.RefFile.Table.iterateRefs())
	}
	if head := c.RefFile.getHead(0); !head.ID.IsZero() {
		return []Ref{head}
	}
	return nil
}

func (f *RefFile) getHead(createdSlot uint64) Ref {
	head, _ := parseSingleRef(f.Head) // openTable has checked it.
	if !head.ID.IsZero() {
		head.Slot = createdSlot
	}
	return head
}

// openRefFile makes file the table of the refs of the repository, which has no other ref yet.
func (s draftState) openRefFile(file *RefFile) {
	misses := s.Refs.misses
	s.Refs = newRefMap(&file.Table)
	s.Refs.file, s.Refs.table.slot, s.Refs.misses = file, s.CreatedSlot, misses
}

// getFileSlot returns the slot that the refs of the table stand for if that is a RefFile, and otherwise 0.
func (m *RefMap) getFileSlot() uint64 {
	if m.file == nil {
		return 0
	}
	return m.table.slot
}

// HasRefFile reports whether NewFileCheckpoint is possible.
func (m *RefMap) HasRefFile() bool { return m.file != nil }

// NewFileCheckpoint returns a full checkpoint that holds the refs as differences from their RefFile.
func (s *State) NewFileCheckpoint() *Checkpoint {
	checkpoint := s.newCheckpointWithoutRefs(0)
	var changed []Ref
	for index := range s.Refs.partitions {
		partition := &s.Refs.partitions[index]
		for change := range partition.changes.All() {
			if change == s.Refs.file.getHead(s.CreatedSlot) {
				continue
			}
			stored, _ := s.Refs.getStoredRef(partition, change.Name)
			if ref, exists := s.Refs.get(change.Name); exists && ref != stored {
				changed = append(changed, ref)
			} else if !exists && !stored.ID.IsZero() {
				checkpoint.DeletedRefNames = append(checkpoint.DeletedRefNames, change.Name)
			}
		}
	}
	checkpoint.RefFile, checkpoint.Refs = s.Refs.file, newRefTable(s.Slot, slices.Values(changed), len(changed))
	return checkpoint
}

// applyFileCheckpoint sets the refs of s to those of a result of NewFileCheckpoint.
func (s draftState) applyFileCheckpoint(checkpoint *Checkpoint) {
	s.openRefFile(checkpoint.RefFile)
	for _, name := range checkpoint.DeletedRefNames {
		s.Refs.override(s.Slot, Ref{Name: name})
	}
	for ref := range checkpoint.Refs.iterateRefs() {
		s.Refs.override(s.Slot, ref)
	}
	s.Refs.length = int(checkpoint.RefCount)
}
