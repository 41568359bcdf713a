package keys

import (
	"fmt"
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/repository/reponame"
)

// CloneFileType is the extension of a key of the kind ClonePack.
type CloneFileType string

const (
	// CloneDemand is empty, and counts one clone that found no pack.
	CloneDemand CloneFileType = "demand"
	// CloneClaim selects the instance that writes a pack.
	CloneClaim CloneFileType = "claim"
	// CloneContent is a plain git pack.
	CloneContent CloneFileType = "pack"
	// CloneTips lists the commits whose history the CloneContent with the same ID holds. It is written last.
	CloneTips CloneFileType = "tips"
)

// CloneFile names a derived key of the kind ClonePack.
type CloneFile struct {
	// ExpiresAt is the time, in whole seconds, before which only a purge deletes the key.
	ExpiresAt time.Time
	ID        string
	Type      CloneFileType
}

// GetKey returns the key of the file.
func (f CloneFile) GetKey(repository reponame.Name) string {
	return GetDerivedKey(repository, ClonePack, fmt.Sprintf("%x-%s.%s", f.ExpiresAt.Unix(), f.ID, f.Type))
}

// ParseCloneKey is the inverse of CloneFile.GetKey.
func ParseCloneKey(key string) (CloneFile, bool) {
	kind, name, isDerived := ParseDerivedKey(key)
	digits, name, _ := strings.Cut(name, "-")
	id, extension, hasExtension := strings.Cut(name, ".")
	seconds, isNumber := parseNumber(digits)
	file := CloneFile{ExpiresAt: time.Unix(int64(seconds), 0), ID: id, Type: CloneFileType(extension)}
	return file, isDerived && kind == ClonePack && hasExtension && isNumber
}
