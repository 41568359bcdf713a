package ingest

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/service/writelimit"
)

// The work of one request's comparisons, in the unit of one byte read.
const (
	maxPathCheckWork = 4 << 30
	minReadCost      = 4 << 10
	commitVisitCost  = 64
	// maxComparisonMemory bounds the paths of one comparison, each with memoryPerDirectory.
	maxComparisonMemory = 32 << 20
)

var errPathCheckTooLarge = newLimitRejection("", fmt.Errorf("%w deny-path: the write has too many changes to check; send fewer at once", writelimit.ErrExceeded))

type (
	pathSet        map[string]bool
	readObjectFunc func(context.Context, object.ID) (object.Type, []byte, error)
)

// deniedPathDiffer compares commits. It reads only the directories that differ and may hold a denied path.
type deniedPathDiffer struct {
	format        object.Format
	matcher       writelimit.PathMatcher
	readObject    readObjectFunc
	remainingWork int64
}

// directoryPair is two versions of the directory prefix. A zero ID is the empty tree.
type directoryPair struct {
	prefix       string
	oldID, newID object.ID
}

func newDeniedPathDiffer(format object.Format, limits writelimit.Limits, readObject readObjectFunc) *deniedPathDiffer {
	return &deniedPathDiffer{format: format, matcher: limits.NewPathMatcher(), readObject: readObject, remainingWork: maxPathCheckWork}
}

func (d *deniedPathDiffer) chargeWork(cost int64) error {
	if d.remainingWork -= cost; d.remainingWork < 0 {
		return errPathCheckTooLarge
	}
	return nil
}

// rejectPaths names the first of paths, which commit has. It returns nil if there is none.
func (d *deniedPathDiffer) rejectPaths(refName string, commit object.ID, paths pathSet) error {
	if len(paths) == 0 {
		return nil
	}
	return newLimitRejection(refName, fmt.Errorf("%w, and commit %s changes it", d.matcher.CheckFile(slices.Min(slices.Collect(maps.Keys(paths)))), commit))
}

// listChanges returns the denied paths that differ between two commits. A zero commit has no files.
func (d *deniedPathDiffer) listChanges(ctx context.Context, oldCommit, newCommit object.ID) (pathSet, error) {
	oldRoot, oldErr := d.readRootTreeID(ctx, oldCommit)
	newRoot, newErr := d.readRootTreeID(ctx, newCommit)
	if err := cmp.Or(oldErr, newErr); err != nil {
		return nil, err
	}
	return d.compareTrees(ctx, oldRoot, newRoot)
}

func (d *deniedPathDiffer) compareTrees(ctx context.Context, oldRoot, newRoot object.ID) (_ pathSet, err error) {
	paths, usedMemory := pathSet{}, 0
	for pending := []directoryPair{{"", oldRoot, newRoot}}; len(pending) > 0 && err == nil; pending = pending[1:] {
		err = d.compareDirectory(ctx, pending[0], func(path string, isTree bool, oldID, newID object.ID) bool {
			switch {
			case isTree && d.matcher.MayMatchBelow(path):
				pending = append(pending, directoryPair{path + "/", oldID, newID})
			case !isTree && d.matcher.CheckFile(path) != nil:
				paths[path] = true
			default:
				return true
			}
			usedMemory += memoryPerDirectory + len(path)
			return usedMemory <= maxComparisonMemory
		})
	}
	return paths, err
}

// compareDirectory calls visit for each entry that differs. visit returns false if it has exceeded its memory.
func (d *deniedPathDiffer) compareDirectory(ctx context.Context, pair directoryPair, visit func(path string, isTree bool, oldID, newID object.ID) bool) error {
	oldTree, oldErr := d.readTree(ctx, pair.oldID)
	newTree, newErr := d.readTree(ctx, pair.newID)
	if err := cmp.Or(oldErr, newErr); err != nil {
		return err
	}
	isWithinLimits := true
	err := object.VisitTreeDifferences(d.format, oldTree, newTree, func(oldEntry, newEntry object.TreeEntry) bool {
		entry := newEntry
		if entry.Name == nil {
			entry = oldEntry
		}
		path := pair.prefix + string(entry.Name)
		isWithinLimits = d.chargeWork(int64(len(path)*len(d.matcher))) == nil && visit(path, entry.Mode.GetType() == object.TypeTree, oldEntry.ID, newEntry.ID)
		return isWithinLimits
	})
	if !isWithinLimits {
		return errPathCheckTooLarge
	}
	return err
}

func (d *deniedPathDiffer) readContent(ctx context.Context, id object.ID) ([]byte, error) {
	_, content, err := d.readObject(ctx, id)
	return content, cmp.Or(err, d.chargeWork(max(int64(len(content)), minReadCost)))
}

func (d *deniedPathDiffer) readTree(ctx context.Context, id object.ID) ([]byte, error) {
	if id.IsZero() || id == d.format.HashObject(object.TypeTree, nil) {
		return nil, nil
	}
	content, err := d.readContent(ctx, id)
	if err != nil {
		return nil, err
	}
	return object.NormalizeTree(d.format, content)
}

func (d *deniedPathDiffer) readRootTreeID(ctx context.Context, id object.ID) (object.ID, error) {
	if id.IsZero() {
		return id, nil
	}
	content, err := d.readContent(ctx, id)
	if err != nil {
		return object.ID{}, err
	}
	commit, err := object.ParseCommit(d.format, content)
	return commit.Tree, err
}

// ListMergedChanges returns the paths that match patterns, and that the tree merged has as in neither ours nor theirs.
// A merge that follows a rename can change such a path although theirs does not.
func ListMergedChanges(
	ctx context.Context, format object.Format, patterns []string, readObject readObjectFunc, ours, theirs, merged object.ID,
) ([]string, error) {
	differ := newDeniedPathDiffer(format, writelimit.Limits{DeniedPaths: patterns}, readObject)
	paths, err := differ.compareTrees(ctx, ours, merged)
	if err == nil && len(paths) > 0 {
		var differing pathSet
		differing, err = differ.compareTrees(ctx, theirs, merged)
		maps.DeleteFunc(paths, func(path string, _ bool) bool { return !differing[path] })
	}
	if isRejection(err) {
		return nil, &PackError{err}
	}
	return slices.Sorted(maps.Keys(paths)), err
}
