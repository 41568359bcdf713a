// Package tempfile creates files without a name, which cannot outlive a killed process.
package tempfile

import (
	"cmp"
	"errors"
	"os"
)

// CreateUnlinked is os.CreateTemp for such a file. It also creates directory: that
// always looks empty, so a cleaner of temporary files may have removed it.
func CreateUnlinked(directory, pattern string) (*os.File, error) {
	if err := os.MkdirAll(cmp.Or(directory, os.TempDir()), 0o700); err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(directory, pattern)
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
