package renames

import (
	"bytes"
	"io"
	"math/bits"
)

// fingerprint describes a content by its spans, each of which ends with a newline or at maxSpanLength.
type fingerprint struct {
	size  int64
	spans []spanGroup
}

// spanGroup is the total length of the spans with one hash.
type spanGroup struct{ hash, length uint32 }

// spanHasher computes and compares fingerprints. In text it omits the carriage return of each CRLF.
type spanHasher struct {
	// lengthByHash is all zeros between calls of computeFingerprint and countSharedBytes.
	lengthByHash *[spanHashModulus]uint32

	fingerprint
	isText, hasPendingReturn bool
	spanHash                 uint64
	spanLength               uint32
	// The first pendingCount of pending are not in lengthByHash yet.
	pending      [256]spanGroup
	pendingCount int
}

var carriageReturn = []byte{'\r'}

func (h *spanHasher) computeFingerprint(content io.WriterTo, isText bool) (fingerprint, error) {
	if *h = (spanHasher{lengthByHash: h.lengthByHash, isText: isText}); h.lengthByHash == nil {
		h.lengthByHash = new([spanHashModulus]uint32)
	}
	size, err := content.WriteTo(h)
	if h.size = size; h.hasPendingReturn {
		h.addBytes(carriageReturn)
	}
	if h.spanLength > 0 {
		h.addSpan(h.spanHash, h.spanLength)
	}
	h.groupPendingSpans()
	for index, span := range h.spans {
		h.spans[index].length, h.lengthByHash[span.hash] = h.lengthByHash[span.hash], 0
	}
	return h.fingerprint, err
}

func (h *spanHasher) Write(data []byte) (int, error) {
	if !h.isText {
		h.addBytes(data)
	}
	for rest := data; h.isText && len(rest) > 0; {
		if h.hasPendingReturn && rest[0] != '\n' {
			h.addBytes(carriageReturn)
		}
		var text []byte
		text, rest, h.hasPendingReturn = bytes.Cut(rest, carriageReturn)
		h.addBytes(text)
	}
	return len(data), nil
}

func (h *spanHasher) addBytes(data []byte) {
	hash, length := h.spanHash, h.spanLength
	for _, value := range data {
		hash, length = bits.RotateLeft64(hash, 7)+uint64(value)<<32, length+1
		if value == '\n' || length == maxSpanLength {
			h.addSpan(hash, length)
			hash, length = 0, 0
		}
	}
	h.spanHash, h.spanLength = hash, length
}

func (h *spanHasher) addSpan(fullHash uint64, length uint32) {
	hash := (uint32(fullHash>>32) + uint32(fullHash)*0x61) % spanHashModulus
	h.pending[h.pendingCount] = spanGroup{hash, length}
	if h.pendingCount++; h.pendingCount == len(h.pending) {
		h.groupPendingSpans()
	}
}

// groupPendingSpans has no branch that depends on lengthByHash, so its cache misses overlap.
func (h *spanHasher) groupPendingSpans() {
	spans, count := h.spans, len(h.spans)
	spans = append(spans, h.pending[:h.pendingCount]...)
	for _, span := range spans[count:] {
		oldLength := h.lengthByHash[span.hash]
		spans[count], h.lengthByHash[span.hash] = span, oldLength+span.length
		count += int((uint64(oldLength) - 1) >> 63) // 1 if oldLength is 0.
	}
	h.spans, h.pendingCount = spans[:count], 0
}

// countSharedBytes compares two results of computeFingerprint.
func (h *spanHasher) countSharedBytes(source, destination fingerprint) (sharedBytes int64) {
	for _, span := range source.spans {
		h.lengthByHash[span.hash] = span.length
	}
	for _, span := range destination.spans {
		sharedBytes += int64(min(span.length, h.lengthByHash[span.hash]))
	}
	for _, span := range source.spans {
		h.lengthByHash[span.hash] = 0
	}
	return sharedBytes
}
