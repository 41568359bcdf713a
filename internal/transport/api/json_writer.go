package api

import (
	"encoding/hex"
	"net/http"
	"slices"
	"strconv"
	"sync"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/veltrane/packlog/internal/git/object"
)

// maxPooledBodyBytes is the largest buffer that a later response reuses.
const maxPooledBodyBytes = 4 << 20

// jsonWriter encodes the items of long pages, for which reflection and a string
// for each field would cost more CPU time than git: see journal/read-cpu.md.
type jsonWriter struct{ data []byte }

var jsonWriters = sync.Pool{New: func() any { return new(jsonWriter) }}

// writePage responds with an object that has the members of addMembers, and link.
func (c *call) writePage(link pageLink, addMembers func(*jsonWriter) error) error {
	w := jsonWriters.Get().(*jsonWriter)
	w.data = append(w.data[:0], '{')
	if err := addMembers(w); err != nil {
		return err
	}
	if link.NextCursor != "" {
		addString(w, "next_cursor", link.NextCursor)
	}
	w.data = append(w.data, "}\n"...)
	c.writeEncoded(http.StatusOK, w.data)
	if cap(w.data) <= maxPooledBodyBytes {
		jsonWriters.Put(w)
	}
	return nil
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
	for index, item := range items {
		w.openContainer("", '{')
		addMembers(index, item)
		w.closeContainer('}')
	}
	w.closeContainer(']')
}
