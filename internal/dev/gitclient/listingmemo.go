package gitclient

import (
	"bytes"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/veltrane/packlog/internal/git/pktline"
)

var listingBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// listingMemo inflates and parses a listing only if its bytes differ from the last one's: see journal/load-generator.md.
type listingMemo struct {
	last atomic.Pointer[parsedListing]
}

type parsedListing struct {
	body []byte
	refs []Ref
}

func (m *listingMemo) readListing(body io.Reader, isGzip bool) ([]Ref, error) {
	received := listingBuffers.Get().(*bytes.Buffer)
	defer listingBuffers.Put(received)
	received.Reset()
	if _, err := received.ReadFrom(body); err != nil {
		return nil, err
	}
	listing := m.last.Load()
	if listing == nil || !bytes.Equal(listing.body, received.Bytes()) {
		listing = &parsedListing{body: bytes.Clone(received.Bytes())}
		err := readPackets(received, isGzip, func(packets *pktline.Reader) (err error) {
			listing.refs, err = readRefs(packets)
			return err
		})
		if err != nil {
			return nil, err
		}
		m.last.Store(listing)
	}
	return slices.Clone(listing.refs), nil
}
