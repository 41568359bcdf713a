package storetest

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
)

// SkewedStore simulates a store whose clock differs from the system's by an adjustable offset. It is safe for concurrent use.
type SkewedStore struct {
	store  objstore.Store
	offset atomic.Int64
	// writeOffsets holds, by key, the offset at its last write.
	writeOffsets sync.Map
}

// NewSkewedStore returns a SkewedStore with an offset of 0.
func NewSkewedStore(store objstore.Store) *SkewedStore { return &SkewedStore{store: store} }

// SetOffset steps the store's clock to the system time plus offset.
func (s *SkewedStore) SetOffset(offset time.Duration) { s.offset.Store(int64(offset)) }

// Connect returns the store for one process, and the Clock that samples its answers.
func (s *SkewedStore) Connect() (objstore.Store, *objstore.Clock) {
	clock := new(objstore.Clock)
	clock.AddSample(time.Now().Add(time.Duration(s.offset.Load())), time.Now())
	return objstore.Intercept(s.store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		response, err := send(ctx)
		offset := time.Duration(s.offset.Load())
		clock.AddSample(time.Now().Add(offset), time.Now())
		if err == nil && (request.Kind == objstore.KindPut || request.Kind == objstore.KindCreate) {
			s.writeOffsets.Store(request.Key, offset)
		}
		for index, info := range response.Page.Objects {
			stored, _ := s.writeOffsets.Load(info.Key)
			writeOffset, _ := stored.(time.Duration)
			response.Page.Objects[index].ModifiedAt = info.ModifiedAt.Add(writeOffset)
		}
		return response, err
	}), clock
}
