package keys

import (
	"encoding/base64"
	"strings"
)

// An upload's key may repeat its manifest, so that a listing is enough to decide it. The
// manifest is in base64url between the hash and the extension. See journal/manifest-in-key.md.
const (
	// MaxKeyLength leaves 224 of S3's 1,024 bytes for the prefix of the store.
	MaxKeyLength = 800
	// File-backed stores limit a component to 255 bytes, and versitygw adds 28 for a temporary name.
	// firstChunkLength shares its component with the base and the hash, and the last chunk with the extension.
	firstChunkLength = 140
	chunkLength      = 216
	hashDigitCount   = 64
)

var manifestEncoding = base64.RawURLEncoding.Strict()

// InsertManifest returns the key that holds manifest. key must end with a hash and an extension.
func InsertManifest(key string, manifest []byte) string {
	if len(manifest) == 0 {
		return key
	}
	var buffer [MaxKeyLength]byte
	encoded, extensionStart := manifestEncoding.AppendEncode(buffer[:0], manifest), strings.LastIndexByte(key, '.')
	var result strings.Builder
	result.Grow(len(key) + len(encoded) + 2 + len(encoded)/chunkLength)
	result.WriteString(key[:extensionStart+1])
	for length := firstChunkLength; len(encoded) > length; length = chunkLength {
		result.Write(encoded[:length])
		result.WriteByte('/')
		encoded = encoded[length:]
	}
	result.Write(encoded)
	result.WriteString(key[extensionStart:])
	return result.String()
}

// CutManifest is the inverse of InsertManifest. For any key that InsertManifest does not produce, it returns key and nil.
func CutManifest(key string) (shortKey string, manifest []byte) {
	extensionStart := strings.LastIndexByte(key, '.')
	hashEnd := strings.LastIndexByte(key[:max(0, extensionStart)], '.')
	if _, name, _ := splitKey(key); hashEnd-hashDigitCount < len(key)-len(name) {
		return key, nil
	}
	shortKey = key[:hashEnd] + key[extensionStart:]
	manifest, err := manifestEncoding.DecodeString(strings.ReplaceAll(key[hashEnd+1:extensionStart], "/", ""))
	if err != nil || InsertManifest(shortKey, manifest) != key {
		return key, nil
	}
	return shortKey, manifest
}

// GetIdentity returns the key of a pack up to the end of its hash. The hash covers the manifest, so the
// result identifies the pack, and is the same with and without the manifest. It does not allocate.
func GetIdentity(key string) string {
	name := key
	for range 3 { // The root, the namespace and the name of the repository, which may hold dots.
		_, name, _ = strings.Cut(name, "/")
	}
	stem, _, _ := strings.Cut(name, ".")
	return key[:len(key)-len(name)+len(stem)]
}
