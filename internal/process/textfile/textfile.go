// Package textfile reads the text files that operators write by hand.
package textfile

import (
	"bytes"
	"errors"
	"io"
	"os"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Read returns the file at path as UTF-8. A byte order mark selects UTF-8 or
// UTF-16 and is removed.
func Read(path string) ([]byte, error) {
	if strings.Contains(path, "-----BEGIN") {
		// The error of os.ReadFile would copy the key into a log.
		return nil, errors.New("expected the path of a file, got the PEM text of a key")
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return Decode(bytes.NewReader(data))
}

// Decode is Read for the content of reader.
func Decode(reader io.Reader) ([]byte, error) {
	return io.ReadAll(transform.NewReader(reader, unicode.BOMOverride(transform.Nop)))
}
