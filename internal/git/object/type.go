package object

import "fmt"

// Type is an object type, with the value that a pack entry header uses.
type Type uint8

// The object types.
const (
	TypeCommit Type = 1
	TypeTree   Type = 2
	TypeBlob   Type = 3
	TypeTag    Type = 4
)

var typeNames = [...]string{TypeCommit: "commit", TypeTree: "tree", TypeBlob: "blob", TypeTag: "tag"}

// ParseType parses git's name of an object type.
func ParseType(name string) (Type, error) {
	for objectType := TypeCommit; objectType <= TypeTag; objectType++ {
		if typeNames[objectType] == name {
			return objectType, nil
		}
	}
	return 0, fmt.Errorf("unknown object type %.40q", name)
}

// String returns git's name of the type.
func (t Type) String() string {
	if t < TypeCommit || t > TypeTag {
		return fmt.Sprintf("type %d", uint8(t))
	}
	return typeNames[t]
}
