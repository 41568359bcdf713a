package repolog

import (
	"context"
	"errors"
	"fmt"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// MaxLoadedRefCount is the number of refs up to which an instance checks a push's old values before it uploads the push.
const MaxLoadedRefCount = defaultMaxInlineRefCount

// ReadSlotCopies returns, by slot, the bytes that the tail holds. They are those
// of the log only up to a slot that the caller has compared with the log.
func (l *Log) ReadSlotCopies(ctx context.Context) (map[uint64][]byte, error) {
	data, err := l.ReadDerivedObject(ctx, keys.GetTailKey(l.name), objstore.Range{})
	if err != nil && !errors.Is(err, objstore.ErrNotFound) && !errors.Is(err, repostate.ErrDamaged) {
		return nil, fmt.Errorf("read the tail of %s: %w", l.name, err)
	}
	tail, copies := decodeTail(data, l.name), map[uint64][]byte{}
	for index, frame := range tail.frames {
		copies[tail.lastSlot-uint64(index)] = frame
	}
	return copies, nil
}
