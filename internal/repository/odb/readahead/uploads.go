package readahead

import (
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

// maxSentUploadBytes limits the uploads that a fetch loads whole before it has planned its response.
const maxSentUploadBytes = 8 << 20

// ListUploadSpans returns what a fetch loads of the uploads whose objects it sends, and of those whose commits it only walks.
func ListUploadSpans(sent, walked []*storedpack.Pack, needsBlobs bool) (spans []blockcache.Span) {
	remainingBytes := int64(maxSentUploadBytes)
	for _, stored := range sent {
		if file := stored.GetFileSpan(); needsBlobs && file.Length <= remainingBytes {
			spans, remainingBytes = append(spans, file), remainingBytes-file.Length
		} else {
			spans = append(spans, listEndSpans(stored, busyUploadEndBytes)...)
		}
	}
	for _, stored := range walked {
		if spans = append(spans, stored.GetTrailerSpan()); stored.Graph == nil { // The commits are the first entries.
			spans = append(spans, stored.GetPackSpan().Slice(0, 1))
		}
	}
	return spans
}
