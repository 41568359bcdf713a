// Package attachment encodes the references from a merged pack, the owner, to the uploads in which a
// pack merge has left large blobs. An attachment is protected exactly while its owner is. See docs/pack-format.md.
package attachment

import (
	"strings"

	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Attachment is a stored pack that holds blobs of its owner.
type Attachment struct {
	Key string
	// Size is the repostate.Pack.Size that it had while it was live.
	Size int64
}

// ResolveKey returns the key at which the owner with ownerKey finds the attachment that it names as storedKey.
//
// A pack merge stores an owner under uploads/. One under packs/ is a verbatim copy by repair or by a restore,
// which have copied each attachment to packs/ too, with the repository and the base of that owner.
func ResolveKey(ownerKey, storedKey string) string {
	if !strings.HasPrefix(ownerKey, keys.PacksRoot) {
		return storedKey
	}
	name, _ := keys.ParseRepository(ownerKey)
	owner, _ := keys.ParseContentKey(ownerKey)
	stored, _ := keys.ParseContentKey(storedKey)
	return keys.GetPackKey(name, owner.Base, stored.Hash)
}

// IsOwner reports whether pack has attachments.
func IsOwner(pack *repostate.Pack) bool { return storedpack.HasAttachments(pack.Summary) }

// Range holds every key that may be an attachment of one owner.
type Range struct {
	// Repository is the one whose prefixes have the keys.
	Repository       reponame.Name
	MinBase, MaxBase uint64
}

// GetRange returns the range of the attachments of owner. It does no I/O.
func GetRange(owner *repostate.Pack) Range {
	name, _ := keys.ParseRepository(owner.Key)
	if base, isCopy := keys.ParsePackKey(owner.Key); isCopy {
		return Range{name, base, base}
	}
	summary := storedpack.GetAttachments(owner.Summary)
	return Range{name, uint64(summary.MinBase), uint64(summary.MaxBase)}
}

// Overlaps reports whether a key can be in both r and other.
func (r Range) Overlaps(other Range) bool {
	return r.Repository == other.Repository && r.MinBase <= other.MaxBase && other.MinBase <= r.MaxBase
}

// Count returns the number of the attachments of pack.
func Count(pack *repostate.Pack) int64 { return storedpack.GetAttachments(pack.Summary).Count }

// GetContentSize returns the size that pack would have with the entries that its pointers locate.
func GetContentSize(pack *repostate.Pack) int64 {
	return pack.Size + storedpack.GetAttachments(pack.Summary).EntryBytes
}

// GetStoredSize returns the size of pack and of its attachments.
func GetStoredSize(pack *repostate.Pack) int64 {
	return pack.Size + storedpack.GetAttachments(pack.Summary).StoredBytes
}
