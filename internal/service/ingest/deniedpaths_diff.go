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

type readObjectFunc func(context.Context, object.ID) (object.Type, []byte, error)

// entryVersion describes a denied path relative to a reference commit. The zero value is the reference's own version.
type entryVersion struct {
	differs bool
	// hasConflict marks a path that several merge bases have changed differently.
	hasConflict bool
	// mode and id are zero if there is no denied entry at the path.
	mode object.Mode
	id   object.ID
}

// entryVersions holds the versions that differ from the reference commit, by path.
type entryVersions map[string]entryVersion

// deniedChangeError is the *rejectionError for a change of paths, which are sorted.
type deniedChangeError struct {
	error
	paths []string
}

func (e *deniedChangeError) Unwrap() error { return e.error }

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

// chargeVersions charges one pass over versions, and bounds their memory.
func (d *deniedPathDiffer) chargeVersions(versions entryVersions) error {
	byteCount := 0
	for path := range versions {
		byteCount += memoryPerDirectory + len(path)
	}
	if byteCount > maxComparisonMemory {
		return errPathCheckTooLarge
	}
	return d.chargeWork(int64(byteCount))
}

// rejectChanges names the first path of changes, which commit makes. It returns nil if there is none.
func (d *deniedPathDiffer) rejectChanges(refName string, commit object.ID, changes entryVersions) error {
	if len(changes) == 0 {
		return nil
	}
	paths := slices.Sorted(maps.Keys(changes))
	limitErr := cmp.Or(d.matcher.CheckEntry(paths[0], object.ModeFile), d.matcher.CheckEntry(paths[0], object.ModeSymlink))
	return &deniedChangeError{newLimitRejection(refName, fmt.Errorf("%w, and commit %s changes it", limitErr, commit)), paths}
}

// listVersions returns the versions of commit relative to reference. A zero commit has no files.
func (d *deniedPathDiffer) listVersions(ctx context.Context, reference, commit object.ID) (entryVersions, error) {
	if reference == commit {
		return nil, nil
	}
	referenceCommit, referenceErr := d.readCommit(ctx, reference)
	otherCommit, otherErr := d.readCommit(ctx, commit)
	if err := cmp.Or(referenceErr, otherErr); err != nil {
		return nil, err
	}
	return d.compareTrees(ctx, referenceCommit.Tree, otherCommit.Tree)
}

// compareTrees returns the versions of newRoot relative to oldRoot.
func (d *deniedPathDiffer) compareTrees(ctx context.Context, oldRoot, newRoot object.ID) (_ entryVersions, err error) {
	versions, usedMemory := entryVersions{}, 0
	for pending := []directoryPair{{"", oldRoot, newRoot}}; len(pending) > 0 && err == nil; pending = pending[1:] {
		err = d.compareDirectory(ctx, pending[0], func(path string, oldEntry, newEntry object.TreeEntry) bool {
			switch {
			case cmp.Or(oldEntry.Mode, newEntry.Mode).GetType() == object.TypeTree:
				if !d.matcher.MayMatchBelow(path) {
					return true
				}
				pending = append(pending, directoryPair{path + "/", oldEntry.ID, newEntry.ID})
			case d.isDenied(path, newEntry):
				versions[path] = entryVersion{differs: true, mode: newEntry.Mode.Canonicalize(), id: newEntry.ID}
			case d.isDenied(path, oldEntry):
				versions[path] = entryVersion{differs: true}
			default:
				return true
			}
			usedMemory += memoryPerDirectory + len(path)
			return usedMemory <= maxComparisonMemory
		})
	}
	return versions, err
}

func (d *deniedPathDiffer) isDenied(path string, entry object.TreeEntry) bool {
	return entry.Name != nil && d.matcher.CheckEntry(path, entry.Mode.Canonicalize()) != nil
}

// compareDirectory calls visit for each entry that differs. visit returns false if it has exceeded its memory.
func (d *deniedPathDiffer) compareDirectory(ctx context.Context, pair directoryPair, visit func(path string, oldEntry, newEntry object.TreeEntry) bool) error {
	if pair.oldID == pair.newID {
		return nil
	}
	oldTree, oldErr := d.readTree(ctx, pair.oldID)
	newTree, newErr := d.readTree(ctx, pair.newID)
	if err := cmp.Or(oldErr, newErr); err != nil {
		return err
	}
	isWithinLimits := true
	err := object.VisitTreeDifferences(d.format, oldTree, newTree, func(oldEntry, newEntry object.TreeEntry) bool {
		name := newEntry.Name
		if name == nil {
			name = oldEntry.Name
		}
		path := pair.prefix + string(name)
		isWithinLimits = d.chargeWork(int64(len(path)*len(d.matcher))) == nil && visit(path, oldEntry, newEntry)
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

// readCommit returns the zero Commit for the zero ID.
func (d *deniedPathDiffer) readCommit(ctx context.Context, id object.ID) (object.Commit, error) {
	if id.IsZero() {
		return object.Commit{}, nil
	}
	content, err := d.readContent(ctx, id)
	if err != nil {
		return object.Commit{}, err
	}
	return object.ParseCommit(d.format, content)
}
