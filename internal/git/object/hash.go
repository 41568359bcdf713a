package object

import (
	"crypto/sha1" //nolint:gosec // SHA-1 names git objects.
	"crypto/sha256"
	"errors"
	"hash"
	"slices"
	"strconv"

	"github.com/pjbgf/sha1cd"
)

// maxHashedPieceSize bounds one call of assembly code, for whose end a garbage collection stops every goroutine.
const maxHashedPieceSize = 256 << 10

// ErrCollision reports content that is one half of a SHA-1 collision attack.
var ErrCollision = errors.New("object is part of a SHA-1 collision attack")

// NewHash returns the format's hash function without collision detection, for
// pack checksums and for content that was checked when it was pushed.
func (f Format) NewHash() hash.Hash {
	if f == SHA256 {
		return sha256.New()
	}
	return sha1.New() //nolint:gosec // SHA-1 names git objects.
}

// HashObject returns the ID of trusted content. Pushed content needs a Hasher
// from NewDetectingHasher.
func (f Format) HashObject(objectType Type, content []byte) ID {
	id, _ := NewHasher(f).HashObject(objectType, content) // Only collision detection fails.
	return id
}

// Hasher computes object IDs. It is reusable and not safe for concurrent use.
type Hasher struct {
	hash    hash.Hash
	scratch [sha256Size]byte
}

// NewHasher returns a Hasher without collision detection.
func NewHasher(format Format) *Hasher { return &Hasher{hash: format.NewHash()} }

// NewDetectingHasher returns a Hasher that detects SHA-1 collision attacks.
func NewDetectingHasher(format Format) *Hasher {
	if format == SHA1 {
		return &Hasher{hash: sha1cd.New()}
	}
	return NewHasher(format)
}

// HashObject returns the ID of an object, or ErrCollision.
func (h *Hasher) HashObject(objectType Type, content []byte) (ID, error) {
	h.BeginObject(objectType, int64(len(content)))
	for piece := range slices.Chunk(content, maxHashedPieceSize) {
		h.hash.Write(piece)
	}
	return h.ComputeID()
}

// BeginObject starts an object whose size bytes of content follow through Write.
func (h *Hasher) BeginObject(objectType Type, size int64) {
	header := append(h.scratch[:0], objectType.String()...)
	header = strconv.AppendInt(append(header, ' '), size, 10)
	h.hash.Reset()
	h.hash.Write(append(header, 0))
}

// Write adds content to the current object. It never fails.
func (h *Hasher) Write(content []byte) (int, error) { return h.hash.Write(content) }

// ComputeID returns the ID of the current object, or ErrCollision.
func (h *Hasher) ComputeID() (ID, error) {
	detector, canDetect := h.hash.(sha1cd.CollisionResistantHash)
	if !canDetect {
		return NewID(h.hash.Sum(h.scratch[:0])), nil
	}
	sum, hasCollision := detector.CollisionResistantSum(h.scratch[:0])
	if hasCollision {
		return ID{}, ErrCollision
	}
	return NewID(sum), nil
}
