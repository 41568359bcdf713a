package api

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"io"

	"github.com/veltrane/packlog/internal/git/pack"
)

const jsonWhitespace = " \t\r\n"

// fileSpool keeps the long files of a commit request out of the heap, where allocating
// and copying them stalls the garbage collector. See journal/instance-budget.md.
type fileSpool struct {
	*pack.Spool
	// filesByPlaceholder has random keys, so no content of a client equals one.
	filesByPlaceholder map[string]*io.SectionReader
}

func newFileSpool(spool *pack.Spool) *fileSpool {
	return &fileSpool{Spool: spool, filesByPlaceholder: map[string]*io.SectionReader{}}
}

// extractFiles returns the JSON document of body, in which each "content" and
// "content_base64" of more than one chunk decodes to a placeholder.
func (s *fileSpool) extractFiles(body io.Reader) ([]byte, error) {
	var document bytes.Buffer
	input := bufio.NewReaderSize(body, stringChunkSize)
	for {
		syntax, err := input.ReadSlice('"')
		document.Write(syntax)
		if err == nil {
			err = s.extractString(&document, &stringScanner{input: input})
		}
		if err == io.EOF { //nolint:errorlint // An error that wraps it is a failure.
			return document.Bytes(), nil
		} else if err != nil && !errors.Is(err, bufio.ErrBufferFull) {
			return nil, err
		}
	}
}

// extractString completes the string whose opening quote ends document.
func (s *fileSpool) extractString(document *bytes.Buffer, scanner *stringScanner) error {
	if err := scanner.readChunk(); err != nil {
		return err
	}
	var placeholder string
	var err error
	switch {
	case !scanner.isLastChunk && endsWithField(document.Bytes(), "content"):
		placeholder, err = s.addFile(scanner.decodeText)
	case !scanner.isLastChunk && endsWithField(document.Bytes(), "content_base64"):
		placeholder, err = s.addFile(scanner.decodeBase64)
		placeholder = base64.StdEncoding.EncodeToString([]byte(placeholder))
	default:
		err = scanner.copyLiteral(document)
	}
	document.WriteString(placeholder + `"`)
	return err
}

func (s *fileSpool) addFile(decode func(io.Writer) error) (placeholder string, err error) {
	placeholder, offset := rand.Text(), s.Size()
	err = decode(s)
	s.filesByPlaceholder[placeholder] = io.NewSectionReader(s, offset, s.Size()-offset)
	return placeholder, err
}

// endsWithField reports whether document ends with the opening quote of the value of the field name.
func endsWithField(document []byte, name string) bool {
	document, hasColon := bytes.CutSuffix(bytes.TrimRight(document[:len(document)-1], jsonWhitespace), []byte(":"))
	return hasColon && bytes.HasSuffix(bytes.TrimRight(document, jsonWhitespace), []byte(`"`+name+`"`))
}
