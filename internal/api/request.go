package api

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"reflect"
	"strconv"
	"unicode/utf8"

	"github.com/veltrane/packlog/internal/httperror"
)

// decodeBody parses the body as one JSON object, or as "{}" if it is empty. It
// refuses unknown fields, since a misspelled guard must not be ignored.
func (c *call) decodeBody(target any) error {
	body, err := io.ReadAll(io.LimitReader(c.request.Body, c.MaxRequestSize+1))
	switch {
	case errors.Is(err, os.ErrDeadlineExceeded):
		return err
	case err != nil:
		return newBadRequest("read request body: %w", err)
	case int64(len(body)) > c.MaxRequestSize:
		return httperror.Errorf(http.StatusRequestEntityTooLarge, "request size exceeds the limit of %d bytes", c.MaxRequestSize)
	case !utf8.Valid(body): // The decoder would silently replace the invalid bytes.
		return newBadRequest("request body is not valid UTF-8; send binary files as content_base64")
	}
	decoder := json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(body, []byte("\ufeff"))))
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
	return nil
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
	case kind == reflect.Uint64:
		return "a non-negative integer"
	default:
		return "an object"
	}
}

func (c *call) parseBoolParameter(name string) (bool, error) {
	text := c.query.Get(name)
	if text == "" {
		return c.query.Has(name), nil
	}
	value, err := strconv.ParseBool(text)
	if err != nil {
		return false, newBadRequest("invalid %s %.40q: expected true or false", name, text)
	}
	return value, nil
}
