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
	// CloneCheck selects the instance that verifies the CloneContent with the same ID.
	CloneCheck CloneFileType = "check"
	// CloneContent is a plain git pack.
	CloneContent CloneFileType = "pack"
	// CloneTips lists the commits whose history or tree the CloneContent with the same ID holds. It is written last.
	CloneTips CloneFileType = "tips"
)

// CloneFile names a derived key of the kind ClonePack.
type CloneFile struct {
	// ExpiresAt is the time, in whole seconds, before which only a purge deletes the key.
	ExpiresAt time.Time
	ID        string
	Type      CloneFileType
	// Scope names a kind of clone, without "-" and ".". It is empty for full clones, whose keys omit Slot.
	Scope string
	// Slot is that of the state from which a pack was made.
	Slot uint64
}

// GetKey returns the key of the file.
func (f CloneFile) GetKey(repository reponame.Name) string {
	if f.Scope != "" {
		f.ID = fmt.Sprintf("%s-%s-%x", f.ID, f.Scope, f.Slot)
	}
	return GetDerivedKey(repository, ClonePack, fmt.Sprintf("%x-%s.%s", f.ExpiresAt.Unix(), f.ID, f.Type))
}

// ParseCloneKey is the inverse of CloneFile.GetKey.
func ParseCloneKey(key string) (CloneFile, bool) {
	kind, name, isDerived := ParseDerivedKey(key)
	digits, name, _ := strings.Cut(name, "-")
	id, extension, hasExtension := strings.Cut(name, ".")
	seconds, isNumber := parseNumber(digits)
	file := CloneFile{ExpiresAt: time.Unix(int64(seconds), 0), ID: id, Type: CloneFileType(extension)}
	if fields := strings.Split(id, "-"); isNumber && len(fields) == 3 {
		file.ID, file.Scope = fields[0], fields[1]
		file.Slot, isNumber = parseNumber(fields[2])
	}
	return file, isDerived && kind == ClonePack && hasExtension && isNumber
}
