package api

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/veltrane/packlog/internal/process/admission"
)

const unicodeEscapeLength = len(`\u0000`)

// decodeDocument parses document as one JSON object, or as "{}" if it is empty. It
// refuses unknown fields, since a misspelled guard must not be ignored.
func decodeDocument(ctx context.Context, document []byte, target any) error {
	if err := checkUTF8(document); err != nil {
		return err
	}
	document = bytes.TrimPrefix(document, []byte("\ufeff"))
	decoder := json.NewDecoder(admission.NewYieldingReader(ctx, bytes.NewReader(document)))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(target); err != nil && !errors.Is(err, io.EOF) {
		if mismatch, found := errors.AsType[*json.UnmarshalTypeError](err); found && mismatch.Field != "" {
			return newBadRequest("invalid JSON body: field %q is a JSON %.40s, expected %s", mismatch.Field, mismatch.Value, describeJSONType(mismatch.Type))
		}
		return newBadRequest("invalid JSON body: %w", err)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return newBadRequest("invalid JSON body: data after the top-level value")
	}
	if err := checkSurrogates(document); err != nil {
		return err
	}
	return checkRepeatedFields(document)
}

// checkRepeatedFields refuses two names in one object that encoding/json, which ignores their case, has decoded into one field.
func checkRepeatedFields(document []byte) error {
	decoder := jsontext.NewDecoder(bytes.NewBuffer(document), jsontext.AllowDuplicateNames(true))
	namesByDepth := map[int][]string{}
	for {
		token, err := decoder.ReadToken()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return newBadRequest("invalid JSON body: %w", err)
		}
		depth := decoder.StackDepth()
		if container, tokenCount := decoder.StackIndex(depth); container == '{' && tokenCount%2 == 1 {
			name, earlierNames := token.String(), namesByDepth[depth][:tokenCount/2]
			if slices.ContainsFunc(earlierNames, func(earlier string) bool { return strings.EqualFold(earlier, name) }) {
				return newBadRequest("invalid JSON body: field %.40q is repeated", name)
			}
			namesByDepth[depth] = append(earlierNames, name)
		}
	}
}

// checkUTF8 refuses the bytes that encoding/json would silently replace.
func checkUTF8(document []byte) error {
	if !utf8.Valid(document) {
		return newBadRequest("request body is not valid UTF-8; send binary files as content_base64")
	}
	return nil
}

func checkSurrogates(document []byte) error {
	if escape := findUnpairedSurrogate(document); escape != nil {
		return newBadRequest("request body has the unpaired surrogate %s, which has no UTF-8 encoding; send binary files as content_base64", escape)
	}
	return nil
}

// findUnpairedSurrogate returns the first escape in the valid JSON document that
// the decoder replaces with U+FFFD, or nil. Python writes undecodable bytes that way.
func findUnpairedSurrogate(document []byte) []byte {
	for {
		index := bytes.IndexByte(document, '\\')
		if index < 0 {
			return nil
		}
		document = document[index:]
		switch first := parseUnicodeEscape(document); {
		case !utf16.IsSurrogate(first):
			document = document[len(`\n`):]
		case utf16.DecodeRune(first, parseUnicodeEscape(document[unicodeEscapeLength:])) == utf8.RuneError:
			return document[:unicodeEscapeLength]
		default:
			document = document[2*unicodeEscapeLength:]
		}
	}
}

// parseUnicodeEscape returns the code unit at the start of text, or 0 if there is no \u escape.
func parseUnicodeEscape(text []byte) rune {
	if !bytes.HasPrefix(text, []byte(`\u`)) {
		return 0
	}
	codeUnit, _ := strconv.ParseUint(string(text[len(`\u`):unicodeEscapeLength]), 16, 16) // The decoder has validated it.
	return rune(codeUnit)
}

// describeJSONType names the JSON value that decodes into a request field of goType.
func describeJSONType(goType reflect.Type) string {
	switch kind := goType.Kind(); {
	case kind == reflect.String || goType == reflect.TypeFor[[]byte]():
		return "a string"
	case kind == reflect.Slice:
		return "an array"
	case kind == reflect.Bool:
		return "true or false"
	case kind == reflect.Int64:
		return "an integer"
	case kind == reflect.Uint64:
		return "a non-negative integer"
	default:
		return "an object"
	}
}

func (c *call) parseBoolParameter(name string) (bool, error) {
	text := c.query.Get(name)
	if text == "" && !slices.Contains(strings.Split(c.request.URL.RawQuery, "&"), name+"=") {
		return c.query.Has(name), nil
	}
	value, err := strconv.ParseBool(text)
	if err != nil {
		return false, newBadRequest("invalid %s %.40q: expected true or false", name, text)
	}
	return value, nil
}
