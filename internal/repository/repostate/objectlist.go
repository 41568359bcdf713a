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
	// Origins, if any, attributes some of ObjectIDs to every repository that had them.
	Origins []ObjectOrigin `cbor:"4,keyasint,omitempty"`
	// Transfer, unless zero, means that ObjectIDs holds all that the repository had discarded before that rename, which may be nothing.
	Transfer Transfer `cbor:"80,keyasint,omitzero"`
	// Attribution is set by the unfinished purge of a namespace from which a repository was transferred.
	Attribution Attribution `cbor:"81,keyasint,omitempty"`
	// LFSPointers, in a list without ObjectIDs, holds dropped pointers whose IDs do not follow from their Git LFS objects.
	LFSPointers []LFSPointer `cbor:"190,keyasint,omitempty"`
}

// LFSPointer maps the blob of a pointer to the SHA-256 of its Git LFS object.
type LFSPointer struct {
	_                   struct{} `cbor:",toarray"`
	BlobID, LFSObjectID object.ID
}

// Attribution tells whether the objects of a list are known to be those of the purged tenant.
type Attribution uint8

// The values are stored in the bucket.
const (
	// NotAttributed means that the purge did not tell tenants apart.
	NotAttributed Attribution = iota
	// ProvenAttribution means that each transfer had a record.
	ProvenAttribution
	// InferredAttribution means that some objects may be those of another tenant.
	InferredAttribution
)

// Transfer identifies a rename to another namespace by its pin in the log of the former name.
type Transfer struct {
	Target reponame.Name `cbor:"1,keyasint"`
	PinID  uint64        `cbor:"2,keyasint"`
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
