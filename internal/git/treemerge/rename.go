package treemerge

import (
	"context"
	"maps"
	"path"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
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

// additions says which sides have added files. Each could be the destination of a rename.
type additions struct {
	byOursAlone, byTheirsAlone, byBoth bool
	isAddedByBoth, isDeletedByOne      map[object.ID]bool
}

// mayPairDifferently reports whether the sides may pair a file that both added with different sources. Git pairs
// a file that one side deleted and the other left unchanged only with equal content, and any other such file conflicts by path.
func (a *additions) mayPairDifferently() bool {
	for id := range a.isAddedByBoth {
		if a.isDeletedByOne[id] {
			return true
		}
	}
	return false
}

// checkRenameHazards makes a conflict of each hazard for which a side has added a possible destination.
func (m *merger) checkRenameHazards(ctx context.Context, roots versions) error {
	hazards := m.renameHazards
	if len(hazards.deletedByBoth.paths)+len(hazards.removedByOurs.paths)+len(hazards.removedByTheirs.paths) == 0 {
		return nil
	}
	added := additions{isAddedByBoth: map[object.ID]bool{}, isDeletedByOne: map[object.ID]bool{}}
	if err := m.findAdditions(ctx, roots, &added); err != nil {
		return err
	}
	if added.byOursAlone || added.byTheirsAlone || added.mayPairDifferently() {
		m.conflicts.addList(hazards.deletedByBoth)
	}
	if added.byOursAlone || added.byBoth {
		m.conflicts.addList(hazards.removedByOurs)
	}
	if added.byTheirsAlone || added.byBoth {
		m.conflicts.addList(hazards.removedByTheirs)
	}
	return nil
}

func (m *merger) findAdditions(ctx context.Context, sides versions, added *additions) error {
	directories, files := sides.split()
	if files.base.isAbsent() {
		added.byBoth = added.byBoth || files.ours.isFile() && files.theirs.isFile()
		added.byOursAlone = added.byOursAlone || files.ours.isFile() && files.theirs.isAbsent()
		added.byTheirsAlone = added.byTheirsAlone || files.theirs.isFile() && files.ours.isAbsent()
		if files.ours.isFile() && files.theirs.isFile() {
			added.isAddedByBoth[files.ours.id] = true
		}
	} else if files.ours.isAbsent() != files.theirs.isAbsent() {
		added.isDeletedByOne[files.base.id] = true
	}
	if directories.ours == directories.base && directories.theirs == directories.base {
		return nil
	}
	children, err := m.readChildren(ctx, directories)
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(children)) {
		if err := m.findAdditions(ctx, children[name], added); err != nil {
			return err
		}
	}
	return nil
}
