package browse

import (
	"context"
	"path"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/renames"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/packreader"
	"github.com/veltrane/packlog/internal/service/commitbuilder"
)

// pairRenamesOnce caches the result of pairRenames for the later pages of comparison. The caller must not modify it.
func (r *Reader) pairRenamesOnce(ctx context.Context, comparison Comparison) ([]Change, error) {
	if comparison.NewTree.IsZero() || comparison.NewTree == r.GetFormat().HashObject(object.TypeTree, nil) { // It need not be stored.
		return r.compareTrees(ctx, comparison, "", 0)
	}
	return odb.RetryWithResult(ctx, r.objects, func(reader *packreader.Reader) ([]Change, error) {
		locations, err := reader.Locator.RequireAll(ctx, []object.ID{comparison.NewTree})
		if err != nil {
			return nil, err
		}
		key := packreader.NewDerivedKey(reader.Packs, locations[0], comparison)
		paired, isCached := packreader.GetDerived[[]Change](reader.Derived, key)
		if isCached {
			return paired, nil
		}
		if paired, err = r.compareTrees(ctx, comparison, "", 0); err != nil {
			return nil, err
		}
		if paired, err = r.pairRenames(ctx, paired); err != nil {
			return nil, err
		}
		reader.Derived.Set(key, paired, len(comparison.Path)+int(estimateListMemory(paired)))
		return paired, nil
	})
}

// pairRenames replaces a deleted and an added file by one change where "git diff --find-renames" does. It modifies changes.
func (r *Reader) pairRenames(ctx context.Context, changes []Change) ([]Change, error) {
	var candidates renames.Changes
	directories, indexes := directoryTable{"": renames.NewRoot()}, map[*renames.File]int{}
	for index, change := range changes {
		if change.OldMode == 0 || change.NewMode == 0 {
			indexes[directories.addCandidate(&candidates, change)] = index
		}
	}
	detected, err := renames.DetectRenames(ctx, commitbuilder.NewStage(r.objects), candidates)
	if err != nil {
		return nil, err
	}
	for _, rename := range detected.Files {
		source, destination := &changes[indexes[rename.Source]], &changes[indexes[rename.Destination]]
		destination.OldPath, destination.OldMode, destination.OldID = source.Path, source.OldMode, source.OldID
		*source = Change{}
	}
	return slices.DeleteFunc(changes, func(change Change) bool { return change == Change{} }), nil
}

// directoryTable holds the directories by their paths, which end in a slash unless they are empty.
type directoryTable map[string]*renames.Directory

// addCandidate adds the deleted or added file of change to candidates. The result does not keep the whole path in memory.
func (t directoryTable) addCandidate(candidates *renames.Changes, change Change) *renames.File {
	directory, name := path.Split(change.Path)
	file := &renames.File{Directory: t.getDirectory(directory), Name: strings.Clone(name), Mode: change.NewMode, ID: change.NewID}
	if change.OldMode == 0 {
		candidates.Added = append(candidates.Added, file)
	} else {
		file.Mode, file.ID = change.OldMode, change.OldID
		candidates.Deleted = append(candidates.Deleted, file)
	}
	return file
}

func (t directoryTable) getDirectory(prefix string) *renames.Directory {
	if t[prefix] == nil {
		parent, name := path.Split(strings.TrimSuffix(prefix, "/"))
		t[prefix] = t.getDirectory(parent).NewChild(name)
	}
	return t[prefix]
}
