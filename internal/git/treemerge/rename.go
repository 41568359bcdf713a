package treemerge

import "context"

// followRenames moves the versions of each renamed file to its new entry, and reports the conflicts of renames.
func (m *merger) followRenames(ctx context.Context, root *directory) (err error) {
	if !root.hasRelevantDeletion(ourSide) && !root.hasRelevantDeletion(theirSide) {
		return nil
	}
	var sides [sideCount]*sideChanges
	var sources []*changedEntry
	destinationsBySource := map[*changedEntry][sideCount]*changedEntry{}
	for side := range sides {
		if sides[side], err = m.detectRenames(ctx, root, side); err != nil {
			return err
		}
		for _, rename := range sides[side].detected.Files {
			source := sides[side].entryByFile[rename.Source]
			if !source.files.isChangedBy(getOtherSide(side)) { // A deletion and an addition give the same result.
				continue
			}
			destinations, isListed := destinationsBySource[source]
			if !isListed {
				sources = append(sources, source)
			}
			destinations[side] = sides[side].entryByFile[rename.Destination]
			destinations[side].parent.markRename()
			destinationsBySource[source] = destinations
		}
	}
	if m.depth == 0 {
		m.checkDirectoryRenames(sides)
	}
	var commonAdditions []*changedEntry
	for _, destinations := range destinationsBySource {
		for _, destination := range destinations {
			if destination != nil && destination.files[ourSide] == destination.files[theirSide] {
				commonAdditions = append(commonAdditions, destination)
			}
		}
	}
	for _, source := range sources {
		if err := m.followRename(ctx, source, destinationsBySource[source]); err != nil {
			return err
		}
	}
	for _, destination := range commonAdditions { // Git has decided to take our version before it searches for renames.
		destination.files[theirSide] = destination.files[ourSide]
	}
	return nil
}

// followRename takes the destination of source on each side, which is nil if that side has not renamed it.
func (m *merger) followRename(ctx context.Context, source *changedEntry, destinations [sideCount]*changedEntry) error {
	ours, theirs := destinations[ourSide], destinations[theirSide]
	switch {
	case theirs == nil:
		return m.followRenameOfOneSide(ctx, source, ours, ourSide)
	case ours == nil:
		return m.followRenameOfOneSide(ctx, source, theirs, theirSide)
	case ours == theirs:
		ours.takeBase(source)
		return nil
	}
	m.addConflict(source)
	source.origins, source.isMergedAgain = destinations, true
	merged, _, err := m.mergeVersions(ctx, source, versions{
		ourSide: ours.files[ourSide], theirSide: theirs.files[theirSide], mergeBase: source.files[mergeBase],
	})
	ours.files[ourSide], theirs.files[theirSide] = merged, merged
	return err
}

func (m *merger) followRenameOfOneSide(ctx context.Context, source, destination *changedEntry, side int) error {
	otherSide, origins := getOtherSide(side), [sideCount]*changedEntry{source, source}
	origins[side] = destination
	switch other := source.files[otherSide]; {
	case other.isAbsent():
		m.addConflict(source)
		if destination.files[otherSide].isAbsent() {
			destination.files[side] = source.files[mergeBase]
		}
	case other.mode.IsRegularFile() != destination.files[side].mode.IsRegularFile():
		// The other side has deleted the file, and added one of another type at its path.
		destination.takeBase(source)
		destination.origins = [sideCount]*changedEntry{destination, destination}
	case destination.files[otherSide].isAbsent():
		destination.takeBase(source)
		destination.files[otherSide], source.files[otherSide], destination.origins = other, version{}, origins
	default:
		source.origins, source.isMergedAgain = origins, true
		return m.followRenameOntoAddition(ctx, source, destination, side)
	}
	return nil
}

// followRenameOntoAddition merges the renamed file first. The result is side's version of a file that both sides added.
func (m *merger) followRenameOntoAddition(ctx context.Context, source, destination *changedEntry, side int) error {
	source.files[side] = destination.files[side]
	merged, isClean, err := m.mergeVersions(ctx, source, source.files)
	if !isClean {
		m.addConflict(destination)
	}
	source.files, destination.files[side] = versions{}, merged
	return err
}

func (e *changedEntry) takeBase(source *changedEntry) {
	e.files[mergeBase], e.hasMovedBase, source.files[mergeBase] = source.files[mergeBase], true, version{}
}
