package treemerge

import (
	"crypto/sha256"
	"strings"

	"github.com/veltrane/packlog/internal/git/renames"
)

// checkDirectoryRenames reports each file that one side added to a directory which the other side renamed.
// Git leaves the location of such a file to the user, unless merge.directoryRenames is set.
func (m *merger) checkDirectoryRenames(sides [sideCount]*sideChanges) {
	m.omitUndecidedDirectories(sides)
	// Git does not move a file from a path to which it would move a file of the other side.
	var isMoveDestination [sideCount]map[[sha256.Size]byte]bool
	for side, changes := range sides {
		isMoveDestination[side] = map[[sha256.Size]byte]bool{}
		for _, entry := range changes.additions {
			if source, destination := sides[getOtherSide(side)].findRenamedAncestor(entry); source != nil {
				movedPath := destination.JoinPath(strings.TrimPrefix(entry.getPath(), source.JoinPath("")))
				isMoveDestination[side][sha256.Sum256([]byte(movedPath))] = true
			}
		}
	}
	for side, changes := range sides {
		otherSide := getOtherSide(side)
		for _, entry := range changes.additions {
			source, destination := sides[otherSide].findRenamedAncestor(entry)
			// Nor does it move a file into a directory that the file's own side has renamed.
			if source != nil && changes.detected.Directories[destination] == nil &&
				!isMoveDestination[otherSide][sha256.Sum256([]byte(entry.getPath()))] {
				m.addConflict(entry)
			}
		}
	}
}

// omitUndecidedDirectories reports the directories without one destination, and forgets those that both sides renamed.
func (m *merger) omitUndecidedDirectories(sides [sideCount]*sideChanges) {
	for _, changes := range sides {
		for source, destination := range changes.detected.Directories {
			if destination == nil {
				m.conflicts.addPath(source.GetPath)
				delete(changes.detected.Directories, source)
			}
		}
	}
	ours, theirs := sides[ourSide].detected.Directories, sides[theirSide].detected.Directories
	for source := range ours {
		if theirs[source] != nil {
			delete(ours, source)
			delete(theirs, source)
		}
	}
}

// findRenamedAncestor returns the innermost directory of entry that the side has renamed, or nil.
func (c *sideChanges) findRenamedAncestor(entry *changedEntry) (source, destination *renames.Directory) {
	for source = entry.parent.path; source != nil && len(c.detected.Directories) > 0; source = source.GetParent() {
		if destination = c.detected.Directories[source]; destination != nil {
			return source, destination
		}
	}
	return nil, nil
}
