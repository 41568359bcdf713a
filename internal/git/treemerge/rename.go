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
	// unpairedCounts is, for each content, the files that both sides added less those that both deleted.
	unpairedCounts map[version]int
	// The name counts are the numbers of files by base name.
	addedByBothNameCounts, deletedByBothNameCounts, deletedByOneNameCounts map[string]int
	// isDirectoryRemovedByOne means that one side removed a directory which the other side changed.
	isDirectoryRemovedByOne bool
}

// mayPairDifferently reports whether the sides may pair a file that both added with different sources. Git pairs by equal
// content, then by base name, then by similarity. A file that one side alone deleted affects only the first two steps.
func (m *merger) mayPairDifferently(ctx context.Context, a *additions) (bool, error) {
	sourceCount, destinationCount := 0, 0
	for file, count := range a.unpairedCounts {
		if a.isAddedByBoth[file.id] && a.isDeletedByOne[file.id] {
			return true, nil
		}
		sourceCount, destinationCount = sourceCount+max(-count, 0), destinationCount+max(count, 0)
	}
	// With one source and one destination, a pair by base name is also the pair by similarity, whose threshold is lower.
	if sourceCount*destinationCount <= 1 || !a.mayPairNamesDifferently() {
		return false, nil
	}
	return m.hasAmbiguousRename(ctx, a.unpairedCounts)
}

// mayPairNamesDifferently reports whether the step by base name depends on the side. Git pairs a name that is
// unique among a side's deletions and additions, and any other by the directories that this side has removed.
func (a *additions) mayPairNamesDifferently() bool {
	for name, addedCount := range a.addedByBothNameCounts {
		deletedCount := a.deletedByBothNameCounts[name]
		if deletedCount > 0 && (a.deletedByOneNameCounts[name] > 0 || a.isDirectoryRemovedByOne && addedCount+deletedCount > 2) {
			return true
		}
	}
	return false
}

func (a *additions) recordFile(name string, files versions) {
	switch {
	case files.ours.isAbsent() != files.theirs.isAbsent() && files.base.isAbsent():
		a.byOursAlone, a.byTheirsAlone = a.byOursAlone || files.ours.isFile(), a.byTheirsAlone || files.theirs.isFile()
	case files.ours.isAbsent() != files.theirs.isAbsent():
		a.isDeletedByOne[files.base.id] = true
		a.deletedByOneNameCounts[name]++
	case files.base.isAbsent() && files.ours.isFile():
		a.byBoth, a.isAddedByBoth[files.ours.id] = true, true
		a.unpairedCounts[files.ours]++
		a.addedByBothNameCounts[name]++
	case files.base.isFile() && files.ours.isAbsent():
		a.unpairedCounts[files.base]--
		a.deletedByBothNameCounts[name]++
	}
}

// checkRenameHazards makes a conflict of each hazard for which a side has added a possible destination.
func (m *merger) checkRenameHazards(ctx context.Context, roots versions) error {
	hazards := m.renameHazards
	if len(hazards.deletedByBoth.paths)+len(hazards.removedByOurs.paths)+len(hazards.removedByTheirs.paths) == 0 {
		return nil
	}
	added := additions{
		isAddedByBoth: map[object.ID]bool{}, isDeletedByOne: map[object.ID]bool{}, unpairedCounts: map[version]int{},
		addedByBothNameCounts: map[string]int{}, deletedByBothNameCounts: map[string]int{}, deletedByOneNameCounts: map[string]int{},
	}
	if err := m.findAdditions(ctx, "", roots, &added); err != nil {
		return err
	}
	mayDiffer := added.byOursAlone || added.byTheirsAlone
	if !mayDiffer {
		var err error
		if mayDiffer, err = m.mayPairDifferently(ctx, &added); err != nil {
			return err
		}
	}
	if mayDiffer {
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

func (m *merger) findAdditions(ctx context.Context, baseName string, sides versions, added *additions) error {
	directories, files := sides.split()
	added.recordFile(baseName, files)
	if _, isTrivial := chooseChanged(directories.base, directories.ours, directories.theirs); !isTrivial && (directories.ours.isAbsent() || directories.theirs.isAbsent()) {
		added.isDirectoryRemovedByOne = true
	}
	if directories.ours == directories.base && directories.theirs == directories.base {
		return nil
	}
	children, err := m.readChildren(ctx, directories)
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(children)) {
		if err := m.findAdditions(ctx, name, children[name], added); err != nil {
			return err
		}
	}
	return nil
}
