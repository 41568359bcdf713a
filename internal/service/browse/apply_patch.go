package browse

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/git/linediff"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/patch"
	"github.com/veltrane/packlog/internal/process/parallel"
	"github.com/veltrane/packlog/internal/service/commitbuilder"
)

// These limit the files of one patch.
const (
	maxPatchedFileCount = 1000
	maxPatchedBytes     = 32 << 20
)

const memoryPerPatchLine = 128

// ErrPatchConflict reports a patch that was made for other content.
var ErrPatchConflict = errors.New("patch does not apply")

// ApplyPatch returns the changes that "git apply" makes of text in tree.
func (r *Reader) ApplyPatch(ctx context.Context, tree object.ID, text string) ([]commitbuilder.Change, error) {
	if err := r.reserveIfLarge(memoryPerPatchLine * int64(strings.Count(text, "\n"))); err != nil {
		return nil, err
	}
	files, err := patch.Parse(text)
	if err == nil && len(files) > maxPatchedFileCount {
		err = fmt.Errorf("its file count exceeds the limit of %d", maxPatchedFileCount)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: patch: %w", commitbuilder.ErrInvalidChange, err)
	}
	entries, err := r.loadPatchedFiles(ctx, tree, files)
	if err != nil {
		return nil, err
	}
	changes := map[string]commitbuilder.Change{}
	for _, file := range files {
		if file.IsDelete || file.IsRename {
			changes[file.OldName] = commitbuilder.Change{Path: SplitPath(file.OldName), IsDelete: true}
		}
	}
	for _, file := range files {
		change, err := r.patchFile(ctx, entries[file.OldName], file)
		switch earlier, isChanged := changes[file.NewName]; {
		case err != nil:
			return nil, err
		case file.IsDelete:
		case isChanged && !earlier.IsDelete:
			return nil, fmt.Errorf("%w: patch: it changes path %.200q twice", commitbuilder.ErrInvalidChange, file.NewName)
		case !isChanged && file.NewName != file.OldName && entries[file.NewName].Mode != 0 && entries[file.NewName].Mode != object.ModeTree:
			return nil, fmt.Errorf("%w: path %.200q exists", ErrPatchConflict, file.NewName)
		default:
			changes[file.NewName] = change
		}
	}
	return slices.Collect(maps.Values(changes)), nil
}

// loadPatchedFiles returns the entry at each path of files, and prefetches the contents.
func (r *Reader) loadPatchedFiles(ctx context.Context, tree object.ID, files []*patch.File) (map[string]Entry, error) {
	var paths []string
	for _, file := range files {
		paths = append(paths, cmp.Or(file.OldName, file.NewName), cmp.Or(file.NewName, file.OldName))
	}
	found, err := parallel.Map(ctx, parallel.NewPool(64), paths, func(ctx context.Context, path string) (Entry, error) { return r.findPath(ctx, tree, path) })
	if err != nil {
		return nil, err
	}
	entries, edited := map[string]Entry{}, make([]Entry, len(files))
	for index, entry := range found {
		entries[paths[index]] = entry
	}
	for index, file := range files {
		if len(file.TextFragments) > 0 || file.IsDelete {
			edited[index] = entries[file.OldName]
		}
	}
	sizes, err := r.GetBlobSizes(ctx, edited)
	if err != nil {
		return nil, err
	}
	var totalSize int64
	for _, size := range sizes {
		totalSize += size
	}
	if totalSize > maxPatchedBytes {
		return nil, fmt.Errorf("%w: patch: its files exceed the limit of %d bytes together", commitbuilder.ErrInvalidChange, maxPatchedBytes)
	}
	if err := r.reserveIfLarge(totalSize + linediff.EstimateMemory(slices.Max(sizes))); err != nil {
		return nil, err
	}
	return entries, r.objects.Prefetch(ctx, listBlobIDs(edited))
}

func (r *Reader) patchFile(ctx context.Context, old Entry, file *patch.File) (commitbuilder.Change, error) {
	change := commitbuilder.Change{Path: SplitPath(file.NewName), Mode: cmp.Or(object.Mode(file.NewMode), old.Mode, object.ModeFile).Canonicalize()}
	if !file.IsNew && old.Mode == 0 || old.Mode == object.ModeTree || change.Mode == object.ModeTree {
		return change, fmt.Errorf("%w: path %.200q is not a file", ErrPatchConflict, file.OldName)
	}
	if len(file.TextFragments) == 0 && !file.IsNew && !file.IsDelete { // A rename, copy or mode change needs no content.
		change.ID = old.ID
		return change, nil
	}
	before, isText, err := r.newPatchWriter(ctx, nil).ReadText(patch.Version{Mode: old.Mode, ID: old.ID})
	if !isText {
		return change, cmp.Or(err, fmt.Errorf("%w: path %.200q is binary or too large", ErrPatchConflict, file.OldName))
	}
	after, err := patch.ApplyHunks(string(before), file)
	switch {
	case err == nil && file.IsDelete && after != "":
		err = errors.New("has lines that the patch does not delete")
	case err == nil && !file.IsDelete && change.Mode == object.ModeSubmodule:
		change.ID, err = r.GetFormat().ParseID(strings.TrimSpace(strings.TrimPrefix(after, "Subproject commit ")))
	default:
		change.Content = []byte(after)
	}
	if err != nil {
		return change, fmt.Errorf("%w: path %.200q %w", ErrPatchConflict, cmp.Or(file.OldName, file.NewName), err)
	}
	return change, ctx.Err()
}
