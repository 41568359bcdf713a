package api

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"io"
	"slices"
	"strings"
	"unicode/utf16"
	"unicode/utf8"
)

const (
	stringChunkSize     = 32 << 10
	surrogatePairLength = 2 * unicodeEscapeLength
	base64GroupLength   = 4
)

// stringScanner reads one JSON string, after its opening quote, in chunks that can be decoded separately.
type stringScanner struct {
	input *bufio.Reader
	// chunk is valid until the next read of input.
	chunk       []byte
	isLastChunk bool
}

func (s *stringScanner) readChunk() error {
	// Filling the buffer moves all its bytes, so a string that ends within them does not fill it.
	buffered, _ := s.input.Peek(s.input.Buffered())
	s.chunk, s.isLastChunk = cutChunk(buffered)
	if !s.isLastChunk {
		buffered, err := s.input.Peek(stringChunkSize)
		if err != nil && err != io.EOF {
			return err
		} else if len(buffered) == 0 {
			return newBadRequest("invalid JSON body: %w", io.ErrUnexpectedEOF)
		}
		s.chunk, s.isLastChunk = cutChunk(buffered)
	}
	consumedLength := len(s.chunk)
	if s.isLastChunk {
		consumedLength++
	}
	_, err := s.input.Discard(consumedLength)
	return err
}

// cutChunk cuts literal at its closing quote, or else between two characters near stringChunkSize.
func cutChunk(literal []byte) (chunk []byte, isLast bool) {
	for index := 0; index < len(literal); {
		switch character := literal[index]; {
		case character == '"':
			return literal[:index], true
		case index > stringChunkSize-2*surrogatePairLength && utf8.RuneStart(character):
			return literal[:index], false
		case character == '\\':
			index += measureEscape(literal[index:])
		default:
			index++
		}
	}
	return literal, false
}

// measureEscape returns the length of the escape or surrogate pair that starts literal.
func measureEscape(literal []byte) int {
	switch {
	case len(literal) < unicodeEscapeLength || literal[1] != 'u':
		return len(`\n`)
	case utf16.IsSurrogate(parseUnicodeEscape(literal)) && bytes.HasPrefix(literal[unicodeEscapeLength:], []byte(`\u`)):
		return surrogatePairLength
	default:
		return unicodeEscapeLength
	}
}

// convertChunks writes the conversion of the current chunk, and of each later one, to output.
func (s *stringScanner) convertChunks(output io.Writer, convert func(chunk []byte) ([]byte, error)) error {
	for {
		converted, err := convert(s.chunk)
		if err != nil {
			return err
		}
		if _, err := output.Write(converted); err != nil || s.isLastChunk {
			return err
		}
		if err := s.readChunk(); err != nil {
			return err
		}
	}
}

func (s *stringScanner) copyLiteral(output io.Writer) error {
	return s.convertChunks(output, func(chunk []byte) ([]byte, error) { return chunk, nil })
}

func (s *stringScanner) decodeText(output io.Writer) error {
	return s.convertChunks(output, func(chunk []byte) ([]byte, error) {
		text, err := unescapeChunk(chunk)
		return []byte(text), err
	})
}

// decodeBase64 does not use base64.NewDecoder, which accepts padding at the end of each read.
func (s *stringScanner) decodeBase64(output io.Writer) error {
	var encoded, decoded []byte
	var offset base64.CorruptInputError
	return s.convertChunks(output, func(chunk []byte) ([]byte, error) {
		text, err := unescapeChunk(chunk)
		if err != nil {
			return nil, err
		}
		encoded = append(encoded, strings.ReplaceAll(strings.ReplaceAll(text, "\r", ""), "\n", "")...)
		encoding, length := base64.StdEncoding, len(encoded)
		if !s.isLastChunk { // The last group, which may have padding, is left for the last chunk.
			encoding, length = base64.RawStdEncoding, (length-1)/base64GroupLength*base64GroupLength
		}
		decoded, err = encoding.AppendDecode(decoded[:0], encoded[:length])
		if index, found := errors.AsType[base64.CorruptInputError](err); found {
			return nil, newBadRequest("invalid JSON body: %w", offset+index)
		}
		encoded, offset = slices.Delete(encoded, 0, length), offset+base64.CorruptInputError(length)
		return decoded, err
	})
}

func unescapeChunk(chunk []byte) (text string, err error) {
	if err := checkUTF8(chunk); err != nil {
		return "", err
	}
	if err := json.Unmarshal(slices.Concat([]byte(`"`), chunk, []byte(`"`)), &text); err != nil {
		return "", newBadRequest("invalid JSON body: %w", err)
	}
	return text, checkSurrogates(chunk)
}
