//go:build !nogateway

package gateway

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/versity/versitygw/backend/meta"
)

// etagDefaultingMeta gives a file whose ETag attribute is absent or unreadable an empty one.
// versitygw would take that file for an absent object, and let a conditional PUT overwrite it.
type etagDefaultingMeta struct{ meta.XattrMeta }

// RetrieveAttribute implements meta.MetadataStorer.
func (m etagDefaultingMeta) RetrieveAttribute(file *os.File, bucket, object, attribute string) ([]byte, error) {
	value, err := m.XattrMeta.RetrieveAttribute(file, bucket, object, attribute)
	if err == nil || file != nil || attribute != "etag" || errors.Is(err, fs.ErrNotExist) {
		return value, err
	}
	if info, statErr := os.Lstat(filepath.Join(bucket, object)); statErr == nil && !info.IsDir() || errors.Is(statErr, syscall.EIO) {
		return nil, nil
	}
	return nil, err
}
