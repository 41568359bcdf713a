// Package renames finds the files and directories that a change has renamed. It has the scores, limits
// and tie-breaks of git's rename detection, because they decide the result of a merge.
package renames

import (
	"context"
	"io"
	"maps"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
)

// Objects reads the contents that are compared.
type Objects interface {
	// ReadSizes returns the size of each object of ids.
	ReadSizes(ctx context.Context, ids []object.ID) (map[object.ID]int64, error)
	// OpenBlob streams a blob of any size.
	OpenBlob(ctx context.Context, id object.ID) (io.ReadCloser, error)
	// PrefetchObjects loads the objects of ids in parallel.
	PrefetchObjects(ctx context.Context, ids []object.ID) error
}

// File is a deleted or an added file.
type File struct {
	Directory *Directory
	Name      string
	Mode      object.Mode
	ID        object.ID
	// Relevance applies only to a deleted file.
	Relevance Relevance
}

// GetPath returns the path of f from the root.
func (f *File) GetPath() string { return f.Directory.JoinPath(f.Name) }

// Relevance says why a caller needs the new path of a file or a directory.
type Relevance uint8

const (
	// RelevantItself means that the caller needs that path.
	RelevantItself Relevance = iota
	// RelevantForAncestor means that the path only helps to find that of an enclosing directory.
	RelevantForAncestor
	// Irrelevant limits the search to equal contents.
	Irrelevant
)

// Changes is the difference between two trees. The order of its files breaks ties.
type Changes struct {
	Deleted, Added []*File
	// RemovedDirectories may be nil, as it is in git's comparisons. Its merges list every removed directory.
	RemovedDirectories map[*Directory]Relevance
	// ClassifyText, if not nil, may override isText, which says that the start of file has no NUL byte.
	ClassifyText func(ctx context.Context, file *File, isText bool) (bool, error)
}

// Rename pairs a deleted file with an added one.
type Rename struct{ Source, Destination *File }

// Result holds the renames of some Changes.
type Result struct {
	Files []Rename
	// Directories maps each relevant directory with a renamed file to the directory
	// that received most of its files, or to nil after a tie.
	Directories map[*Directory]*Directory
}

type detector struct {
	Changes
	scorer   *similarityScorer
	moves    *directoryMoves
	renames  []Rename
	isPaired map[*File]bool
}

// DetectRenames pairs files by equal content, then by base name, and then by similarity.
// Its memory is linear in the number of files, and does not depend on their sizes.
func DetectRenames(ctx context.Context, objects Objects, changes Changes) (Result, error) {
	d := &detector{
		Changes: changes, scorer: &similarityScorer{objects: objects, classifyText: changes.ClassifyText},
		moves: newDirectoryMoves(maps.Clone(changes.RemovedDirectories)), isPaired: map[*File]bool{},
	}
	d.pairByContent()
	if err := d.pairByBaseName(ctx); err != nil {
		return Result{}, err
	}
	if err := d.pairBySimilarity(ctx, d.moves.omitDecidedSources(d.listRelevantSources())); err != nil {
		return Result{}, err
	}
	return Result{Files: d.renames, Directories: d.moves.findRenamedDirectories()}, nil
}

// addRename does nothing if either file is already paired.
func (d *detector) addRename(rename Rename) {
	if d.isPaired[rename.Source] || d.isPaired[rename.Destination] {
		return
	}
	d.isPaired[rename.Source], d.isPaired[rename.Destination] = true, true
	d.renames = append(d.renames, rename)
	d.moves.addRename(rename)
}

func (d *detector) listUnpaired(files []*File) []*File {
	return slices.DeleteFunc(slices.Clone(files), func(file *File) bool { return d.isPaired[file] })
}

func (d *detector) listRelevantSources() []*File {
	return slices.DeleteFunc(d.listUnpaired(d.Deleted), func(file *File) bool { return file.Relevance == Irrelevant })
}
