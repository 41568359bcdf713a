// Package patch writes changes of files in the format of "git diff --binary", and applies them as "git apply" does.
package patch

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/git/linediff"
	"github.com/veltrane/packlog/internal/git/object"
)

// Version is one side of a change. The zero value means that the path is absent.
type Version struct {
	Mode object.Mode
	ID   object.ID
}

func (v Version) canonicalizeMode() Version {
	if v != (Version{}) {
		v.Mode = v.Mode.Canonicalize()
	}
	return v
}

// hasSameContent distinguishes an absent path from a submodule whose ID is zero.
func (v Version) hasSameContent(other Version) bool {
	return v.ID == other.ID && v.Mode != 0 && other.Mode != 0
}

// Writer writes the patch of one path after another.
type Writer struct {
	Output   io.Writer
	Format   object.Format
	OpenBlob func(id object.ID) (size int64, content io.ReadCloser, err error)

	// oldText and newText are the reused memory of ReadTexts.
	oldText, newText []byte
}

// WriteChange writes the change of a file, a symbolic link or a submodule.
func (w *Writer) WriteChange(path string, before, after Version) error {
	before, after = before.canonicalizeMode(), after.canonicalizeMode()
	switch {
	case before == after:
		return nil
	case before.Mode == 0 || after.Mode == 0 || before.Mode == after.Mode || before.Mode.IsRegularFile() && after.Mode.IsRegularFile():
		return w.WriteRename(path, path, before, after)
	}
	// A patch cannot change the type of a path, so it deletes the path and adds it again.
	if err := w.WriteRename(path, path, before, Version{}); err != nil {
		return err
	}
	return w.WriteRename(path, path, Version{}, after)
}

// WriteRename writes the change of a file that keeps its type. The paths may be equal.
func (w *Writer) WriteRename(oldPath, path string, before, after Version) error {
	section := w.formatHeader(oldPath, path, before, after)
	if before.hasSameContent(after) {
		_, err := w.Output.Write(section)
		return err
	}
	oldText, newText, isText, err := w.ReadTexts(before, after)
	switch {
	case err != nil:
		return err
	case !isText:
		return w.writeBinary(section, before.ID, after.ID)
	case len(oldText)+len(newText) > 0:
		section = fmt.Appendf(section, "--- %s\n+++ %s\n", formatFileName("a/"+oldPath, before), formatFileName("b/"+path, after))
		section = linediff.AppendUnified(section, oldText, newText)
	}
	_, err = w.Output.Write(section)
	return err
}

func (w *Writer) formatHeader(oldPath, path string, before, after Version) []byte {
	header := fmt.Appendf(nil, "diff --git %s %s\n", quotePath("a/"+oldPath), quotePath("b/"+path))
	commonMode := ""
	switch {
	case before.Mode == 0:
		header = fmt.Appendf(header, "new file mode %06o\n", after.Mode)
	case after.Mode == 0:
		header = fmt.Appendf(header, "deleted file mode %06o\n", before.Mode)
	case before.Mode != after.Mode:
		header = fmt.Appendf(header, "old mode %06o\nnew mode %06o\n", before.Mode, after.Mode)
	default:
		commonMode = fmt.Sprintf(" %06o", after.Mode)
	}
	if oldPath != path {
		header = fmt.Appendf(header, "rename from %s\nrename to %s\n", quotePath(oldPath), quotePath(path))
	}
	// Without the mode of a renamed link, "git apply" refuses the files of a directory that replaces it.
	if before.hasSameContent(after) && before.Mode != object.ModeSymlink {
		return header
	}
	return fmt.Appendf(header, "index %s..%s%s\n", w.Format.FormatID(before.ID), w.Format.FormatID(after.ID), commonMode)
}

// ReadText returns the lines by which a patch shows version.
func (w *Writer) ReadText(version Version) (text []byte, isText bool, err error) {
	return w.readTextInto(nil, version)
}

// ReadTexts is ReadText for both sides of a change. The next call overwrites its results.
func (w *Writer) ReadTexts(before, after Version) (oldText, newText []byte, isText bool, err error) {
	if w.oldText, isText, err = w.readTextInto(w.oldText[:0], before); before == after {
		return w.oldText, w.oldText, isText, err
	} else if isText {
		w.newText, isText, err = w.readTextInto(w.newText[:0], after)
	}
	return w.oldText, w.newText, isText, err
}

// readTextInto uses the capacity of buffer, which must be empty.
func (w *Writer) readTextInto(buffer []byte, version Version) (text []byte, isText bool, err error) {
	switch version.Mode {
	case 0:
		return buffer, true, nil
	case object.ModeSubmodule:
		return fmt.Appendf(buffer, "Subproject commit %s\n", w.Format.FormatID(version.ID)), true, nil
	}
	size, content, err := w.OpenBlob(version.ID)
	if err != nil {
		return nil, false, err
	}
	defer content.Close()
	if size > linediff.MaxTextSize {
		return nil, false, nil
	}
	text = slices.Grow(buffer, int(size))[:size]
	_, err = io.ReadFull(content, text)
	return text, err == nil && linediff.IsText(text), err
}

// formatFileName ends a name that has a space with a tab, which shows where it ends.
func formatFileName(path string, version Version) string {
	switch {
	case version.Mode == 0:
		return "/dev/null"
	case strings.Contains(path, " "):
		return quotePath(path) + "\t"
	default:
		return quotePath(path)
	}
}

// quotePath returns path as a C string literal if it has a byte that is not printable ASCII, a quote or a backslash.
func quotePath(path string) string {
	const specialBytes, escapeLetters = "\a\b\t\n\v\f\r\"\\", `abtnvfr"\`
	var escaped bytes.Buffer
	for _, value := range []byte(path) {
		switch index := strings.IndexByte(specialBytes, value); {
		case index >= 0:
			escaped.Write([]byte{'\\', escapeLetters[index]})
		case value < ' ' || value > '~':
			fmt.Fprintf(&escaped, `\%03o`, value)
		default:
			escaped.WriteByte(value)
		}
	}
	if escaped.Len() == len(path) {
		return path
	}
	return `"` + escaped.String() + `"`
}
