package treemerge

import (
	"context"

	"github.com/veltrane/packlog/internal/git/gitattributes"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/renames"
)

// mergeDriver is one of git's built-in ways to merge the contents of a file.
type mergeDriver uint8

const (
	textDriver mergeDriver = iota
	binaryDriver
	unionDriver
)

// getMergeDriver returns textDriver for a custom driver, as git does if its configuration lacks that driver.
func getMergeDriver(value gitattributes.Value) mergeDriver {
	switch {
	case value.State == gitattributes.Unset || value.Text == "binary":
		return binaryDriver
	case value.Text == "union":
		return unionDriver
	default:
		return textDriver
	}
}

// classifyText applies the attribute diff, which decides whether line endings count for similarity.
func (m *merger) classifyText(ctx context.Context, file *renames.File, isText bool) (bool, error) {
	values, err := m.attributes.ReadValues(ctx, file.GetPath(), "diff")
	state := values["diff"].State
	return state == gitattributes.Set || isText && state != gitattributes.Unset, err
}

// attributeReader is a gitattributes.Objects that charges the memory of the rules.
type attributeReader struct{ Objects }

func (r attributeReader) ReadBlob(ctx context.Context, id object.ID) ([]byte, error) {
	content, _, err := r.Objects.ReadBlob(ctx, id, gitattributes.MaxTotalSize)
	if err != nil {
		return nil, err
	}
	return content, r.ChargeMemory(gitattributes.MemoryPerByte * int64(len(content)))
}
