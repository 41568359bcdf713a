package s3store

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"github.com/veltrane/packlog/internal/objstore"
)

func formatRange(byteRange objstore.Range) string {
	text := "bytes=" + strconv.FormatInt(byteRange.Offset, 10)
	switch {
	case byteRange.Offset < 0:
		return text
	case byteRange.Length == 0:
		return text + "-"
	default:
		return text + "-" + strconv.FormatInt(byteRange.Offset+byteRange.Length-1, 10)
	}
}

// extractRange returns the bytes of result that byteRange selects. A store may
// send more than was asked for, up to the whole object, but not less.
func extractRange(result response, byteRange objstore.Range) ([]byte, error) {
	header := result.header.Get("Content-Range")
	if header == "" && result.status == http.StatusOK {
		return byteRange.Slice(result.body), nil
	}
	bodyStart, bodyEnd, objectSize, isValid := parseContentRange(header)
	start, end := byteRange.GetBounds(objectSize)
	if !isValid || bodyEnd-bodyStart != int64(len(result.body)) || start < bodyStart || end > bodyEnd {
		return nil, fmt.Errorf("%w: HTTP %d with Content-Range %q and %d bytes does not answer Range %q",
			objstore.ErrTransient, result.status, header, len(result.body), formatRange(byteRange))
	}
	return result.body[start-bodyStart : end-bodyStart : end-bodyStart], nil
}

// parseContentRange parses "bytes FIRST-LAST/SIZE". end is exclusive.
func parseContentRange(header string) (start, end, objectSize int64, isValid bool) {
	span, sizeText, _ := strings.Cut(strings.TrimPrefix(header, "bytes "), "/")
	firstText, lastText, _ := strings.Cut(span, "-")
	start, firstErr := strconv.ParseInt(firstText, 10, 64)
	last, lastErr := strconv.ParseInt(lastText, 10, 64)
	objectSize, sizeErr := strconv.ParseInt(sizeText, 10, 64)
	return start, last + 1, objectSize, firstErr == nil && lastErr == nil && sizeErr == nil && last < objectSize
}
