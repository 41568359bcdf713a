// Package textencoding resolves the encodings that commits and the attribute working-tree-encoding name.
package textencoding

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/ianaindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/encoding/unicode/utf32"
)

// MemoryPerByte bounds the memory of ConvertWorkingTreeFile by the size of its input.
const MemoryPerByte = 12

const byteOrderMark = "\ufeff"

var unicodeNameSyntax = regexp.MustCompile(`^UTF-?(16|32)(LE|BE)?(-BOM)?$`)

// FindEncoding returns nil for an unknown name. The HTML index adds aliases such as "cp1251" and "sjis".
func FindEncoding(name string) encoding.Encoding {
	found, _ := ianaindex.IANA.Encoding(name)
	if found == nil {
		found, _ = htmlindex.Get(name)
	}
	return found
}

// IsStoredForm reports whether git stores content as it is for a file with working-tree-encoding=name.
// That needs valid UTF-8 and, under UTF-16 or UTF-32, no NUL.
func IsStoredForm(name string, content []byte) bool {
	isWide := unicodeNameSyntax.MatchString(strings.ToUpper(name))
	return FindEncoding(name) == unicode.UTF8 || utf8.Valid(content) && (!isWide || !bytes.Contains(content, []byte{0}))
}

// ConvertWorkingTreeFile returns content, which has the encoding name, as UTF-8. It supports only the encodings for which the tables of git's iconv cannot differ.
func ConvertWorkingTreeFile(name string, content []byte) ([]byte, error) {
	switch declared, match := FindEncoding(name), unicodeNameSyntax.FindStringSubmatch(strings.ToUpper(name)); {
	case match != nil:
		return decodeUnicode(match[1], match[2], match[2] == "" || match[3] != "", content)
	case declared == charmap.ISO8859_1:
		return decodeExactly(declared, content)
	default:
		return nil, errors.New("the server converts only UTF-16, UTF-32 and ISO-8859-1; send the content as UTF-8, which git stores")
	}
}

// decodeUnicode removes a byte order mark. That must agree with byteOrder, unless allowsAnyMark.
func decodeUnicode(unitSize, byteOrder string, allowsAnyMark bool, content []byte) ([]byte, error) {
	encodingByOrder := map[string]encoding.Encoding{"LE": unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM), "BE": unicode.UTF16(unicode.BigEndian, unicode.IgnoreBOM)}
	if unitSize == "32" {
		encodingByOrder = map[string]encoding.Encoding{"LE": utf32.UTF32(utf32.LittleEndian, utf32.IgnoreBOM), "BE": utf32.UTF32(utf32.BigEndian, utf32.IgnoreBOM)}
	}
	for order, candidate := range encodingByOrder {
		mark, _ := candidate.NewEncoder().Bytes([]byte(byteOrderMark))
		if text, hasMark := bytes.CutPrefix(content, mark); hasMark && (allowsAnyMark || order == byteOrder) {
			return decodeExactly(candidate, text)
		} else if hasMark {
			return nil, fmt.Errorf("the content has the byte order mark of UTF-%s%s", unitSize, order)
		}
	}
	if byteOrder != "" {
		return decodeExactly(encodingByOrder[byteOrder], content)
	}
	return nil, fmt.Errorf("the content is not UTF-8, and lacks the byte order mark of UTF-%s", unitSize)
}

// decodeExactly fails where the decoder has replaced invalid input.
func decodeExactly(declared encoding.Encoding, content []byte) ([]byte, error) {
	decoded, decodeErr := declared.NewDecoder().Bytes(content)
	encoded, encodeErr := declared.NewEncoder().Bytes(decoded)
	if decodeErr != nil || encodeErr != nil || !bytes.Equal(encoded, content) {
		return nil, errors.New("the content is neither in this encoding nor UTF-8")
	}
	return decoded, nil
}
