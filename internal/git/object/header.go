package object

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
)

// ErrInvalid is wrapped by every error for unparsable or dangerous content.
var ErrInvalid = errors.New("invalid object")

func newInvalidError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrInvalid, fmt.Sprintf(format, arguments...))
}

// cutHeader removes the line "<prefix><value>\n" from the start of content. If
// there is no such line, rest is content.
func cutHeader(content []byte, prefix string) (value, rest []byte, found bool) {
	if !hasPrefix(content, prefix) {
		return nil, content, false
	}
	if value, rest, found = bytes.Cut(content[len(prefix):], []byte{'\n'}); !found {
		return nil, content, false
	}
	return value, rest, true
}

// cutIDHeader removes the line "<prefix><hexadecimal ID>\n" from the start of content.
func cutIDHeader(format Format, content []byte, prefix string) (id ID, rest []byte, found bool) {
	value, rest, found := cutHeader(content, prefix)
	if !found || len(value) != 2*format.Size() {
		return ID{}, content, false
	}
	var raw [sha256Size]byte
	if _, err := hex.Decode(raw[:], value); err != nil {
		return ID{}, content, false
	}
	return NewID(raw[:format.Size()]), rest, true
}

func hasPrefix(content []byte, prefix string) bool {
	return len(content) >= len(prefix) && string(content[:len(prefix)]) == prefix
}

// splitMessage splits content, which starts at a header line or at the blank
// line, into the remaining header lines and the message.
func splitMessage(content []byte) (headers, message []byte) {
	if hasPrefix(content, "\n") {
		return nil, content[1:]
	}
	end := bytes.Index(content, []byte("\n\n"))
	if end < 0 {
		return content, nil
	}
	return content[:end+1], content[end+2:]
}

func appendHeader(content []byte, prefix string, value []byte) []byte {
	return append(append(append(content, prefix...), value...), '\n')
}

func appendIDHeader(content []byte, prefix string, id ID) []byte {
	return append(hex.AppendEncode(append(content, prefix...), id.Bytes()), '\n')
}
