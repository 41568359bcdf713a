package object

import (
	"bytes"
	"cmp"
	"slices"
	"strconv"
)

// Mode is the file mode of a tree entry.
type Mode uint16

// The modes that git writes. Old trees hold other permission bits too.
const (
	ModeTree       Mode = 0o040000
	ModeFile       Mode = 0o100644
	ModeExecutable Mode = 0o100755
	ModeSymlink    Mode = 0o120000
	ModeSubmodule  Mode = 0o160000

	modeTypeMask    Mode = 0o170000
	modeRegularFile Mode = 0o100000
	maxMode              = 0o177777
)

// GetType returns the type of the object that an entry with mode m names. It
// is TypeCommit for a submodule, whose commit is not in the repository. Like
// git, it takes an unknown file type for a submodule.
func (m Mode) GetType() Type {
	switch m & modeTypeMask {
	case modeRegularFile, ModeSymlink:
		return TypeBlob
	case ModeTree:
		return TypeTree
	default:
		return TypeCommit
	}
}

// TreeEntry is one entry of a tree.
type TreeEntry struct {
	// Name points into the parsed content.
	Name []byte
	Mode Mode
	ID   ID
}

// TreeScanner reads the entries of a tree without allocating:
//
//	scanner := NewTreeScanner(format, content)
//	for scanner.Scan() {
//		use(scanner.Entry)
//	}
//	return scanner.Err()
type TreeScanner struct {
	// Entry is the result of the last successful Scan.
	Entry  TreeEntry
	rest   []byte
	idSize int
	err    error
}

// NewTreeScanner returns a scanner that is positioned before the first entry.
func NewTreeScanner(format Format, content []byte) TreeScanner {
	return TreeScanner{rest: content, idSize: format.Size()}
}

// Scan reads the next entry. It returns false at the end and on an error.
func (s *TreeScanner) Scan() bool {
	rest := s.rest
	if len(rest) == 0 {
		return false
	}
	mode, digitCount := 0, 0
	for ; digitCount < len(rest) && rest[digitCount]-'0' < 8 && mode <= maxMode; digitCount++ {
		mode = mode<<3 | int(rest[digitCount]-'0')
	}
	if digitCount == 0 || digitCount == len(rest) || rest[digitCount] != ' ' || mode > maxMode {
		return s.setError("tree entry has a malformed mode")
	}
	rest = rest[digitCount+1:]
	nameLength := bytes.IndexByte(rest, 0)
	end := nameLength + 1 + s.idSize
	if nameLength < 0 || end > len(rest) {
		return s.setError("tree entry is truncated")
	}
	if nameLength == 0 {
		return s.setError("tree entry has an empty name")
	}
	s.Entry.Name, s.Entry.Mode = rest[:nameLength:nameLength], Mode(mode)
	s.Entry.ID = NewID(rest[nameLength+1 : end])
	s.rest = rest[end:]
	return true
}

// Err returns the error that stopped Scan, if any.
func (s *TreeScanner) Err() error { return s.err }

func (s *TreeScanner) setError(message string) bool {
	s.rest, s.err = nil, newInvalidError("%s", message)
	return false
}

// ParseTree returns the entries of a tree in stored order.
func ParseTree(format Format, content []byte) ([]TreeEntry, error) {
	entries := make([]TreeEntry, 0, len(content)/(format.Size()+len("100644 name.ext\x00")))
	scanner := NewTreeScanner(format, content)
	for scanner.Scan() {
		entries = append(entries, scanner.Entry)
	}
	return entries, scanner.Err()
}

// EncodeTree sorts entries in place and returns the content of their tree. It
// does not check the names: see Validate.
func EncodeTree(entries []TreeEntry) []byte {
	slices.SortFunc(entries, CompareTreeEntries)
	size := 0
	for i := range entries {
		size += len("100644 \x00") + len(entries[i].Name) + int(entries[i].ID.size)
	}
	content := make([]byte, 0, size)
	for i := range entries {
		content = append(strconv.AppendUint(content, uint64(entries[i].Mode), 8), ' ')
		content = append(append(content, entries[i].Name...), 0)
		content = append(content, entries[i].ID.Bytes()...)
	}
	return content
}

// CompareTreeEntries implements git's order of tree entries: by name, with "/"
// appended to the names of trees.
func CompareTreeEntries(a, b TreeEntry) int { return compareEntryNames(a.Name, a.Mode, b.Name, b.Mode) }

func compareEntryNames(a []byte, aMode Mode, b []byte, bMode Mode) int {
	commonLength := min(len(a), len(b))
	if order := bytes.Compare(a[:commonLength], b[:commonLength]); order != 0 {
		return order
	}
	return cmp.Compare(getSortByte(a, aMode, commonLength), getSortByte(b, bMode, commonLength))
}

func getSortByte(name []byte, mode Mode, index int) byte {
	switch {
	case index < len(name):
		return name[index]
	case mode&modeTypeMask == ModeTree:
		return '/'
	default:
		return 0
	}
}
