package object

import (
	"bytes"
	"slices"
)

const (
	// MaxTreeDepth is the most trees that may enclose a tree. It is git's default
	// core.maxTreeDepth on Windows for ARM64; the other released builds allow 2,048.
	MaxTreeDepth = 1280
	// minTagOverhead is the least size that git accepts for a tag, without its target's hexadecimal ID.
	minTagOverhead = 24
)

// ValidateAndVisitChanges refuses content that git cannot parse, or that is
// dangerous to check out, with an error that wraps ErrInvalid. It accepts what is
// only unusual and occurs in real histories: zero-padded modes, unsorted trees,
// malformed signatures and tags without a tagger.
//
// It calls visit for each reference, possibly before it finds an error, but skips the
// tree entries that base has too. base is empty, or a valid object of the same type
// whose references are accounted for. visitGitmodules receives each blob that
// would be checked out as .gitmodules, whose content the caller has to check.
func ValidateAndVisitChanges(format Format, objectType Type, content, base []byte, visit ReferenceVisitor, visitGitmodules func(ID)) error {
	switch objectType {
	case TypeBlob:
		return nil
	case TypeTree:
		return validateTree(format, content, base, visit, visitGitmodules)
	}
	headers, _ := splitMessage(content)
	if bytes.IndexByte(headers, 0) >= 0 {
		return newInvalidError("%s has a NUL byte in its headers", objectType)
	}
	if !bytes.HasSuffix(headers, []byte{'\n'}) {
		return newInvalidError("%s has an unterminated header", objectType)
	}
	if isTruncated(format, objectType, content) {
		return newInvalidError("%s is truncated after %d bytes, and git cannot parse it", objectType, len(content))
	}
	return VisitReferences(format, objectType, content, func(id ID, expectedType Type) error {
		if id.IsZero() {
			return newInvalidError("%s refers to the all-zero object ID", objectType)
		}
		return visit(id, expectedType)
	})
}

// isTruncated reports whether a tag is below git's minimum size, or a commit ends with its tree and parent headers.
func isTruncated(format Format, objectType Type, content []byte) bool {
	if objectType == TypeTag {
		return len(content) < 2*format.Size()+minTagOverhead
	}
	_, rest, found := cutHeader(content, "tree ")
	for found {
		_, rest, found = cutHeader(rest, "parent ")
	}
	return len(rest) == 0
}

func validateTree(format Format, content, base []byte, visit ReferenceVisitor, visitGitmodules func(ID)) error {
	hasNewNames := false
	err := VisitChangedEntries(format, content, base, func(entry TreeEntry, hasNewName bool) error {
		hasNewNames = hasNewNames || hasNewName
		if err := validateTreeEntry(&entry); err != nil {
			return err
		}
		if !isPlainName(entry.Name) && isDotGitmodules(entry.Name) {
			visitGitmodules(entry.ID)
		}
		if entryType := entry.Mode.GetType(); entryType != TypeCommit {
			return visit(entry.ID, entryType)
		}
		return nil
	})
	if err != nil || !hasNewNames || hasAscendingNames(format, content) {
		return err
	}
	return checkUniqueNames(format, content)
}

// hasAscendingNames reports whether a tree is sorted and its names are unique.
// Comparing neighbors is not enough: "a", "a.txt", "a/" is sorted too.
func hasAscendingNames(format Format, content []byte) bool {
	var previous TreeEntry
	// prefixes holds the names so far that are prefixes of previous.Name, shortest first.
	prefixes := make([][]byte, 0, 8)
	for scanner := NewTreeScanner(format, content); scanner.Scan(); previous = scanner.Entry {
		name := scanner.Entry.Name
		if compareEntryNames(previous.Name, previous.Mode, name, scanner.Entry.Mode) >= 0 {
			return false
		}
		for len(prefixes) > 0 && !bytes.HasPrefix(name, prefixes[len(prefixes)-1]) {
			prefixes = prefixes[:len(prefixes)-1]
		}
		if len(prefixes) > 0 && len(prefixes[len(prefixes)-1]) == len(name) {
			return false
		}
		prefixes = append(prefixes, name)
	}
	return true
}

func validateTreeEntry(entry *TreeEntry) error {
	if entry.ID.IsZero() {
		return newInvalidError("tree entry %.80q has the all-zero object ID", entry.Name)
	}
	return ValidateEntryName(entry.Name, entry.Mode)
}

func checkUniqueNames(format Format, content []byte) error {
	names := make([][]byte, 0, 128)
	for scanner := NewTreeScanner(format, content); scanner.Scan(); {
		names = append(names, scanner.Entry.Name)
	}
	slices.SortFunc(names, bytes.Compare)
	for i := 1; i < len(names); i++ {
		if bytes.Equal(names[i-1], names[i]) {
			return newInvalidError("tree has two entries named %.80q", names[i])
		}
	}
	return nil
}
