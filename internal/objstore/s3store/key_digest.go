package s3store

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"maps"
	"net/http"

	"github.com/veltrane/packlog/internal/objstore"
)

// If MinIO fails to read an object's metadata, it may omit the key from a listing, or answer a GET with the metadata
// and content of another small object. So each object names its key. See journal/bugs/minio-returns-other-object.md.

const keyDigestHeader = "X-Amz-Meta-Packlog-Key"

// getKeyDigest takes a key without the client's keyPrefix, so that a copy under another prefix stays valid.
func getKeyDigest(key string) string {
	digest := sha256.Sum256([]byte(key))
	return hex.EncodeToString(digest[:8])
}

func (c *client) addKeyDigest(header http.Header, key string) http.Header {
	if !c.GetProfile().MayOmitKeys {
		return header
	}
	extended := http.Header{keyDigestHeader: {getKeyDigest(key)}}
	maps.Copy(extended, header)
	return extended
}

// checkKeyDigest leaves an object without a digest, which an earlier release or a copying tool has written, to confirmUnnamedObject.
func (c *client) checkKeyDigest(result response, key string) error {
	if digest := result.header.Get(keyDigestHeader); digest != "" && c.GetProfile().MayOmitKeys && digest != getKeyDigest(key) {
		return fmt.Errorf("%w: the store returned an object that was written under another key", objstore.ErrServerFailure)
	}
	return nil
}
