package treemerge

import (
	"context"
	"path"
)

// renameHazards holds the paths that merge cleanly by name, but that git
// reports as conflicts or moves if it finds a rename.
type renameHazards struct {
	// deletedByBoth holds files that one side may have renamed.
	deletedByBoth pathList
	// removedByOurs and removedByTheirs hold additions of the other side to a directory that this side may have renamed.
	removedByOurs, removedByTheirs pathList
}

func (h *renameHazards) addIfDirectoryIsRemoved(directoryPath, name string, directories versions) {
	switch {
	case directories.ours.isAbsent():
		h.removedByOurs.addPath(path.Join(directoryPath, name))
	case directories.theirs.isAbsent():
		h.removedByTheirs.addPath(path.Join(directoryPath, name))
	}
}

// checkRenameHazards makes a conflict of each hazard for which a side has added a possible destination.
func (m *merger) checkRenameHazards(ctx context.Context, roots versions) error {
	hazards := m.renameHazards
	if len(hazards.deletedByBoth.paths)+len(hazards.removedByOurs.paths)+len(hazards.removedByTheirs.paths) == 0 {
		return nil
	}
	changes, err := m.listChanges(ctx, roots)
	if err != nil {
		return err
	}
	mayDiffer := changes.hasOwnAddition[ourSide] || changes.hasOwnAddition[theirSide]
	if !mayDiffer {
		if mayDiffer, err = comparePairings(ctx, m.objects, changes); err != nil {
			return err
		}
	}
	if mayDiffer {
		m.conflicts.addList(hazards.deletedByBoth)
	}
	if changes.hasOwnAddition[ourSide] || changes.hasCommonAddition {
		m.conflicts.addList(hazards.removedByOurs)
	}
	if changes.hasOwnAddition[theirSide] || changes.hasCommonAddition {
		m.conflicts.addList(hazards.removedByTheirs)
	}
	return nil
}
