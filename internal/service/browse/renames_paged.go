package browse

import (
	"context"
	"fmt"
	"path"
	"slices"

	"github.com/veltrane/packlog/internal/git/renames"
	"github.com/veltrane/packlog/internal/repository/revwalk"
	"github.com/veltrane/packlog/internal/service/commitbuilder"
)

// memoryPerCandidate covers a renames.File, without its name, and its entries in the tables of the detection.
const memoryPerCandidate = 256

// pagedRenames lists the changes of a comparison whose whole list exceeds the memory of a request. It holds only the renamed files.
type pagedRenames struct {
	*Reader
	// comparison has no DetectsRenames.
	comparison      Comparison
	onlyDestination string
	directories     directoryTable
	// sources maps the destination of each rename to its source, and that source to nil.
	sources map[fileKey]*renames.File
}

type fileKey struct {
	directory *renames.Directory
	name      string
}

// detectRenamesInPages reads the changes once to count the deleted and added files and, if there are both, again to pair them.
// If onlyDestination is not empty, no other added file is paired.
func (r *Reader) detectRenamesInPages(ctx context.Context, comparison Comparison, onlyDestination string) (*pagedRenames, error) {
	comparison.DetectsRenames = false
	paged := &pagedRenames{Reader: r, comparison: comparison, onlyDestination: onlyDestination, directories: directoryTable{"": renames.NewRoot()}}
	var hasDeleted, hasAdded bool
	var byteCount int64
	var lastDirectory string
	err := paged.visitCandidates(ctx, func(change Change) {
		hasDeleted, hasAdded = hasDeleted || change.NewMode == 0, hasAdded || change.OldMode == 0
		directory, name := path.Split(change.Path)
		if byteCount += int64(memoryPerCandidate + len(name)); directory != lastDirectory {
			byteCount, lastDirectory = byteCount+estimateDirectoryMemory(directory, lastDirectory), directory
		}
	})
	if err != nil || !hasDeleted || !hasAdded {
		return paged, err
	}
	if err := r.reserveIfLarge(byteCount); err != nil {
		return nil, err
	}
	var candidates renames.Changes
	if err := paged.visitCandidates(ctx, func(change Change) { paged.directories.addCandidate(&candidates, change) }); err != nil {
		return nil, err
	}
	detected, err := renames.DetectRenames(ctx, commitbuilder.NewStage(r.objects), candidates)
	paged.sources = make(map[fileKey]*renames.File, 2*len(detected.Files))
	for _, rename := range detected.Files {
		paged.sources[fileKey{rename.Source.Directory, rename.Source.Name}] = nil
		paged.sources[fileKey{rename.Destination.Directory, rename.Destination.Name}] = rename.Source
	}
	return paged, err
}

// estimateDirectoryMemory returns what directory adds to a directoryTable that has previous. Both are "" or end in a slash.
func estimateDirectoryMemory(directory, previous string) int64 {
	byteCount, isShared := len(directory), true
	for index := range len(directory) {
		if isShared = isShared && index < len(previous) && directory[index] == previous[index]; !isShared && directory[index] == '/' {
			byteCount += memoryPerCandidate
		}
	}
	return int64(byteCount)
}

// visitCandidates visits the deleted and the added files, sorted by path.
func (p *pagedRenames) visitCandidates(ctx context.Context, visit func(Change)) error {
	for after, pathCount := "", 0; ; {
		changes, err := p.ListChanges(ctx, p.comparison, after, patchPageSize)
		if err != nil || len(changes) == 0 {
			return err
		}
		if pathCount += len(changes); pathCount > maxPathCount {
			return fmt.Errorf("%w: the limit is %d", revwalk.ErrTooManyChanges, maxPathCount)
		}
		for _, change := range changes {
			if change.NewMode == 0 || change.OldMode == 0 && (p.onlyDestination == "" || change.Path == p.onlyDestination) {
				visit(change)
			}
		}
		after = changes[len(changes)-1].Path
	}
}

// findSource returns a nil source for the old path of a renamed file.
func (p *pagedRenames) findSource(filePath string) (source *renames.File, isRenamed bool) {
	directory, name := path.Split(filePath)
	source, isRenamed = p.sources[fileKey{p.directories[directory], name}]
	return source, isRenamed
}

// listChanges is Reader.ListChanges.
func (p *pagedRenames) listChanges(ctx context.Context, after string, count int) (paired []Change, _ error) {
	for len(paired) < count {
		changes, err := p.ListChanges(ctx, p.comparison, after, patchPageSize)
		if err != nil || len(changes) == 0 {
			return paired, err
		}
		for _, change := range changes {
			source, isRenamed := p.findSource(change.Path)
			if source != nil {
				change.OldPath, change.OldMode, change.OldID = source.GetPath(), source.Mode, source.ID
			}
			if source != nil || !isRenamed {
				paired = append(paired, change)
			}
		}
		after = changes[len(changes)-1].Path
	}
	return slices.Clip(paired[:count]), nil
}
