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

// ReadSlotCopies returns, by slot, the stored bytes of the slots that the writer of the tail had applied.
// It omits the tail's last slot, which was only a proposal. The caller must compare the copies with the log.
func (l *Log) ReadSlotCopies(ctx context.Context) (map[uint64][]byte, error) {
	data, err := l.ReadDerivedObject(ctx, keys.GetTailKey(l.name), objstore.Range{})
	if err != nil && !errors.Is(err, objstore.ErrNotFound) && !errors.Is(err, repostate.ErrDamaged) {
		return nil, fmt.Errorf("read the tail of %s: %w", l.name, err)
	}
	tail, copies := decodeTail(data, l.name), map[uint64][]byte{}
	for index := 1; index < len(tail.frames); index++ {
		copies[tail.lastSlot-uint64(index)] = tail.frames[index]
	}
	return copies, nil
}
