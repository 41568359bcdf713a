package treemerge

import (
	"context"

	"github.com/veltrane/packlog/internal/git/linediff"
	"github.com/veltrane/packlog/internal/git/object"
)

// mergeFile merges files, symbolic links and submodules. After a conflict it returns the absent version.
func (m *merger) mergeFile(ctx context.Context, filePath string, sides versions) (version, error) {
	if sides.base.isFile() && sides.ours.isAbsent() && sides.theirs.isAbsent() {
		m.renameHazards.deletedByBoth.addPath(filePath)
	}
	merged, isClean := chooseChanged(sides.base, sides.ours, sides.theirs)
	var err error
	if !isClean && sides.base.mode.IsRegularFile() && sides.ours.mode.IsRegularFile() && sides.theirs.mode.IsRegularFile() {
		merged.mode, _ = chooseChanged(sides.base.mode, sides.ours.mode, sides.theirs.mode) // There are only two modes.
		merged.id, isClean, err = m.mergeContent(ctx, sides)
	}
	if !isClean {
		m.conflicts.addPath(filePath)
		return version{}, err
	}
	return merged, nil
}

func (m *merger) mergeContent(ctx context.Context, sides versions) (id object.ID, isClean bool, err error) {
	if id, isClean = chooseChanged(sides.base.id, sides.ours.id, sides.theirs.id); isClean {
		return id, true, nil
	}
	var contents [3][]byte
	for index, side := range []version{sides.base, sides.ours, sides.theirs} {
		content, isWithinLimit, err := m.objects.ReadBlob(ctx, side.id, linediff.MaxTextSize)
		if err != nil || !isWithinLimit {
			return id, false, err
		}
		contents[index] = content
	}
	merged, isClean := linediff.MergeTexts(contents[0], contents[1], contents[2])
	if !isClean {
		return id, false, nil
	}
	return m.objects.AddObject(object.TypeBlob, merged), true, nil
}
