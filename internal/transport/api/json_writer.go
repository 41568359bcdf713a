package api

import (
	"crypto/sha256"
	"encoding/hex"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/process/admission"
)

const (
	// maxPooledBodyBytes is the largest buffer that a later response reuses.
	maxPooledBodyBytes = 4 << 20
	// maxBufferedPageBytes is the size from which a page is not held in memory whole.
	maxBufferedPageBytes = 1 << 20
)

// jsonWriter encodes the items of long pages, for which reflection and a string
// for each field would cost more CPU time than git: see journal/read-cpu.md.
type jsonWriter struct {
	data []byte
	// flush, unless nil, takes the start of data whenever that exceeds maxBufferedPageBytes. flushErr is its first error.
	flush    func([]byte) error
	flushErr error
}

var jsonWriters = sync.Pool{New: func() any { return new(jsonWriter) }}

// writePage responds with an object that has the members of addMembers, and link. It calls addMembers
// twice for a page above maxBufferedPageBytes: to compute the ETag and the length, and to stream the body.
func (c *call) writePage(link pageLink, addMembers func(*jsonWriter) error) error {
	w, waitForClient := jsonWriters.Get().(*jsonWriter), func() {}
	defer func() { waitForClient() }()
	defer func() {
		if w.flush = nil; cap(w.data) <= maxPooledBodyBytes {
			jsonWriters.Put(w)
		}
		w = nil
	}()
	hash, flushedSize := sha256.New(), 0
	err := w.encodePage(link, addMembers, func(data []byte) error {
		admission.Yield(c.ctx)
		hash.Write(data)
		flushedSize += len(data)
		return c.ctx.Err()
	})
	if err != nil {
		return err
	}
	if flushedSize == 0 {
		waitForClient = c.writeEncoded(http.StatusOK, w.data)
		return nil
	}
	if hash.Write(w.data); c.respondIfUnmodified(formatETag(hash.Sum(nil))) {
		return nil
	}
	c.response.Header().Set("Content-Type", "application/json")
	c.response.Header().Set("Content-Length", strconv.Itoa(flushedSize+len(w.data)))
	return c.streamBody(func(output io.Writer) error {
		writeData := func(data []byte) error {
			_, err := output.Write(data)
			return err
		}
		defer func() { w.data, addMembers = nil, nil }() // streamBody then waits for the client without a reservation.
		if err := w.encodePage(link, addMembers, writeData); err != nil {
			return err
		}
		return writeData(w.data)
	})
}

// encodePage leaves in w.data what it has not passed to flush.
func (w *jsonWriter) encodePage(link pageLink, addMembers func(*jsonWriter) error, flush func([]byte) error) error {
	*w = jsonWriter{data: append(w.data[:0], '{'), flush: flush}
	if err := addMembers(w); err != nil {
		return err
	}
	if link.NextCursor != "" {
		addString(w, "next_cursor", link.NextCursor)
	}
	w.data = append(w.data, "}\n"...)
	return w.flushErr
}

// startValue starts the member name, which must need no escaping, or for "" an element of an array.
func (w *jsonWriter) startValue(name string) {
	if last := len(w.data) - 1; last >= 0 && w.data[last] != '{' && w.data[last] != '[' {
		w.data = append(w.data, ',')
	}
	if name != "" {
		w.data = append(append(append(w.data, '"'), name...), '"', ':')
	}
}

func (w *jsonWriter) openContainer(name string, delimiter byte) {
	const usualItemBytes = 4 << 10
	if last := len(w.data) - 1; w.flush != nil && last >= maxBufferedPageBytes {
		if w.flushErr == nil {
			w.flushErr = w.flush(w.data[:last])
		}
		w.data = append(w.data[:0], w.data[last]) // startValue reads the last byte.
	}
	if cap(w.data)-len(w.data) < usualItemBytes {
		w.data = slices.Grow(w.data, len(w.data)+2*usualItemBytes) // append would grow it by only a quarter.
	}
	w.startValue(name)
	w.data = append(w.data, delimiter)
}

func (w *jsonWriter) closeContainer(delimiter byte) { w.data = append(w.data, delimiter) }

func (w *jsonWriter) addID(name string, id object.ID) {
	w.startValue(name)
	w.data = append(hex.AppendEncode(append(w.data, '"'), id.Bytes()), '"')
}

func addString[Text string | []byte](w *jsonWriter, name string, text Text) {
	w.startValue(name)
	w.data, _ = jsontext.AppendQuote(w.data, text) // The error reports that invalid UTF-8 was replaced.
}

func (w *jsonWriter) addNumber(name string, number int) {
	w.startValue(name)
	w.data = strconv.AppendInt(w.data, int64(number), 10)
}

// addFlag adds nothing for false.
func (w *jsonWriter) addFlag(name string, isSet bool) {
	if isSet {
		w.startValue(name)
		w.data = append(w.data, "true"...)
	}
}

// addObjects adds an array with one object for each of items.
func addObjects[Item any](w *jsonWriter, name string, items []Item, addMembers func(index int, item Item)) {
	w.openContainer(name, '[')
	for index := 0; index < len(items) && w.flushErr == nil; index++ {
		w.openContainer("", '{')
		addMembers(index, items[index])
		w.closeContainer('}')
	}
	w.closeContainer(']')
}
