package revwalk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
)

const (
	// MaxPathLength bounds the memory of a deep chain of trees, whose paths are quadratic in its depth.
	MaxPathLength = 4096
	// A path counts once more for each pathLengthUnit bytes, so that a count also bounds memory.
	pathLengthUnit = 128
)

// ErrTooManyChanges reports that the changed paths of two trees are too many or too long.
var ErrTooManyChanges = errors.New("too many changed paths")

// ErrPathTooLong is the ErrTooManyChanges of a path above MaxPathLength.
var ErrPathTooLong = fmt.Errorf("%w: a path exceeds the limit of %d bytes", ErrTooManyChanges, MaxPathLength)

// Change is a path that differs between two trees. The mode and ID of a side
// that lacks the path are zero. The ID of a malformed submodule may be zero too.
type Change struct {
	Path             string
	OldMode, NewMode object.Mode
	OldID, NewID     object.ID
}

// isTree reports whether the path is a directory. A directory that replaces a
// file makes two changes, so both sides agree.
func (c *Change) isTree() bool {
	return max(c.OldMode, c.NewMode).GetType() == object.TypeTree
}

// GetPathWeight returns how often path counts towards a limit of paths.
func GetPathWeight(path string) int { return 1 + len(path)/pathLengthUnit }

// DiffTrees returns the files, symbolic links and submodules that differ
// between two trees, sorted by path. The zero ID stands for the empty tree.
// maxCount limits the changed paths, directories included; a long one counts as several.
func (w *Walker) DiffTrees(ctx context.Context, oldTree, newTree object.ID, maxCount int) ([]Change, error) {
	return treeDiffer{objects: w.objects}.listChanges(ctx, oldTree, newTree, maxCount)
}

// ListDeletions is DiffTrees for the paths that newTree lacks. It reads no added directory.
func (w *Walker) ListDeletions(ctx context.Context, oldTree, newTree object.ID, maxCount int) ([]Change, error) {
	isSkipped := func(change Change) bool { return change.OldMode == 0 || change.NewMode != 0 && !change.isTree() }
	return treeDiffer{objects: w.objects, isSkipped: isSkipped}.listChanges(ctx, oldTree, newTree, maxCount)
}

func (d treeDiffer) listChanges(ctx context.Context, oldTree, newTree object.ID, maxCount int) ([]Change, error) {
	var changes []Change
	count := 0
	err := d.walkChanges(ctx, []Change{{OldMode: object.ModeTree, OldID: oldTree, NewID: newTree}}, func(change Change) (bool, error) {
		if count += GetPathWeight(change.Path); count > maxCount {
			return false, fmt.Errorf("%w: the limit is %d", ErrTooManyChanges, maxCount)
		}
		if len(change.Path) > MaxPathLength {
			return false, ErrPathTooLong
		}
		if !change.isTree() {
			changes = appendChange(changes, change)
		}
		return true, nil
	})
	if err != nil {
		return nil, err
	}
	slices.SortFunc(changes, func(a, b Change) int { return strings.Compare(a.Path, b.Path) })
	return changes, nil
}

// treeDiffer compares pairs of trees.
type treeDiffer struct {
	objects *odb.View
	// isApproximate saves parsing every entry. Malformed trees may then give additional changes.
	isApproximate bool
	// isSkipped, unless nil, selects the changes, without their paths, that walkChanges does not visit.
	isSkipped func(Change) bool
}

// walkChanges compares the pairs of trees in level, breadth first, and visits
// each entry that differs. It descends into a directory if visit returns true.
func (d treeDiffer) walkChanges(ctx context.Context, level []Change, visit func(Change) (bool, error)) error {
	for len(level) > 0 {
		if err := d.prefetchDirectories(ctx, level); err != nil {
			return err
		}
		var nextLevel []Change
		for _, directory := range level {
			var visitErr error
			err := d.compareTrees(ctx, directory, "", func(change Change, name []byte) bool {
				if d.isSkipped != nil && d.isSkipped(change) {
					return true
				}
				change.Path = joinPath(directory.Path, name)
				var descend bool
				descend, visitErr = visit(change)
				if descend && change.isTree() {
					nextLevel = append(nextLevel, change)
				}
				return visitErr == nil
			})
			if err := cmp.Or(err, visitErr); err != nil {
				return err
			}
		}
		level = nextLevel
	}
	return nil
}

// prefetchDirectories loads the trees of the directories among changes.
func (d treeDiffer) prefetchDirectories(ctx context.Context, changes []Change) error {
	var trees []object.ID
	for _, change := range changes {
		for _, id := range [...]object.ID{change.OldID, change.NewID} {
			if change.isTree() && !id.IsZero() && (len(trees) == 0 || id != trees[len(trees)-1]) {
				trees = append(trees, id)
			}
		}
	}
	if len(trees) < 2 {
		return nil
	}
	return d.objects.Prefetch(ctx, trees)
}

// compareTrees calls visit, in order and until it returns false, for the direct children of directory that differ. They have no Path.
// minName is that of object.SkipTreeEntries.
func (d treeDiffer) compareTrees(ctx context.Context, directory Change, minName string, visit func(change Change, name []byte) bool) error {
	oldTree, oldErr := d.readTree(ctx, directory.OldID)
	newTree, newErr := d.readTree(ctx, directory.NewID)
	if err := cmp.Or(oldErr, newErr); err != nil {
		return err
	}
	format := d.objects.GetFormat()
	oldTree, newTree = object.SkipTreeEntries(format, oldTree, minName), object.SkipTreeEntries(format, newTree, minName)
	return object.VisitTreeDifferences(format, oldTree, newTree, func(oldEntry, newEntry object.TreeEntry) bool {
		change, name := Change{OldID: oldEntry.ID, NewID: newEntry.ID}, oldEntry.Name
		if oldEntry.Name != nil {
			change.OldMode = oldEntry.Mode.Canonicalize()
		}
		if newEntry.Name != nil {
			change.NewMode, name = newEntry.Mode.Canonicalize(), newEntry.Name
		}
		return visit(change, name)
	})
}

func (d treeDiffer) readTree(ctx context.Context, id object.ID) ([]byte, error) {
	if d.isApproximate && !id.IsZero() {
		return d.objects.ReadTypedObject(ctx, id, object.TypeTree)
	}
	return d.objects.ReadDirectory(ctx, id)
}

func joinPath(directory string, name []byte) string {
	if directory == "" {
		return string(name)
	}
	return directory + "/" + string(name)
}

// appendChange doubles the capacity, where append would add a quarter and so allocate five times the final size.
func appendChange(changes []Change, change Change) []Change {
	if len(changes) == cap(changes) {
		changes = slices.Grow(changes, len(changes)+1)
	}
	return append(changes, change)
}
