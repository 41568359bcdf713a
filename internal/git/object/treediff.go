package object

import (
	"bytes"
	"cmp"

	"github.com/veltrane/packlog/internal/git/bytematch"
)

// VisitChangedEntries calls visit for each entry of the tree content that the
// tree base lacks, and skips the others at a fraction of the cost of parsing
// them. base must be well formed, and may be empty. If a tree is unsorted,
// unchanged entries may be visited too. hasNewName is false only if the entry
// replaces one of base that has the same name.
func VisitChangedEntries(format Format, content, base []byte, visit func(entry TreeEntry, hasNewName bool) error) error {
	scanner, baseScanner := NewTreeScanner(format, content), NewTreeScanner(format, base)
	for {
		skipCommonEntries(&scanner, &baseScanner)
		if !scanner.Scan() {
			return scanner.Err()
		}
		entry := &scanner.Entry
		hasNewName := !baseScanner.scanTo(entry)
		if hasNewName || entry.ID != baseScanner.Entry.ID || entry.Mode != baseScanner.Entry.Mode {
			if err := visit(*entry, hasNewName); err != nil {
				return err
			}
		}
	}
}

// VisitTreeDifferences calls visit, until it returns false, for each name whose entries in two trees differ. The side
// that lacks the name has the zero entry, and a tree never replaces a file: that is two calls.
// Unless both trees are results of NormalizeTree, it may report an unchanged entry as deleted and added.
func VisitTreeDifferences(format Format, oldTree, newTree []byte, visit func(oldEntry, newEntry TreeEntry) bool) error {
	before, after := NewTreeScanner(format, oldTree), NewTreeScanner(format, newTree)
	for continues := true; continues; {
		skipCommonEntries(&before, &after)
		oldRest, newRest := before.rest, after.rest
		hasOld, hasNew := before.Scan(), after.Scan()
		switch order := CompareTreeEntries(before.Entry, after.Entry); {
		case !hasOld && !hasNew:
			return cmp.Or(before.err, after.err)
		case !hasNew || hasOld && order < 0:
			after.rest = newRest
			continues = visit(before.Entry, TreeEntry{})
		case !hasOld || order > 0:
			before.rest = oldRest
			continues = visit(TreeEntry{}, after.Entry)
		case before.Entry.ID != after.Entry.ID || before.Entry.Mode.Canonicalize() != after.Entry.Mode.Canonicalize():
			continues = visit(before.Entry, after.Entry)
		}
	}
	return nil
}

// skipCommonEntries advances both scanners past the entries that they share byte for byte.
func skipCommonEntries(scanner, baseScanner *TreeScanner) {
	common := scanner.rest[:bytematch.CountCommonPrefix(scanner.rest, baseScanner.rest)]
	if len(common) == len(scanner.rest) && len(common) == len(baseScanner.rest) {
		scanner.rest, baseScanner.rest = nil, nil
		return
	}
	length := 0
	for {
		nameEnd := bytes.IndexByte(common[length:], 0)
		entryEnd := length + nameEnd + 1 + scanner.idSize
		if nameEnd < 0 || entryEnd > len(common) {
			break
		}
		length = entryEnd
	}
	scanner.rest, baseScanner.rest = scanner.rest[length:], baseScanner.rest[length:]
}

// scanTo consumes the entries that do not sort after target, and reports
// whether the last of them has target's name.
func (s *TreeScanner) scanTo(target *TreeEntry) bool {
	for {
		rest := s.rest
		if !s.Scan() {
			return false
		}
		switch order := compareEntryNames(s.Entry.Name, s.Entry.Mode, target.Name, target.Mode); {
		case order > 0:
			s.rest = rest
			return false
		case order == 0:
			return bytes.Equal(s.Entry.Name, target.Name)
		}
	}
}

// VisitSubtreeChanges calls visit with +1 for each subtree entry that content adds
// to base, and with -1 for each that it removes. An unchanged entry of an unsorted
// tree may be visited with both. Both trees must be well formed.
func VisitSubtreeChanges(format Format, content, base []byte, visit func(subtree ID, countChange int)) {
	scanner, baseScanner := NewTreeScanner(format, content), NewTreeScanner(format, base)
	consumeEntry := func(consumed *TreeScanner, countChange int) {
		if consumed.Scan() && consumed.Entry.Mode.GetType() == TypeTree {
			visit(consumed.Entry.ID, countChange)
		}
	}
	for len(scanner.rest) > 0 || len(baseScanner.rest) > 0 {
		skipCommonEntries(&scanner, &baseScanner)
		order := compareNextEntries(scanner, baseScanner)
		if order <= 0 {
			consumeEntry(&scanner, +1)
		}
		if order >= 0 {
			consumeEntry(&baseScanner, -1)
		}
	}
}

// compareNextEntries returns 0 if either scanner is at its end.
func compareNextEntries(scanner, baseScanner TreeScanner) int {
	if !baseScanner.Scan() || !scanner.Scan() {
		return 0
	}
	return CompareTreeEntries(scanner.Entry, baseScanner.Entry)
}
