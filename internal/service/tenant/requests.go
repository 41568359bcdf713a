package tenant

import (
	"encoding/binary"
	"encoding/hex"
	"time"

	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// requestEntrySize covers an ID and a Unix time.
	requestEntrySize = 16
	maxRequestCount  = 64
)

// RequestList holds the latest keyed requests that changed one namespace, oldest first, in hexadecimal. It is a string, so that Settings is comparable.
type RequestList string

// AddRequest returns l with id, which may be 0, and without the expired requests. isCopy means that l has id.
func (l RequestList) AddRequest(id repostate.RequestID, now time.Time) (_ RequestList, isCopy bool) {
	entries, _ := hex.DecodeString(string(l))
	var kept []byte
	for ; len(entries) >= requestEntrySize; entries = entries[requestEntrySize:] {
		if now.Sub(time.Unix(int64(binary.BigEndian.Uint64(entries[8:])), 0)) > commit.RequestLifetime {
			continue
		}
		if binary.BigEndian.Uint64(entries) == uint64(id) {
			return l, true
		}
		kept = append(kept, entries[:requestEntrySize]...)
	}
	if id != 0 {
		kept = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(kept, uint64(id)), uint64(now.Unix()))
	}
	return RequestList(hex.EncodeToString(kept[max(len(kept)-maxRequestCount*requestEntrySize, 0):])), false
}
