package keys

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strings"

	"github.com/veltrane/packlog/internal/repository/reponame"
)

const (
	// expiryLength is the length of an expiry in a key. One separator follows it.
	expiryLength      = len("0000000/00/0")
	packExtension     = "pack"
	manifestExtension = "manifest"
	// version1InlineExtension begins the rest of the key of an empty object that format version 1 may have stored beside an upload.
	version1InlineExtension = "inline/"
)

// Upload names an upload, which may be decided in slots Base+1 through Expiry.
type Upload struct {
	Shard  int
	Expiry uint64
	Base   uint64
	Hash   [sha256.Size]byte
	// HasPack is false if the object holds only a manifest. Such an object is
	// never live, and deleting it is always safe.
	HasPack bool
}

// GetUploadsStartKey returns a key that sorts right before the uploads of shard whose Expiry is at least expiry.
func GetUploadsStartKey(repository reponame.Name, shard int, expiry uint64) string {
	return fmt.Sprintf("%s%07x/%02x/%x", GetUploadsPrefix(repository, shard), expiry>>12, expiry>>4&0xff, expiry&0xf)
}

// GetKey returns the key of the upload.
func (u Upload) GetKey(repository reponame.Name) string {
	extension := manifestExtension
	if u.HasPack {
		extension = packExtension
	}
	return fmt.Sprintf("%s/%s%x-%x.%s", GetUploadsStartKey(repository, u.Shard, u.Expiry), getBasePrefix(u.Shard), u.Base, u.Hash, extension)
}

// GetKeyWithManifest is GetKey, but the key holds manifest if that fits in MaxKeyLength.
func (u Upload) GetKeyWithManifest(repository reponame.Name, manifest []byte) string {
	shortKey := u.GetKey(repository)
	if key := InsertManifest(shortKey, manifest[:min(len(manifest), MaxKeyLength)]); len(key) <= MaxKeyLength {
		return key
	}
	return shortKey
}

// GetShortHash returns the first 16 digits of the hash in the key of u, which identify u in log lines.
func (u Upload) GetShortHash() string { return hex.EncodeToString(u.Hash[:8]) }

// ParseUploadKey is the inverse of Upload.GetKey and Upload.GetKeyWithManifest.
func ParseUploadKey(key string) (Upload, bool) {
	directory, rest, _ := splitKey(key)
	if len(rest) <= expiryLength {
		return Upload{}, false
	}
	expiry, expiryOK := parseNumber(rest[:expiryLength])
	_, shard := cutShard(directory)
	upload, nameOK := parseContentName(strings.TrimPrefix(rest[expiryLength+1:], getBasePrefix(shard)))
	upload.Shard, upload.Expiry = shard, expiry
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

// parseContentName parses "<base>-<sha256>[.<manifest>].<extension>".
func parseContentName(name string) (upload Upload, ok bool) {
	baseDigits, name, _ := strings.Cut(name, "-")
	hashDigits, suffix, _ := strings.Cut(name, ".")
	extension := suffix[strings.LastIndexByte(suffix, '.')+1:]
	hash, err := hex.DecodeString(hashDigits)
	upload.Base, ok = parseNumber(baseDigits)
	upload.HasPack = extension == packExtension
	return upload, ok && err == nil && copy(upload.Hash[:], hash) == len(hash) && len(hash) == sha256.Size &&
		(upload.HasPack || extension == manifestExtension || strings.HasPrefix(suffix, version1InlineExtension))
}
