package tempfile

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// Directory is a temporary directory that is locked while its process runs.
type Directory struct{ file *os.File }

// CreateDirectory is os.MkdirTemp. It also removes the directories with prefix that ended processes have left.
func CreateDirectory(parent, prefix string) (*Directory, error) {
	path, err := os.MkdirTemp(parent, prefix)
	if err != nil {
		return nil, err
	}
	created, err := lockDirectory(path)
	if err != nil {
		return nil, errors.Join(err, os.Remove(path))
	}
	removeAbandonedDirectories(filepath.Dir(path), prefix)
	return created, nil
}

func lockDirectory(path string) (*Directory, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &Directory{file}, nil
}

// removeAbandonedDirectories ignores errors, since a directory may belong to another user.
func removeAbandonedDirectories(parent, prefix string) {
	entries, _ := os.ReadDir(parent)
	for _, entry := range entries {
		if !entry.IsDir() || !strings.HasPrefix(entry.Name(), prefix) {
			continue
		}
		path := filepath.Join(parent, entry.Name())
		if children, _ := os.ReadDir(path); len(children) == 0 { // Its process may not have locked it yet.
			continue
		}
		if abandoned, err := lockDirectory(path); err == nil {
			_ = abandoned.RemoveAll()
		}
	}
}

// GetPath returns the path of d.
func (d *Directory) GetPath() string { return d.file.Name() }

// RemoveAll removes d and its content.
func (d *Directory) RemoveAll() error { return errors.Join(os.RemoveAll(d.GetPath()), d.file.Close()) }
