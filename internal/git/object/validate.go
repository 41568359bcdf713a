package object

import (
	"bytes"
	"slices"
)

// Validate refuses content that git cannot parse, or that is dangerous to
// check out, with an error that wraps ErrInvalid. It accepts what is only
// unusual and occurs in real histories: zero-padded modes, unsorted trees,
// malformed signatures and tags without a tagger.
func Validate(format Format, objectType Type, content []byte) error {
	return ValidateAndVisit(format, objectType, content, func(ID, Type) error { return nil })
}

// ValidateAndVisit combines Validate and VisitReferences, and parses a tree
// only once. It may call visit before it finds that content is invalid.
func ValidateAndVisit(format Format, objectType Type, content []byte, visit ReferenceVisitor) error {
	switch objectType {
	case TypeBlob:
		return nil
	case TypeTree:
		return validateTree(format, content, visit)
	}
	headers, _ := splitMessage(content)
	if bytes.IndexByte(headers, 0) >= 0 {
		return newInvalidError("%s has a NUL byte in its headers", objectType)
	}
	if !bytes.HasSuffix(headers, []byte{'\n'}) {
		return newInvalidError("%s has an unterminated header", objectType)
	}
	return VisitReferences(format, objectType, content, func(id ID, expectedType Type) error {
		if id.IsZero() {
			return newInvalidError("%s refers to the all-zero object ID", objectType)
		}
		return visit(id, expectedType)
	})
}

func validateTree(format Format, content []byte, visit ReferenceVisitor) error {
	var previousName []byte
	var previousMode Mode
	// Names are unique if they ascend and no tree follows an entry whose name
	// extends its own, as in the order "a", "a.txt", "a/".
	namesAreUnique := true
	scanner := NewTreeScanner(format, content)
	for scanner.Scan() {
		entry := &scanner.Entry
		if err := validateTreeEntry(entry); err != nil {
			return err
		}
		entryType := entry.Mode.GetType()
		namesAreUnique = namesAreUnique &&
			compareEntryNames(previousName, previousMode, entry.Name, entry.Mode) < 0 &&
			(entryType != TypeTree || !bytes.HasPrefix(previousName, entry.Name))
		previousName, previousMode = entry.Name, entry.Mode
		if entryType != TypeCommit {
			if err := visit(entry.ID, entryType); err != nil {
				return err
			}
		}
	}
	if scanner.Err() != nil || namesAreUnique {
		return scanner.Err()
	}
	return checkUniqueNames(format, content)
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
