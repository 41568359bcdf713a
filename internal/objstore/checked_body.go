package objstore

import "io"

// NewCheckedBody returns a copy of body that fails each read of its last byte unless checkBeforeEnd succeeds.
func NewCheckedBody(body *io.SectionReader, checkBeforeEnd func() error) *io.SectionReader {
	return io.NewSectionReader(checkedReader{body, checkBeforeEnd}, 0, body.Size())
}

type checkedReader struct {
	*io.SectionReader
	checkBeforeEnd func() error
}

func (r checkedReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset+int64(len(buffer)) >= r.Size() {
		if err := r.checkBeforeEnd(); err != nil {
			return 0, err
		}
	}
	return r.SectionReader.ReadAt(buffer, offset)
}
