package gitattributes

import (
	"bufio"
	"errors"
	"io"
	"strings"
)

// TextMode says whether git stores the CRLF line endings of a file as LF.
type TextMode uint8

// The modes are those of "-text", "text" and "text=auto".
const (
	NeverText TextMode = iota
	AlwaysText
	DetectText
)

// GetTextMode evaluates the attributes text, crlf and eol, with core.autocrlf off.
func (v Values) GetTextMode() TextMode {
	text := v["text"]
	if text.State == Unspecified {
		text = v["crlf"]
	}
	switch lineEnding := v["eol"].Text; {
	case text.Text == "auto":
		return DetectText
	case text.State == Set, text.Text == "input", text.State == Unspecified && (lineEnding == "lf" || lineEnding == "crlf"):
		return AlwaysText
	default:
		return NeverText
	}
}

// IsTextWithCRLF reports whether content has a CRLF, and is text by the rule of text=auto:
// no NUL, no CR without LF, and at most one control character for every 128 printable ones.
func IsTextWithCRLF(content io.Reader) (bool, error) {
	const endOfFileMark, deleteCharacter = 0x1a, 0x7f
	var printableCount, controlCount, crlfCount int
	for reader, previous := bufio.NewReader(content), byte(0); ; {
		current, err := reader.ReadByte()
		switch {
		case errors.Is(err, io.EOF):
			if previous == endOfFileMark {
				controlCount--
			}
			return crlfCount > 0 && previous != '\r' && controlCount <= printableCount/128, nil
		case err != nil || current == 0 || previous == '\r' && current != '\n':
			return false, err
		case previous == '\r':
			crlfCount++
		case current == '\r' || current == '\n':
		case current == deleteCharacter || current < ' ' && strings.IndexByte("\b\t\f\x1b", current) < 0:
			controlCount++
		default:
			printableCount++
		}
		previous = current
	}
}
