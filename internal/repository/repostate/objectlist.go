package repostate

import (
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

const objectListMagic = "PLOL"

// ObjectList is a list of object IDs that is stored outside the log.
type ObjectList struct {
	ObjectIDs []object.ID `cbor:"1,keyasint"`
	// Names holds the repositories that the list concerns, if its key does not say.
	Names []reponame.Name `cbor:"2,keyasint,omitempty"`
	// Slot, unless 0, is a slot in which the repository held the objects.
	Slot uint64 `cbor:"3,keyasint,omitempty"`
	// Origins, if any, attributes some of ObjectIDs to every repository that had them. Release 0.4.0 drops it.
	Origins []ObjectOrigin `cbor:"4,keyasint,omitempty"`
}

// ObjectOrigin holds objects of the repositories that descend from the one with RepositoryID in the log of Name.
type ObjectOrigin struct {
	Name         reponame.Name `cbor:"1,keyasint"`
	RepositoryID uint64        `cbor:"2,keyasint"`
	ObjectIDs    []object.ID   `cbor:"3,keyasint"`
}

// Encode returns the stored form of the list.
func (l *ObjectList) Encode() []byte { return encodeFrame(objectListMagic, l) }

// DecodeObjectList parses the stored form of a list.
func DecodeObjectList(data []byte) (*ObjectList, error) {
	return decodeFrame(objectListMagic, data, func(*ObjectList) bool { return true })
}
