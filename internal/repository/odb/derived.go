package odb

type derivedKind uint8

const (
	// derivedCommit is the Commit that was parsed from an object.
	derivedCommit derivedKind = iota
	// derivedChanges is the []object.ID that a commit adds to its parents.
	derivedChanges
	// derivedEntry is an object's encodedEntry, which differs from its stored entry.
	derivedEntry
	// derivedClosure is the last commitClosure that was computed for a pack. Its position is 0.
	derivedClosure
)

// derivedKey names a result that was computed from one object of one pack.
type derivedKey struct {
	packKey  string
	position uint32
	kind     derivedKind
	// bases is the delta bases that were offered for a derivedEntry.
	bases candidateBases
}

func (v *view) newDerivedKey(at location, kind derivedKind) derivedKey {
	ordinal, position := v.packs.splitLocation(at)
	return derivedKey{packKey: v.packs.ordered[ordinal].Key, position: position, kind: kind}
}

func getDerived[T any](v *view, key derivedKey) (value T, isFound bool) {
	if v.derived == nil {
		return value, false
	}
	cached, _ := v.derived.Get(key)
	value, isFound = cached.(T)
	return value, isFound
}

func (v *view) setDerived(key derivedKey, value any, byteCount int) {
	if v.derived != nil {
		v.derived.Set(key, value, int64(byteCount))
	}
}
