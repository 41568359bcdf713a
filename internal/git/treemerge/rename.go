package treemerge

import (
	"context"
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

// checkRenameHazards makes a conflict of each hazard for which git may find a rename.
func (m *merger) checkRenameHazards(ctx context.Context, roots versions) error {
	hazards := m.renameHazards
	hasDirectoryHazard := len(hazards.removedByOurs.paths)+len(hazards.removedByTheirs.paths) > 0
	if len(hazards.deletedByBoth.paths) == 0 && !hasDirectoryHazard {
		return nil
	}
	changes, err := m.listChanges(ctx, roots)
	if err != nil {
		return err
	}
	var mayDiffer bool
	if hasDirectoryHazard {
		mayDiffer, err = m.checkDirectoryHazards(ctx, changes)
	} else {
		mayDiffer, err = comparePairings(ctx, m.objects, changes)
	}
	if mayDiffer {
		m.conflicts.addList(hazards.deletedByBoth)
	}
	return err
}

// checkDirectoryHazards does not repeat git's search for renamed directories, which has more sources and breaks ties
// in another order. It assumes a rename if any source of that search equals or resembles an addition.
func (m *merger) checkDirectoryHazards(ctx context.Context, changes *changeList) (mayHaveRename bool, err error) {
	for side, additions := range [sideCount]pathList{m.renameHazards.removedByOurs, m.renameHazards.removedByTheirs} {
		sources := changes.commonSources
		if len(additions.paths) > 0 {
			sources = slices.Concat(
				slices.DeleteFunc(slices.Clone(sources), func(file *changedFile) bool { return file.directory.isRemoved[side] }),
				slices.DeleteFunc(slices.Clone(changes.sources[side]), func(file *changedFile) bool { return !file.directory.isRemoved[side] }))
		}
		isFound, err := hasRenameCandidate(ctx, m.objects, sources, changes.destinations[side])
		if err != nil {
			return false, err
		}
		if isFound {
			mayHaveRename = true
			m.conflicts.addList(additions)
		}
	}
	return mayHaveRename, nil
}

// hasRenameCandidate reports whether any version of git could pair one of sources with one of destinations.
// It assumes so above maxComparisonCount.
func hasRenameCandidate(ctx context.Context, objects Objects, sources, destinations []*changedFile) (isFound bool, err error) {
	sourceIDs := map[object.ID]bool{}
	for _, source := range sources {
		sourceIDs[source.id] = true
	}
	comparisonCount := int64(len(sources)) * int64(len(destinations))
	isFound = comparisonCount > maxComparisonCount || slices.ContainsFunc(destinations, func(file *changedFile) bool { return sourceIDs[file.id] })
	if isFound || comparisonCount == 0 {
		return isFound, nil
	}
	// A partial span can only raise a score.
	scorer := &similarityScorer{objects: objects}
	err = scorer.scoreAllPairs(ctx, sources, destinations, func(_ *changedFile, _, score int) { isFound = isFound || score >= minRenameScore })
	return isFound, err
}
