package api

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"reflect"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/veltrane/packlog/internal/auth"
	"github.com/veltrane/packlog/internal/browse"
	"github.com/veltrane/packlog/internal/httperror"
	"github.com/veltrane/packlog/internal/repoadmin"
	"github.com/veltrane/packlog/internal/repository"
)

// call is one authenticated request.
type call struct {
	*Options
	ctx      context.Context //nolint:containedctx // A call lives as long as its request.
	response http.ResponseWriter
	request  *http.Request
	query    url.Values
	grant    *auth.Grant
	// repo is the repository in the path, if the route has one.
	repo *repository.Repository
	// releaseAdmission is set by withAdmission, and may be called early.
	releaseAdmission func()
}

// openReader returns a reader of the repository's fresh state.
func (c *call) openReader() (*browse.Reader, error) {
	state, err := repoadmin.LoadExisting(c.ctx, c.repo)
	if err != nil {
		return nil, err
	}
	objects := c.repo.OpenObjects(state)
	objects.ReadAhead(c.ctx)
	return browse.NewReader(state, objects), nil
}

// openCommit returns a reader of fresh state and the commit that revision names in it.
func (c *call) openCommit(revision string) (*browse.Reader, *browse.Commit, error) {
	reader, err := c.openReader()
	if err != nil {
		return nil, nil, err
	}
	commit, err := reader.ResolveCommit(c.ctx, revision)
	return reader, commit, err
}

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

func (c *call) getFlag(name string) (bool, error) {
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

// writeResult returns err if it is not nil, and otherwise responds with value.
// The response to a GET has the hash of its body as its ETag.
func (c *call) writeResult(status int, value any, err error) error {
	if err != nil {
		return err
	}
	body := encodeJSON(value)
	if isRead := c.request.Method == http.MethodGet || c.request.Method == http.MethodHead; isRead {
		if hash := sha256.Sum256(body); c.respondIfUnmodified(fmt.Sprintf(`"%x"`, hash[:16])) {
			return nil
		}
	}
	writeJSON(c.response, status, body)
	return nil
}

// respondIfUnmodified sets the ETag, and sends status 304 if If-None-Match holds it.
func (c *call) respondIfUnmodified(etag string) bool {
	c.response.Header().Set("ETag", etag)
	for candidate := range strings.SplitSeq(strings.Join(c.request.Header.Values("If-None-Match"), ","), ",") {
		if candidate = strings.TrimSpace(candidate); candidate == "*" || strings.TrimPrefix(candidate, "W/") == strings.TrimPrefix(etag, "W/") {
			c.response.WriteHeader(http.StatusNotModified)
			return true
		}
	}
	return false
}

// abortOnError breaks the connection if err interrupted a response that has
// begun, so that the client cannot take the truncated body for a complete one.
func (c *call) abortOnError(err error) {
	if err != nil {
		httperror.Record(c.response, err)
		panic(http.ErrAbortHandler)
	}
}

// encodeJSON returns value as one line.
func encodeJSON(value any) []byte {
	var encoded bytes.Buffer
	encoder := json.NewEncoder(&encoded)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(value); err != nil {
		panic(fmt.Sprintf("api: encode %T: %v", value, err))
	}
	return encoded.Bytes()
}

func writeJSON(response http.ResponseWriter, status int, body []byte) {
	response.Header().Set("Content-Type", "application/json")
	response.Header().Set("Content-Length", strconv.Itoa(len(body)))
	response.WriteHeader(status)
	_, _ = response.Write(body) // Only a disconnected client fails.
}
