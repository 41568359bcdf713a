package treemerge

import "github.com/veltrane/packlog/internal/git/object"

// These index the arrays that have one element for each input of a merge. The two sides come first.
const (
	ourSide = iota
	theirSide
	mergeBase
	inputCount
	sideCount = mergeBase
)

func getOtherSide(side int) int { return theirSide - side }

// version is one input's entry for a path. The zero value means that the path is absent.
type version struct {
	mode object.Mode
	id   object.ID
}

func (v version) isAbsent() bool    { return v.mode == 0 }
func (v version) isDirectory() bool { return v.mode == object.ModeTree }

// hasTypeOf ignores the executable bit.
func (v version) hasTypeOf(other version) bool {
	return v.mode == other.mode || v.mode.IsRegularFile() && other.mode.IsRegularFile()
}

// versions holds the three versions of a path.
type versions [inputCount]version

// splitByType returns the directories of v, and its files, symbolic links and submodules.
func (v *versions) splitByType() (directories, files versions) {
	for input, current := range v {
		if current.isDirectory() {
			directories[input] = current
		} else {
			files[input] = current
		}
	}
	return directories, files
}

func (v *versions) isChangedBy(side int) bool { return v[side] != v[mergeBase] }
func (v *versions) isAddedBy(side int) bool   { return v[mergeBase].isAbsent() && !v[side].isAbsent() }
func (v *versions) isDeletedBy(side int) bool { return !v[mergeBase].isAbsent() && v[side].isAbsent() }

// chooseChanged returns the value that differs from base. It fails if both differ from base and from each other.
func chooseChanged[T comparable](base, ours, theirs T) (chosen T, isClean bool) {
	if ours == base {
		return theirs, true
	}
	return ours, theirs == base || theirs == ours
}
