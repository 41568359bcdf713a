package commitbuilder

import (
	"bytes"
	"context"
	"fmt"
	"io"

	"github.com/veltrane/packlog/internal/git/gitattributes"
	"github.com/veltrane/packlog/internal/git/lfspointer"
	"github.com/veltrane/packlog/internal/git/object"
)

// checkLinkTarget refuses the blob id as the target of the symbolic link at path if a checkout cannot create that link.
func (s *Stage) checkLinkTarget(ctx context.Context, path string, id object.ID) error {
	invalidErr := newChangeError(path, fmt.Sprintf("is a symbolic link, whose target must have 1 to %d bytes and no NUL", maxPathLength))
	if _, isAdded := s.added[id]; !isAdded {
		if infos, err := s.stored.Lookup(ctx, []object.ID{id}); err != nil || infos[0].Type != object.TypeBlob {
			return err // The validation of the pack reports an absent or mistyped object.
		}
	}
	size, err := s.ReadSize(ctx, id)
	if err != nil {
		return err
	}
	if size == 0 || size > maxPathLength {
		return invalidErr
	}
	target, err := s.ReadBlob(ctx, id)
	if bytes.IndexByte(target, 0) >= 0 {
		return invalidErr
	}
	return err
}

// convertContents gives the content of each file at or below node the form that "git add" stores under attributes.
// With any other form, every checkout would report the file as modified. isChanged reports whether a content changed.
func convertContents(ctx context.Context, attributes *gitattributes.Tree, node *edit) (isChanged bool, _ error) {
	if node.writtenMode.IsRegularFile() && node.change.ID.IsZero() {
		rules, err := attributes.ReadRules(ctx, node.path)
		if err != nil {
			return false, err
		}
		return convertContent(rules, node)
	}
	for _, child := range node.children {
		isChildChanged, err := convertContents(ctx, attributes, child)
		if err != nil {
			return false, err
		}
		isChanged = isChanged || isChildChanged
	}
	return isChanged, nil
}

func convertContent(rules *gitattributes.Rules, file *edit) (isChanged bool, _ error) {
	hasLFSFilter := rules.GetValue(file.path, "filter").Text == "lfs"
	if !hasLFSFilter && !requiresLineFeeds(rules, file.path) {
		return false, nil
	}
	content, err := readContent(file.change.Content, file.change.Source)
	switch {
	case err != nil:
		return false, err
	case hasLFSFilter && len(content) > 0 && lfspointer.ParseOID(content) == "":
		return false, newChangeError(file.path, "has the attribute filter=lfs; upload the content through the Git LFS API, and commit its pointer")
	case hasLFSFilter || !bytes.Contains(content, []byte("\r\n")):
		return false, nil
	}
	converted := *file.change
	converted.Content, converted.Source = bytes.ReplaceAll(content, []byte("\r\n"), []byte("\n")), nil
	file.change = &converted
	return true, nil
}

// requiresLineFeeds reports whether git stores the file at path only with LF line endings. With text=auto it keeps a stored CRLF.
func requiresLineFeeds(rules *gitattributes.Rules, path string) bool {
	text := rules.GetValue(path, "text")
	if text.State == gitattributes.Unspecified {
		text = rules.GetValue(path, "crlf")
	}
	lineEnding := rules.GetValue(path, "eol").Text
	return text.State == gitattributes.Set || text.Text == "input" ||
		text.State == gitattributes.Unspecified && (lineEnding == "lf" || lineEnding == "crlf")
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
