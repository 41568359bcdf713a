package s3store

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/veltrane/packlog/internal/objstore"
)

// A status of 2xx does not prove success: S3 may send it before it knows the
// outcome, and an intermediary may send a page of its own. Each request therefore
// names what only a successful response contains. See journal/s3-client.md.

// confirmFunc returns an error unless a response with status 2xx proves that its request succeeded.
type confirmFunc func(response) error

var errErrorDocument = errors.New("the response is an Error document")

// checkResponse returns nil only if result has status 2xx and r.confirm accepts it.
func (c *client) checkResponse(r request, result response) error {
	if result.status/100 != 2 {
		return c.classifyResponse(r.method, result)
	}
	err := r.confirm(result)
	switch {
	case err == nil:
		return nil
	case hasRootElement(result.body, "Error"):
		return c.classifyResponse(r.method, result)
	default:
		return fmt.Errorf("%w: HTTP %d: %w", objstore.ErrTransient, result.status, err)
	}
}

func confirmNoError(result response) error {
	if bytes.Contains(result.body, []byte("<Error")) {
		return errErrorDocument
	}
	return nil
}

// confirmWrite confirms the PUT of an object or of a part.
func confirmWrite(result response) error {
	if result.header.Get("ETag") == "" {
		return errors.New("the response has no ETag header")
	}
	return confirmNoError(result)
}

// confirmRead looks only at the header, because an object may hold any bytes.
func confirmRead(result response) error {
	if result.header.Get("ETag") == "" && result.header.Get("Last-Modified") == "" {
		return errors.New("the response has neither an ETag nor a Last-Modified header")
	}
	if result.mayBeTruncated {
		return errors.New("the response has neither a Content-Length nor chunked encoding")
	}
	return nil
}

// expectDocument confirms a request whose result is an XML document.
func expectDocument(rootName string) confirmFunc {
	return func(result response) error {
		if !hasRootElement(result.body, rootName) {
			return fmt.Errorf("the response is not a complete %s", rootName)
		}
		return nil
	}
}
