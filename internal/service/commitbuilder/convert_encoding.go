package commitbuilder

import (
	"bytes"
	"fmt"

	"github.com/veltrane/packlog/internal/git/textencoding"
)

const encodingAttribute = "working-tree-encoding"

// convertEncoding replaces the content of file with its UTF-8 form, unless name, the value of encodingAttribute, is empty.
func (c *converter) convertEncoding(file *edit, name string) error {
	if name == "" {
		return nil
	}
	size := int64(len(file.change.Content))
	if file.change.Source != nil {
		size = file.change.Source.Size()
	}
	if err := c.allowance.chargeMemory(textencoding.MemoryPerByte * size); err != nil {
		return err
	}
	content, err := readContent(file.change.Content, file.change.Source)
	if err != nil {
		return err
	}
	converted := *file.change
	if converted.Content, err = textencoding.ConvertWorkingTreeFile(name, content); err != nil {
		return newChangeError(file.path, fmt.Sprintf("has the attribute %s=%.40s, but %v", encodingAttribute, name, err))
	}
	if !bytes.Equal(converted.Content, content) {
		converted.Source = nil
		file.change, c.hasChanges = &converted, true
	}
	return nil
}
