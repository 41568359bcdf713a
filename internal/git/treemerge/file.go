package treemerge

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/linediff"
	"github.com/veltrane/packlog/internal/git/object"
)

// mergeFile merges files, symbolic links and submodules. After a conflict it returns what a merge of merge bases keeps.
func (m *merger) mergeFile(ctx context.Context, entry *changedEntry) (merged version, err error) {
	merged, isClean := chooseChanged(entry.files[mergeBase], entry.files[ourSide], entry.files[theirSide])
	if !isClean || entry.hasMovedBase {
		merged, isClean, err = m.mergeVersions(ctx, entry, entry.files)
	}
	if !isClean {
		m.addConflict(entry)
	}
	return merged, err
}

// mergeVersions merges the modes and the contents of files, with the attributes of entry.
func (m *merger) mergeVersions(ctx context.Context, entry *changedEntry, files versions) (_ version, isClean bool, err error) {
	base, ours, theirs := files[mergeBase], files[ourSide], files[theirSide]
	if !ours.hasTypeOf(theirs) {
		return base, false, nil
	}
	mode, isModeClean := chooseChanged(base.mode, ours.mode, theirs.mode)
	id, isClean := chooseChanged(base.id, ours.id, theirs.id)
	if !isClean {
		if !mode.IsRegularFile() {
			return base, false, nil
		}
		id, isClean, err = m.mergeContents(ctx, entry, files)
	}
	return version{mode, id}, isClean && isModeClean, err
}

func (m *merger) mergeContents(ctx context.Context, entry *changedEntry, files versions) (_ object.ID, isClean bool, err error) {
	values, err := m.attributes.ReadValues(ctx, entry.getPath(), "merge", "conflict-marker-size")
	driver := getMergeDriver(values["merge"])
	if err != nil || driver == binaryDriver && m.depth == 0 {
		return files[ourSide].id, false, err
	}
	var contents [inputCount][]byte
	isKnown := true
	for input, file := range files {
		if isKnown && file.mode.IsRegularFile() { // Another base counts as an empty file.
			if contents[input], isKnown, err = m.objects.ReadBlob(ctx, file.id, linediff.MaxTextSize); err != nil {
				return object.ID{}, false, err
			}
		}
	}
	var merged []byte
	if isKnown {
		merged, isKnown = m.runDriver(driver, contents, func() linediff.Markers { return m.newMarkers(entry, values["conflict-marker-size"]) })
	}
	if isKnown {
		return m.objects.AddObject(object.TypeBlob, merged), true, nil
	}
	if m.depth > 0 {
		m.conflicts.addPath(entry.getPath)
	}
	return files[ourSide].id, false, nil
}

// runDriver fails after a conflict that the merge does not tolerate, or if git's result is unknown.
func (m *merger) runDriver(
	driver mergeDriver, contents [inputCount][]byte, newMarkers func() linediff.Markers,
) (merged []byte, ok bool) {
	base, ours, theirs := contents[mergeBase], contents[ourSide], contents[theirSide]
	switch {
	case driver == binaryDriver || slices.ContainsFunc(contents[:], linediff.IsBinary):
		return base, m.depth > 0
	case driver == unionDriver:
		return linediff.MergeConflictingTexts(base, ours, theirs, linediff.Markers{})
	case m.depth > 0:
		return linediff.MergeConflictingTexts(base, ours, theirs, newMarkers())
	default:
		return linediff.MergeTexts(base, ours, theirs)
	}
}
