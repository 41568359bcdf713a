package connlimit

import (
	"container/list"
	"context"
	"sync"
	"time"
)

// minEvictionAge is the time for which a connection keeps a slot that another waits for.
const minEvictionAge = 2 * time.Second

// slotPool is a semaphore that closes the connection of its oldest holder if it is full.
type slotPool struct {
	capacity int
	// waiterLock orders the callers of acquireSlot, so that each waits for a different holder.
	waiterLock chan struct{}

	mutex sync.Mutex
	// holders has each held *slot, the oldest first.
	holders list.List
}

// slot is one unit of a slotPool. A nil *slot holds nothing.
type slot struct {
	pool       *slotPool
	holder     *Connection
	acquiredAt time.Time
	element    *list.Element
	released   chan struct{}
}

func newSlotPool(capacity int64) *slotPool {
	return &slotPool{capacity: int(max(capacity, 1)), waiterLock: make(chan struct{}, 1)}
}

// acquireSlot waits for at most one holder, so calls of addSlot cannot starve it.
func (p *slotPool) acquireSlot(ctx context.Context, holder *Connection) (*slot, error) {
	select {
	case p.waiterLock <- struct{}{}:
		defer func() { <-p.waiterLock }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	if oldest := p.getOldestIfFull(); oldest != nil {
		select {
		case <-oldest.released:
		case <-time.After(time.Until(oldest.acquiredAt.Add(minEvictionAge))):
			oldest.holder.closeIfHolding(oldest)
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
	return p.addSlot(holder), nil
}

func (p *slotPool) getOldestIfFull() *slot {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.holders.Len() < p.capacity {
		return nil
	}
	return p.holders.Front().Value.(*slot)
}

// addSlot never waits, and may exceed the capacity.
func (p *slotPool) addSlot(holder *Connection) *slot {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	added := &slot{pool: p, holder: holder, acquiredAt: time.Now(), released: make(chan struct{})}
	added.element = p.holders.PushBack(added)
	return added
}

// releaseSlot sets *held to nil.
func releaseSlot(held **slot) {
	if s := *held; s != nil {
		s.pool.mutex.Lock()
		defer s.pool.mutex.Unlock()
		s.pool.holders.Remove(s.element)
		close(s.released)
		*held = nil
	}
}
