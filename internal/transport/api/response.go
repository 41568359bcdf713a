package api

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"github.com/veltrane/packlog/internal/service/clientio"
	"github.com/veltrane/packlog/internal/transport/httperror"
)

// writeResult returns err if it is not nil, and otherwise responds with value.
func (c *call) writeResult(status int, value any, err error) error {
	if err != nil {
		return err
	}
	c.writeEncoded(status, encodeJSON(value))()
	return nil
}

// writeEncoded gives the response to a GET the hash of body as its ETag.
// The caller must call waitForClient once it no longer references body.
func (c *call) writeEncoded(status int, body []byte) (waitForClient func()) {
	isRead := c.request.Method == http.MethodGet || c.request.Method == http.MethodHead
	if isRead && c.respondIfUnmodified(computeETag(body)) {
		return func() {}
	}
	c.reservation.Shrink(int64(cap(body)))
	if len(body) <= maxUnreservedPageSize {
		writeJSON(c.response, status, body)
		return func() {}
	}
	writeJSONHeader(c.response, status, len(body))
	output, _ := c.writeReserved(body) // Only a disconnected client fails.
	return func() { _ = output.Drain() }
}

// writeReserved writes data and releases the reservation that covers it. What a slow
// client has not accepted is then on disk, and the caller must end with output.Drain.
func (c *call) writeReserved(data []byte) (output *clientio.Output, _ error) {
	defer c.reservation.Release()
	output = clientio.NewOutput(c.ctx, c.SpoolDirectory, c.response)
	_, err := output.Write(data)
	return output, err
}

func computeETag(content []byte) string {
	hash := sha256.Sum256(content)
	return formatETag(hash[:])
}

func formatETag(hash []byte) string { return fmt.Sprintf(`"%x"`, hash[:16]) }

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
	appendJSON(&encoded, value)
	return encoded.Bytes()
}

func appendJSON(buffer *bytes.Buffer, value any) {
	encoder := json.NewEncoder(buffer)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(value); err != nil {
		panic(fmt.Sprintf("api: encode %T: %v", value, err))
	}
}

func writeJSON(response http.ResponseWriter, status int, body []byte) {
	writeJSONHeader(response, status, len(body))
	_, _ = response.Write(body) // Only a disconnected client fails.
}

func writeJSONHeader(response http.ResponseWriter, status, bodySize int) {
	response.Header().Set("Content-Type", "application/json")
	response.Header().Set("Content-Length", strconv.Itoa(bodySize))
	response.WriteHeader(status)
}
