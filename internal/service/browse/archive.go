package browse

import (
	"archive/tar"
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/klauspost/compress/gzip"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/revwalk"
)

const (
	// maxPathCount limits the files and directories of one archive.
	maxPathCount = 1_000_000
	// maxPrefetchSize bounds the inflated bytes of the files that are loaded in parallel.
	maxPrefetchSize = 16 << 20
	// outputBufferSize joins the writes of the compressor, which have about 250 bytes.
	outputBufferSize = 64 << 10
	// maxLinkTargetSize is PATH_MAX, less the terminator.
	maxLinkTargetSize = 4095
)

// Archive is a gzip-compressed tar file whose entries are known.
type Archive struct {
	reader   *Reader
	commitID object.ID
	// userPrefix is the part of prefix that the caller chose.
	prefix, userPrefix string
	// lastDirectory is the directory of the last entry, with a trailing slash. The archive has it and its ancestors.
	lastDirectory string
	modifiedAt    time.Time
	// tree is zero unless files would exceed the memory of a request. Write then lists it in pages.
	tree  object.ID
	files archivedFiles
}

// archivedFiles holds entries and their sizes. Their paths are relative to the archived directory, so that their memory does not depend on its path.
type archivedFiles struct {
	entries []Entry
	sizes   []int64
}

// PrepareArchive lists the files below directory in commit, which the archive
// stores under prefix. It applies no .gitattributes rule, and omits the paths
// that git refuses to check out.
func (r *Reader) PrepareArchive(ctx context.Context, commit *Commit, directory Entry, prefix string) (*Archive, error) {
	archive := &Archive{
		reader: r, commitID: commit.ID, prefix: path.Join(prefix, directory.Path), userPrefix: prefix, modifiedAt: time.Unix(commit.GetCommitTime(), 0),
	}
	if directory.Path != "" && isUnsafeToExtract(directory) {
		return archive, nil
	}
	changes, err := r.listChangesWithinMemory(ctx, (*revwalk.Walker).DiffTrees, object.ID{}, directory.ID, "")
	if errors.Is(err, errListExceedsMemory) {
		archive.tree = directory.ID
		err = archive.visitPages(ctx, func([]revwalk.Change) error { return nil }) // A refusal must precede the first byte.
	} else if err == nil {
		archive.files, err = r.selectArchivedFiles(ctx, changes)
	}
	return archive, err
}

func (r *Reader) selectArchivedFiles(ctx context.Context, changes []revwalk.Change) (archivedFiles, error) {
	entries := slices.DeleteFunc(listNewEntries(changes), isUnsafeToExtract)
	sizes, err := r.GetBlobSizes(ctx, entries)
	if err != nil {
		return archivedFiles{}, err
	}
	files := archivedFiles{entries[:0], sizes[:0]}
	for index, entry := range entries {
		if entry.Mode != object.ModeSymlink || sizes[index] <= maxLinkTargetSize {
			files.entries, files.sizes = append(files.entries, entry), append(files.sizes, sizes[index])
		}
	}
	return files, nil
}

// visitPages passes the files of a.tree to visit, in order.
func (a *Archive) visitPages(ctx context.Context, visit func([]revwalk.Change) error) error {
	for after, pathCount := "", 0; ; {
		changes, err := a.reader.listChangesAfter(ctx, object.ID{}, a.tree, "", after, initialPathLimit)
		if err != nil || len(changes) == 0 {
			return err
		}
		for _, change := range changes {
			pathCount += revwalk.GetPathWeight(change.Path)
		}
		if pathCount > maxPathCount {
			return fmt.Errorf("%w: the limit is %d", revwalk.ErrTooManyChanges, maxPathCount)
		}
		if err := visit(changes); err != nil {
			return err
		}
		after = changes[len(changes)-1].Path
	}
}

// Write streams the archive to output.
func (a *Archive) Write(ctx context.Context, output io.Writer) error {
	buffered := bufio.NewWriterSize(output, outputBufferSize)
	compressor, _ := gzip.NewWriterLevel(buffered, gzip.BestSpeed) // Only an invalid level fails.
	archive := tar.NewWriter(compressor)
	a.lastDirectory = ""
	// "git get-tar-commit-id" reads this header.
	comment := &tar.Header{Typeflag: tar.TypeXGlobalHeader, Name: "pax_global_header", PAXRecords: map[string]string{"comment": a.commitID.String()}}
	if err := cmp.Or(archive.WriteHeader(comment), a.writeDirectories(archive, a.userPrefix+"/")); err != nil {
		return err
	}
	err := a.writeFiles(ctx, archive, a.files)
	if !a.tree.IsZero() {
		err = a.visitPages(ctx, func(changes []revwalk.Change) error {
			files, err := a.reader.selectArchivedFiles(ctx, changes)
			return cmp.Or(err, a.writeFiles(ctx, archive, files))
		})
	}
	if err != nil {
		return err
	}
	return cmp.Or(archive.Close(), compressor.Close(), buffered.Flush())
}

func (a *Archive) writeFiles(ctx context.Context, archive *tar.Writer, files archivedFiles) error {
	for first := 0; first < len(files.entries); {
		end := first + countBatch(files.sizes[first:])
		if err := a.writeBatch(ctx, archive, files.entries[first:end]); err != nil {
			return fmt.Errorf("archive %q to %q: %w", files.entries[first].Path, files.entries[end-1].Path, err)
		}
		first = end
	}
	return nil
}

// countBatch returns how many of the files with sizes, at least one, are loaded together.
func countBatch(sizes []int64) int {
	count, totalSize := 1, sizes[0]
	for ; count < len(sizes) && totalSize+sizes[count] <= maxPrefetchSize; count++ {
		totalSize += sizes[count]
	}
	return count
}

// writeBatch streams a file that is a batch by itself, which may be large.
func (a *Archive) writeBatch(ctx context.Context, archive *tar.Writer, batch []Entry) error {
	if len(batch) == 1 && batch[0].isBlob() {
		size, content, err := a.reader.OpenBlob(ctx, batch[0].ID)
		if err != nil {
			return err
		}
		defer content.Close()
		return a.writeEntry(archive, batch[0], size, content)
	}
	writeSubmodules := func() (err error) {
		for ; err == nil && len(batch) > 0 && !batch[0].isBlob(); batch = batch[1:] {
			err = a.writeEntry(archive, batch[0], 0, nil)
		}
		return err
	}
	if err := writeSubmodules(); err != nil {
		return err
	}
	return a.reader.objects.VisitInOrder(ctx, listBlobIDs(batch), object.TypeBlob, func(_ int, content []byte) error {
		if err := a.writeEntry(archive, batch[0], int64(len(content)), bytes.NewReader(content)); err != nil {
			return err
		}
		batch = batch[1:]
		return writeSubmodules()
	})
}

// writeDirectories writes the ancestors of filePath that the archive lacks. The files of a directory are consecutive.
func (a *Archive) writeDirectories(archive *tar.Writer, filePath string) error {
	directory, _ := path.Split(filePath)
	isWritten := true
	for index := range len(directory) {
		isWritten = isWritten && index < len(a.lastDirectory) && directory[index] == a.lastDirectory[index]
		if !isWritten && index > 0 && directory[index] == '/' {
			if err := archive.WriteHeader(&tar.Header{Typeflag: tar.TypeDir, Name: directory[:index+1], ModTime: a.modifiedAt, Mode: 0o755}); err != nil {
				return err
			}
		}
	}
	a.lastDirectory = directory
	return nil
}

func (a *Archive) writeEntry(archive *tar.Writer, entry Entry, size int64, content io.Reader) error {
	header := &tar.Header{Name: path.Join(a.prefix, entry.Path), ModTime: a.modifiedAt, Mode: 0o755}
	if err := a.writeDirectories(archive, header.Name); err != nil {
		return err
	}
	if !entry.isBlob() { // As in git, a submodule is an empty directory.
		header.Typeflag, header.Name = tar.TypeDir, header.Name+"/"
		return archive.WriteHeader(header)
	}
	if entry.Mode == object.ModeSymlink {
		target, err := io.ReadAll(content)
		target, _, _ = bytes.Cut(target, []byte{0}) // So does git's checkout.
		if len(target) == 0 {                       // No file system can store this link.
			return err
		}
		header.Typeflag, header.Linkname, header.Mode = tar.TypeSymlink, string(target), 0o777
		return cmp.Or(err, archive.WriteHeader(header))
	}
	if header.Size = size; entry.Mode&0o100 == 0 {
		header.Mode = 0o644
	}
	if err := archive.WriteHeader(header); err != nil {
		return err
	}
	_, err := io.Copy(archive, content)
	return err
}

func isUnsafeToExtract(entry Entry) bool {
	directory, name := path.Split(entry.Path)
	for component := range strings.SplitSeq(directory, "/") {
		if component != "" && object.ValidateEntryName([]byte(component), object.ModeTree) != nil {
			return true
		}
	}
	return object.ValidateEntryName([]byte(name), entry.Mode) != nil
}
