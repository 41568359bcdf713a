package commitbuilder

import (
	"fmt"

	"github.com/veltrane/packlog/internal/git/textencoding"
)

const encodingAttribute = "working-tree-encoding"

// convertEncoding replaces the content of file with its UTF-8 form, unless name, the value of encodingAttribute, is empty.
func (c *converter) convertEncoding(file *edit, name string) error {
	if name == "" {
		return nil
	}
	content, err := readContent(file.change.Content, file.change.Source)
	if err != nil || textencoding.IsStoredForm(name, content) {
		return err
	}
	if err := c.allowance.chargeMemory(textencoding.MemoryPerByte * int64(len(content))); err != nil {
		return err
	}
	converted := *file.change
	if converted.Content, err = textencoding.ConvertWorkingTreeFile(name, content); err != nil {
		return newChangeError(file.path, fmt.Sprintf("has the attribute %s=%.40s, but %v", encodingAttribute, name, err))
	}
	converted.Source = nil
	file.change, c.hasChanges = &converted, true
	return nil
}
