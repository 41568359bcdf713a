package layout

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strings"

	"github.com/veltrane/packlog/internal/reponame"
)

const (
	packExtension     = "pack"
	manifestExtension = "manifest"
)

// Upload names an announcement, which may be decided in slots Base+1 through Expiry.
type Upload struct {
	Expiry uint64
	Base   uint64
	Hash   [sha256.Size]byte
	// HasPack is false if the object holds only a manifest. Such an object is
	// never live, and deleting it is always safe.
	HasPack bool
}

// GetUploadsStartKey returns a key that sorts right before the uploads whose Expiry is at least expiry.
func GetUploadsStartKey(repository reponame.Name, expiry uint64) string {
	return fmt.Sprintf("%s%07x/%02x/%x", GetPrefix(UploadsRoot, repository), expiry>>12, expiry>>4&0xff, expiry&0xf)
}

// GetKey returns the key of the upload.
func (u Upload) GetKey(repository reponame.Name) string {
	extension := manifestExtension
	if u.HasPack {
		extension = packExtension
	}
	return fmt.Sprintf("%s-%x-%x.%s", GetUploadsStartKey(repository, u.Expiry), u.Base, u.Hash, extension)
}

// ParseUploadKey is the inverse of Upload.GetKey.
func ParseUploadKey(key string) (Upload, bool) {
	_, rest, _ := splitKey(key)
	expiryDigits, name, _ := strings.Cut(rest, "-")
	expiry, expiryOK := parseNumber(expiryDigits)
	upload, nameOK := parseContentName(name)
	upload.Expiry = expiry
	return upload, strings.HasPrefix(key, UploadsRoot) && expiryOK && nameOK
}

// GetPackKey returns the key of an output of maintenance with the given base and content hash.
func GetPackKey(repository reponame.Name, base uint64, hash [sha256.Size]byte) string {
	return fmt.Sprintf("%s%x-%x.%s", GetPrefix(PacksRoot, repository), base, hash, packExtension)
}

// ParsePackKey returns the base of a key that GetPackKey made.
func ParsePackKey(key string) (base uint64, ok bool) {
	_, name, _ := splitKey(key)
	upload, ok := parseContentName(name)
	return upload.Base, strings.HasPrefix(key, PacksRoot) && ok
}

// parseContentName parses "<base>-<sha256>.<extension>".
func parseContentName(name string) (upload Upload, ok bool) {
	baseDigits, name, _ := strings.Cut(name, "-")
	hashDigits, extension, _ := strings.Cut(name, ".")
	hash, err := hex.DecodeString(hashDigits)
	upload.Base, ok = parseNumber(baseDigits)
	upload.HasPack = extension == packExtension
	return upload, ok && err == nil && copy(upload.Hash[:], hash) == len(hash) && len(hash) == sha256.Size &&
		(upload.HasPack || extension == manifestExtension)
}
