package browse

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/patch"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/parallel"
	"github.com/veltrane/packlog/internal/service/commitbuilder"
)

// These limit the files of one patch.
const (
	maxPatchedFileCount = 1000
	maxPatchedBytes     = 32 << 20
)

const (
	memoryPerPatchLine = 128
	submodulePrefix    = "Subproject commit "
)

// ErrPatchConflict reports a patch that was made for other content.
var ErrPatchConflict = errors.New("patch does not apply")

// patchedFile is a version of a file. It has an id until a hunk changes it, and then content.
type patchedFile struct {
	mode    object.Mode
	id      object.ID
	content string
}

// patchApplication applies the files of one patch in order, and the commits of a series one by one.
type patchApplication struct {
	*Reader
	// base holds the version of each named path before the current commit. Its mode is 0 unless the path is a file.
	base map[string]patchedFile
	// latest holds the last version that the commit gave each path, or nil if it has deleted or renamed it since.
	latest map[string]*patchedFile
	// isFreed marks the paths that some file of the commit deletes or renames. Any other may take such a path, also an earlier one.
	isFreed map[string]bool
	// results holds the commit's result for each changed path. As in git, writing a path overrides every removal of it.
	results map[string]patchedFile
}

// ApplyPatch returns the changes that "git apply" makes of each commit of text in tree.
func (r *Reader) ApplyPatch(ctx context.Context, tree object.ID, text string) ([]commitbuilder.Change, error) {
	patchMemory := memoryPerPatchLine * int64(strings.Count(text, "\n"))
	if err := r.reserveIfLarge(patchMemory); err != nil {
		return nil, err
	}
	files, err := patch.Parse(text, maxPatchedFileCount)
	if err != nil {
		return nil, fmt.Errorf("%w: patch: %w", commitbuilder.ErrInvalidChange, err)
	}
	original, err := r.loadPatchedFiles(ctx, tree, files, patchMemory)
	if err != nil {
		return nil, err
	}
	application := patchApplication{Reader: r, base: maps.Clone(original)}
	for len(files) > 0 {
		fileCount := len(files)
		if index := slices.IndexFunc(files[1:], func(file *patch.File) bool { return file.StartsCommit }); index >= 0 {
			fileCount = 1 + index
		}
		if err := application.applyCommit(ctx, files[:fileCount]); err != nil {
			return nil, err
		}
		files = files[fileCount:]
	}
	return application.listChanges(original)
}

func (a *patchApplication) applyCommit(ctx context.Context, files []*patch.File) error {
	a.latest, a.isFreed, a.results = map[string]*patchedFile{}, map[string]bool{}, map[string]patchedFile{}
	for _, file := range files {
		if file.NewName == "" || file.IsRename {
			a.isFreed[file.OldName] = true
		}
	}
	for _, file := range files {
		admission.Yield(ctx)
		if err := cmp.Or(a.applyFile(ctx, file), ctx.Err()); err != nil {
			return err
		}
	}
	maps.Copy(a.base, a.results)
	return nil
}

// listChanges returns the differences of the result from original.
func (a *patchApplication) listChanges(original map[string]patchedFile) (changes []commitbuilder.Change, err error) {
	for path, version := range a.base {
		if version == original[path] {
			continue
		}
		change := commitbuilder.Change{Path: path, IsDelete: version.mode == 0, Mode: version.mode, ID: version.id}
		if version.mode != object.ModeSubmodule {
			change.Content = []byte(version.content)
		} else if version.id.IsZero() { // A suffix, such as "-dirty", describes the submodule's work tree.
			digits, _, _ := strings.Cut(strings.TrimSpace(strings.TrimPrefix(version.content, submodulePrefix)), "-")
			if change.ID, err = a.GetFormat().ParseID(digits); err != nil {
				return nil, newPatchConflict(path, err.Error())
			}
		}
		changes = append(changes, change)
	}
	return changes, nil
}

// loadPatchedFiles returns the version at each path of files, and prefetches the contents. The caller holds heldMemory.
func (r *Reader) loadPatchedFiles(ctx context.Context, tree object.ID, files []*patch.File, heldMemory int64) (map[string]patchedFile, error) {
	var paths []string
	for _, file := range files {
		paths = append(paths, cmp.Or(file.OldName, file.NewName), cmp.Or(file.NewName, file.OldName))
	}
	found, err := parallel.Map(ctx, parallel.NewPool(64), paths, func(ctx context.Context, path string) (Entry, error) { return r.findPath(ctx, tree, path) })
	if err != nil {
		return nil, err
	}
	entries, versions := map[string]Entry{}, map[string]patchedFile{}
	for index, entry := range found {
		if entries[paths[index]] = entry; entry.Path != paths[index] {
			return nil, fmt.Errorf("%w: patch: invalid path %.200q", commitbuilder.ErrInvalidChange, paths[index])
		} else if isFileMode(entry.Mode) {
			versions[entry.Path] = patchedFile{mode: entry.Mode.Canonicalize(), id: entry.ID}
		}
	}
	sources := listEditedSources(files, entries)
	sizes, err := r.GetBlobSizes(ctx, sources)
	if err != nil {
		return nil, err
	}
	var totalSize, maxSize int64
	for _, size := range sizes {
		totalSize, maxSize = totalSize+size, max(maxSize, size)
	}
	if totalSize > maxPatchedBytes {
		return nil, fmt.Errorf("%w: patch: its files exceed the limit of %d bytes together", commitbuilder.ErrInvalidChange, maxPatchedBytes)
	}
	// Each result is held as a string and as bytes. Each byte of the largest input may be a line.
	if err := r.reserveIfLarge(heldMemory + 2*totalSize + (1+patch.MemoryPerContentLine)*maxSize); err != nil {
		return nil, err
	}
	return versions, r.objects.Prefetch(ctx, listBlobIDs(sources))
}

// listEditedSources returns the entry that each edited file started as, and again for each copy of it.
func listEditedSources(files []*patch.File, entries map[string]Entry) (sources []Entry) {
	type lineage struct {
		source   Entry
		isEdited bool
	}
	// As in findOldVersion, a rename or copy reads base, and any other file latest.
	base, latest := map[string]lineage{}, map[string]lineage{}
	for path, entry := range entries {
		base[path], latest[path] = lineage{source: entry}, lineage{source: entry}
	}
	for _, file := range files {
		if file.StartsCommit {
			maps.Copy(base, latest)
		}
		old := latest[file.OldName]
		if file.IsRename || file.IsCopy {
			old = base[file.OldName]
		}
		if old.isEdited && file.NewName != file.OldName && file.NewName != "" || !old.isEdited && len(file.Hunks) > 0 {
			sources, old.isEdited = append(sources, old.source), true
		}
		if file.NewName != "" {
			latest[file.NewName] = old
		}
	}
	return sources
}

func newPatchConflict(path, problem string) error {
	return fmt.Errorf("%w: path %.200q %s", ErrPatchConflict, path, problem)
}

func (a *patchApplication) applyFile(ctx context.Context, file *patch.File) error {
	old, err := a.findOldVersion(file)
	if err != nil {
		return err
	}
	if err := a.checkNewName(file, old.mode == 0); err != nil {
		return err
	}
	result := old
	result.mode = cmp.Or(file.NewMode, old.mode, object.ModeFile)
	if old.mode != 0 && (!hasSameKind(old.mode, result.mode) || !hasSameKind(old.mode, cmp.Or(file.OldMode, old.mode))) {
		return newPatchConflict(file.OldName, fmt.Sprintf("has the mode %o, which is of another type than the patch states", old.mode))
	}
	if len(file.Hunks) > 0 || file.NewName == "" {
		if result, err = a.applyHunks(ctx, result, file); err != nil {
			return err
		}
	}
	a.recordVersion(file, result)
	return nil
}

// findOldVersion returns the zero value for a new file. A rename or copy ignores the earlier files, so that two can swap their names.
func (a *patchApplication) findOldVersion(file *patch.File) (patchedFile, error) {
	if file.OldName == "" {
		return patchedFile{}, nil
	}
	if latest, isChanged := a.latest[file.OldName]; isChanged && !file.IsRename && !file.IsCopy {
		if latest == nil {
			return patchedFile{}, newPatchConflict(file.OldName, "was deleted or renamed earlier in the patch")
		}
		return *latest, nil
	}
	if version := a.base[file.OldName]; version.mode != 0 {
		return version, nil
	} else if !file.MayBeNew {
		return patchedFile{}, newPatchConflict(file.OldName, "is not a file")
	}
	return patchedFile{}, nil
}

func (a *patchApplication) checkNewName(file *patch.File, isNew bool) error {
	latest, isChanged := a.latest[file.NewName]
	isFree := isChanged && latest == nil || !isChanged && a.isFreed[file.NewName]
	if (isNew || file.IsRename || file.IsCopy) && a.base[file.NewName].mode != 0 && !isFree {
		return newPatchConflict(file.NewName, "exists")
	}
	if file.NewMode == object.ModeTree {
		return newPatchConflict(file.NewName, "is not a file")
	}
	return nil
}

func (a *patchApplication) applyHunks(ctx context.Context, version patchedFile, file *patch.File) (_ patchedFile, err error) {
	path := cmp.Or(file.OldName, file.NewName)
	switch {
	case version.id.IsZero():
	case version.mode == object.ModeSubmodule && len(file.Hunks) == 0:
	case version.mode == object.ModeSubmodule:
		version.content = submodulePrefix + version.id.String() + "\n"
	default:
		if version.content, err = a.readPatchedBlob(ctx, version.id, len(file.Hunks) == 0); err != nil {
			return version, err
		}
	}
	switch version.content, err = patch.ApplyHunks(version.content, file); {
	case errors.Is(err, patch.ErrLongSearch):
		return version, fmt.Errorf("%w: patch: path %.200q %w", commitbuilder.ErrInvalidChange, path, err)
	case err != nil:
		return version, newPatchConflict(path, err.Error())
	case file.NewName == "" && version.content != "":
		return version, newPatchConflict(path, "has lines that the patch does not delete")
	}
	version.id = object.ID{}
	return version, nil
}

// readPatchedBlob reads only the first byte if expectsEmpty.
func (a *patchApplication) readPatchedBlob(ctx context.Context, id object.ID, expectsEmpty bool) (string, error) {
	size, blob, err := a.OpenBlob(ctx, id)
	if err != nil {
		return "", err
	}
	defer blob.Close()
	if expectsEmpty {
		size = min(size, 1)
	}
	var content strings.Builder
	content.Grow(int(size))
	_, err = io.CopyN(&content, blob, size)
	return content.String(), err
}

func (a *patchApplication) recordVersion(file *patch.File, version patchedFile) {
	if _, isWritten := a.results[file.OldName]; !isWritten && !file.IsCopy {
		a.results[file.OldName] = patchedFile{}
	}
	if file.NewName != "" {
		a.latest[file.NewName], a.results[file.NewName] = &version, version
	}
	if file.NewName == "" || file.IsRename {
		a.latest[file.OldName] = nil
	}
}

func isFileMode(mode object.Mode) bool { return mode != 0 && mode.GetType() != object.TypeTree }

// hasSameKind reports whether two canonical modes differ at most in the executable bit.
func hasSameKind(left, right object.Mode) bool {
	const permissionBits = 0o777
	return left&^permissionBits == right&^permissionBits
}
