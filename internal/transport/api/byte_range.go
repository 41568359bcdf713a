package api

import (
	"fmt"
	"net/http"
	"regexp"
	"strconv"

	"github.com/veltrane/packlog/internal/transport/httperror"
)

var singleRangeSyntax = regexp.MustCompile(`^(?i:bytes)=\s*(\d*)-(\d*)$`)

// selectRange returns the part of a file of size bytes that the request asks for, and sets Content-Range unless
// that is the whole file. As RFC 9110 allows, it ignores a Range header that is not one valid range of bytes.
// http.ServeContent does not fit: it sends the status before the first read, and hides a failed one.
func (c *call) selectRange(size int64) (offset, length int64, _ error) {
	header := c.response.Header()
	match, validator := singleRangeSyntax.FindStringSubmatch(c.request.Header.Get("Range")), c.request.Header.Get("If-Range")
	if match == nil || match[1]+match[2] == "" || size == 0 || validator != "" && validator != header.Get("ETag") {
		return 0, size, nil
	}
	first, _ := strconv.ParseInt(match[1], 10, 64) // An overflow gives the largest value.
	last, _ := strconv.ParseInt(match[2], 10, 64)
	switch {
	case match[1] == "":
		first, last = max(size-last, 0), size
	case match[2] == "":
		last = size
	case last < first:
		return 0, size, nil
	}
	if first >= size {
		header.Set("Content-Range", fmt.Sprintf("bytes */%d", size))
		return 0, 0, httperror.Errorf(http.StatusRequestedRangeNotSatisfiable, "range starts at offset %d, but the file has %d bytes", first, size)
	}
	last = min(last, size-1)
	header.Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", first, last, size))
	return first, last - first + 1, nil
}
