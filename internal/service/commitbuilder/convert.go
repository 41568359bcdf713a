package commitbuilder

import (
	"bytes"
	"context"
	"io"

	"github.com/veltrane/packlog/internal/git/gitattributes"
	"github.com/veltrane/packlog/internal/git/lfspointer"
	"github.com/veltrane/packlog/internal/git/object"
)

// converter gives new content the form that "git add" stores under attributes.
// With any other form, a checkout may report the file as modified.
type converter struct {
	stage      *Stage
	attributes *gitattributes.Tree
	allowance  *memoryAllowance
	// hasChanges means that a content was converted.
	hasChanges bool
}

// convertDirectory converts each file below node.
func (c *converter) convertDirectory(ctx context.Context, node *edit) error {
	for name, child := range node.children {
		var err error
		if child.writtenMode.IsRegularFile() && child.change.ID.IsZero() {
			err = c.convertFile(ctx, child, node.entries[name])
		} else {
			err = c.convertDirectory(ctx, child)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *converter) convertFile(ctx context.Context, file *edit, replaced object.TreeEntry) error {
	values, err := c.attributes.ReadValues(ctx, file.path, "filter", "text", "crlf", "eol", encodingAttribute)
	if err == nil {
		err = c.convertEncoding(file, values[encodingAttribute].Text)
	}
	if err != nil {
		return err
	}
	hasLFSFilter, mode := values["filter"].Text == "lfs", values.GetTextMode()
	if !hasLFSFilter && mode == gitattributes.NeverText {
		return nil
	}
	content, err := readContent(file.change.Content, file.change.Source)
	switch {
	case err != nil:
		return err
	case hasLFSFilter && len(content) > 0 && lfspointer.ParseOID(content) == "":
		return newChangeError(file.path, "has the attribute filter=lfs; upload the content through the Git LFS API, and commit its pointer")
	case hasLFSFilter || !bytes.Contains(content, []byte("\r\n")):
		return nil
	case mode == gitattributes.DetectText:
		if isConverted, err := c.detectConversion(ctx, content, replaced); !isConverted {
			return err
		}
	}
	converted := *file.change
	converted.Content, converted.Source = bytes.ReplaceAll(content, []byte("\r\n"), []byte("\n")), nil
	file.change, c.hasChanges = &converted, true
	return nil
}

// detectConversion reports whether text=auto converts content. It keeps CRLF in a file that is already stored with it.
func (c *converter) detectConversion(ctx context.Context, content []byte, replaced object.TreeEntry) (bool, error) {
	if isText, err := gitattributes.IsTextWithCRLF(bytes.NewReader(content)); !isText || !replaced.Mode.IsRegularFile() {
		return isText, err
	}
	stored, err := c.stage.OpenBlob(ctx, replaced.ID)
	if err != nil {
		return false, err
	}
	defer stored.Close()
	isStoredWithCRLF, err := gitattributes.IsTextWithCRLF(stored)
	return err == nil && !isStoredWithCRLF, err
}

// readContent returns the bytes of source, or content if source is nil.
func readContent(content []byte, source *io.SectionReader) ([]byte, error) {
	if source == nil {
		return content, nil
	}
	content = make([]byte, source.Size())
	_, err := io.ReadFull(io.NewSectionReader(source.Outer()), content)
	return content, err
}
