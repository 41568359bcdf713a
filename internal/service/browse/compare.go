package browse

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"strings"

	"github.com/veltrane/packlog/internal/git/linediff"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/patch"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository/revwalk"
)

// Comparison selects the changes between two trees. The zero ID stands for the empty tree.
type Comparison struct {
	OldTree, NewTree object.ID
	// Path, if not empty, is the only file or directory that is compared, or a pathPattern.
	Path           string
	DetectsRenames bool
}

// Change is a changed file. OldPath is empty unless it was renamed.
type Change struct {
	revwalk.Change
	OldPath string
}

// ListChanges returns up to count changes whose paths are greater than after, sorted. The caller must not modify them.
func (r *Reader) ListChanges(ctx context.Context, comparison Comparison, after string, count int) (changes []Change, err error) {
	if comparison.DetectsRenames {
		changes, err = r.pairRenamesOnce(ctx, comparison)
		if errors.Is(err, errListExceedsMemory) {
			paged, err := r.detectRenamesInPages(ctx, comparison, "")
			if err != nil {
				return nil, err
			}
			return paged.listChanges(ctx, after, count)
		}
	} else {
		changes, err = r.compareTrees(ctx, comparison, after, count)
	}
	changes = changes[sort.Search(len(changes), func(index int) bool { return changes[index].Path > after }):]
	return changes[:min(count, len(changes))], err
}

// compareTrees pairs no renames, and may return more changes than ListChanges.
func (r *Reader) compareTrees(ctx context.Context, comparison Comparison, after string, count int) ([]Change, error) {
	pattern := newPathPattern(comparison.Path)
	oldEntry, oldErr := r.findPath(ctx, comparison.OldTree, pattern.root)
	newEntry, newErr := r.findPath(ctx, comparison.NewTree, pattern.root)
	if err := cmp.Or(oldErr, newErr); err != nil {
		return nil, err
	}
	oldFile, oldTree := splitByType(oldEntry)
	newFile, newTree := splitByType(newEntry)
	prefix := strings.TrimPrefix(newEntry.Path+"/", "/")
	var changes []revwalk.Change
	var err error
	switch {
	case comparison.DetectsRenames:
		changes, err = r.listChangesWithinMemory(ctx, (*revwalk.Walker).DiffTrees, oldTree, newTree, prefix)
	case pattern.hasWildcard():
		changes, err = r.listMatchingChanges(ctx, oldTree, newTree, pattern, after, count)
	default:
		changes, err = r.listChangesAfter(ctx, oldTree, newTree, prefix, after, count)
	}
	if err != nil {
		return nil, err
	}
	if oldFile != newFile {
		changes = slices.Insert(changes, 0, revwalk.Change{
			Path: newEntry.Path, OldMode: oldFile.Mode, OldID: oldFile.ID, NewMode: newFile.Mode, NewID: newFile.ID,
		})
	}
	return wrapChanges(pattern.selectChanges(changes)), nil
}

// listMatchingChanges is listChangesAfter for the changes that pattern selects. The trees are those of its root. It may return more than count.
func (r *Reader) listMatchingChanges(ctx context.Context, oldTree, newTree object.ID, pattern pathPattern, after string, count int) (matches []revwalk.Change, _ error) {
	const minListSize, maxListSize = 512, 4096
	for listedCount, listSize := 0, max(count, minListSize); len(matches) < count; listSize = min(2*listSize, maxListSize) {
		if listedCount-len(matches) > maxPathCount {
			return nil, fmt.Errorf("%w: the limit is %d that do not match the pattern", revwalk.ErrTooManyChanges, maxPathCount)
		}
		changes, err := r.listChangesAfter(ctx, oldTree, newTree, strings.TrimPrefix(pattern.root+"/", "/"), after, listSize)
		if err != nil || len(changes) < listSize {
			return append(matches, pattern.selectChanges(changes)...), err
		}
		listedCount, after = listedCount+listSize, changes[listSize-1].Path
		matches = append(matches, pattern.selectChanges(changes)...)
	}
	return matches, nil
}

func splitByType(entry Entry) (file Entry, tree object.ID) {
	if entry.Mode == object.ModeTree || entry.Mode == 0 {
		return Entry{}, entry.ID
	}
	return entry, object.ID{}
}

func wrapChanges(changes []revwalk.Change) []Change {
	wrapped := make([]Change, len(changes))
	for index, change := range changes {
		wrapped[index].Change = change
	}
	return wrapped
}

// LineCounts is one line of "git diff --numstat".
type LineCounts struct {
	AddedCount, DeletedCount int
	// IsText is false if a side is binary or too large to compare.
	IsText bool
}

// CountChangedLines returns the LineCounts of each of changes.
func (r *Reader) CountChangedLines(ctx context.Context, changes []Change) ([]LineCounts, error) {
	if err := r.prefetchBlobs(ctx, changes); err != nil {
		return nil, err
	}
	counts := make([]LineCounts, len(changes))
	texts := r.newPatchWriter(ctx, nil)
	for index, change := range changes {
		admission.Yield(ctx)
		before, after, isText, err := texts.ReadTexts(patch.Version{Mode: change.OldMode, ID: change.OldID}, patch.Version{Mode: change.NewMode, ID: change.NewID})
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		if counts[index].IsText = isText; isText {
			counts[index].AddedCount, counts[index].DeletedCount = linediff.CountChangedLines(before, after)
		}
	}
	return counts, nil
}

// readText returns no content for a blob that cannot be compared by line.
func (r *Reader) readText(ctx context.Context, id object.ID) (content []byte, isText bool, err error) {
	if err := r.reserveForComparisons(ctx, []object.ID{id}); err != nil {
		return nil, false, err
	}
	if content, isText, err = r.newPatchWriter(ctx, nil).ReadText(patch.Version{Mode: object.ModeFile, ID: id}); !isText {
		content = nil
	}
	return content, isText, err
}
