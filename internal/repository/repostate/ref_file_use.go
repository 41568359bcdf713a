package repostate

import (
	"math"
	"slices"
)

// notRemoved is the RemovedAt of the ref file of the existing repository.
const notRemoved = math.MaxUint64

// RefFileUse protects a RefFile while its repository exists, and then while a pin on that repository remains:
// a restore, and the recovery of a rename, replay the log from the Create.
type RefFileUse struct {
	Key  string `cbor:"1,keyasint"`
	Base uint64 `cbor:"2,keyasint,omitempty"`
	Size int64  `cbor:"3,keyasint"`
	// AddedAt and RemovedAt are the State.Sequence of the Create, and of the operation that ended the use.
	AddedAt   uint64 `cbor:"4,keyasint"`
	RemovedAt uint64 `cbor:"5,keyasint"`
}

// IsLive reports whether the existing repository needs the file.
func (u RefFileUse) IsLive() bool { return u.RemovedAt == notRemoved }

// Describe returns the file as a Pack without objects, which no Source claims.
func (u RefFileUse) Describe() *Pack { return &Pack{Key: u.Key, Base: u.Base, Size: u.Size} }

// IsNeededBy reports whether pin keeps the file after its repository has ended.
func (u RefFileUse) IsNeededBy(pin Pin) bool {
	return !pin.IsLFSOnly && u.AddedAt <= pin.ID && pin.ID <= u.RemovedAt
}

// DescribeRefFiles returns the RefFileUse.Describe of each protected file.
func (s *State) DescribeRefFiles() (files []*Pack) {
	for _, use := range s.RefFiles {
		files = append(files, use.Describe())
	}
	return files
}

// createFromRefFile gives the repository that the current operation creates the refs of file.
func (s draftState) createFromRefFile(file *RefFile) {
	s.openRefFile(file)
	s.pinHead(file.getHead(s.Slot))
	size := file.Table.Blocks[len(file.Table.Blocks)-1].GetEnd()
	s.RefFiles = append(slices.Clip(s.RefFiles), RefFileUse{Key: file.Key, Base: file.Base, Size: size, AddedAt: s.Sequence, RemovedAt: notRemoved})
}

// moveRefFileUses changes each RemovedAt that equals oldSequence to newSequence.
func (s draftState) moveRefFileUses(oldSequence, newSequence uint64) {
	s.RefFiles = slices.Clone(s.RefFiles)
	for index, use := range s.RefFiles {
		if use.RemovedAt == oldSequence {
			s.RefFiles[index].RemovedAt = newSequence
		}
	}
	s.dropUnusedRefFiles()
}

func (s draftState) dropUnusedRefFiles() {
	s.RefFiles = copyWithout(s.RefFiles, func(use RefFileUse) bool { return !use.IsLive() && !slices.ContainsFunc(s.Pins, use.IsNeededBy) })
}

// dropLiveRefFile follows a Reset, which holds every ref. A collector with the lost state may delete the file.
func (s draftState) dropLiveRefFile() { s.RefFiles = copyWithout(s.RefFiles, RefFileUse.IsLive) }
