package object

// ReferenceVisitor receives an object that another one refers to, and the type
// that it must have. An error stops the visit.
type ReferenceVisitor func(id ID, expectedType Type) error

// VisitReferences calls visit for a commit's tree and then its parents, for a
// tree's entries except submodules, and for a tag's target.
func VisitReferences(format Format, objectType Type, content []byte, visit ReferenceVisitor) error {
	switch objectType {
	case TypeCommit:
		return visitCommitReferences(format, content, visit)
	case TypeTree:
		return visitTreeReferences(format, content, visit)
	case TypeTag:
		tag, err := ParseTag(format, content)
		if err != nil {
			return err
		}
		return visit(tag.Target, tag.TargetType)
	default:
		return nil
	}
}

func visitCommitReferences(format Format, content []byte, visit ReferenceVisitor) error {
	commit, err := ParseCommit(format, content)
	if err != nil {
		return err
	}
	if err := visit(commit.Tree, TypeTree); err != nil {
		return err
	}
	for _, parent := range commit.Parents {
		if err := visit(parent, TypeCommit); err != nil {
			return err
		}
	}
	return nil
}

func visitTreeReferences(format Format, content []byte, visit ReferenceVisitor) error {
	scanner := NewTreeScanner(format, content)
	for scanner.Scan() {
		if entryType := scanner.Entry.Mode.GetType(); entryType != TypeCommit {
			if err := visit(scanner.Entry.ID, entryType); err != nil {
				return err
			}
		}
	}
	return scanner.Err()
}
