package clientio

import (
	"context"
	"io"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/git/protocol"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/growstack"
)

const (
	// maxWriteWait is how long one write waits for the client while memory is contended.
	maxWriteWait = 20 * time.Millisecond
	// contentionPollInterval is how often a write that waits for the client checks whether memory has become contended.
	contentionPollInterval = 100 * time.Millisecond
	sendBufferSize         = 64 << 10
	// largeSendBufferSize passes a whole write of a pack to one system call.
	largeSendBufferSize = 128 << 10
)

var (
	sendBuffers      = sync.Pool{New: func() any { return new(make([]byte, sendBufferSize)) }}
	largeSendBuffers = sync.Pool{New: func() any { return new(make([]byte, largeSendBufferSize)) }}
)

// Output writes straight to a client while admission.Memory is nearly idle. Otherwise it waits for the client
// only until that memory is contended. Then what the client has not accepted goes to a
// backlog on disk, so that the producer can finish, or pause, and free its memory.
// One goroutine at a time may call Write and Flush, beside any other method.
type Output struct {
	ctx            context.Context //nolint:containedctx // io.Writer has no context parameter.
	client         io.Writer
	spoolDirectory string

	mutex sync.Mutex
	// senderDone is closed when the goroutine that sends pending and then backlog ends. It is nil if none runs.
	senderDone chan struct{}
	// pending is the unsent part of the argument of the current Write.
	pending []byte
	// backlog is nil unless the client is behind. Its bytes before backlogOffset are sent.
	backlog       *pack.Spool
	backlogOffset int64
	// needsFlush is set by Flush, and by a backlog, whose producer may have ended.
	needsFlush bool
	err        error
}

// NewOutput returns an Output to client, which may have a Flush method. The caller must end with Drain.
func NewOutput(ctx context.Context, spoolDirectory string, client io.Writer) *Output {
	return &Output{ctx: ctx, client: client, spoolDirectory: spoolDirectory}
}

func (o *Output) Write(data []byte) (int, error) {
	admission.Yield(o.ctx)
	if o.mayWaitForClient() {
		return o.client.Write(data)
	}
	if err := o.enqueue(data); err != nil {
		return 0, err
	}
	return len(data), nil
}

// Flush makes the client's buffer reach it, now or after the backlog.
func (o *Output) Flush() error {
	if o.mayWaitForClient() {
		return protocol.FlushOutput(o.client)
	}
	return o.enqueue(nil)
}

// HasBacklog reports whether the client is slower than the producer.
func (o *Output) HasBacklog() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.backlog != nil
}

// Drain waits until the client has accepted everything, or has failed.
func (o *Output) Drain() error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.waitForSender(nil)
	return o.err
}

func (o *Output) mayWaitForClient() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.senderDone == nil && o.err == nil && admission.IsNearlyIdle(o.ctx, admission.Memory)
}

// enqueue does not retain data.
func (o *Output) enqueue(data []byte) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.pending, o.needsFlush = data, o.needsFlush || len(data) == 0
	if o.senderDone == nil && o.err == nil {
		o.senderDone = make(chan struct{})
		go o.runSender(len(data) > sendBufferSize)
		o.waitForSender(time.After(maxWriteWait))
		for o.senderDone != nil && !admission.IsContended(o.ctx, admission.Memory) {
			o.waitForSender(time.After(contentionPollInterval))
		}
	}
	if len(o.pending) > 0 && o.err == nil {
		o.needsFlush = true
		isStored := o.tryExtendBacklog(o.pending)
		if !isStored {
			o.waitForSender(nil) // Without disk space, the producer keeps its memory and waits.
		}
	}
	o.pending = nil
	return o.err
}

func (o *Output) tryExtendBacklog(data []byte) bool {
	return admission.UseSpareDisk(o.ctx, int64(len(data)), func() error {
		if o.backlog == nil {
			o.backlog, o.backlogOffset = pack.NewRequestSpool(o.ctx, o.spoolDirectory), 0
		}
		_, err := o.backlog.Write(data)
		return err
	})
}

// waitForSender unlocks the mutex meanwhile.
func (o *Output) waitForSender(timeout <-chan time.Time) {
	if done := o.senderDone; done != nil {
		o.mutex.Unlock()
		defer o.mutex.Lock()
		select {
		case <-done:
		case <-timeout:
		}
	}
}

// acquireSendBuffer returns a large buffer only if admission.Requests has room for it, since a stalled client keeps it.
func (o *Output) acquireSendBuffer(prefersLarge bool) (_ []byte, release func()) {
	pool, lease := &sendBuffers, admission.OpenEmptyLease(o.ctx, admission.Requests)
	if prefersLarge && admission.IsNearlyIdle(o.ctx, admission.Requests) && lease.TryResize(largeSendBufferSize-sendBufferSize) {
		pool = &largeSendBuffers
	}
	buffer := pool.Get().(*[]byte)
	return *buffer, func() {
		pool.Put(buffer)
		lease.Release()
	}
}

func (o *Output) runSender(prefersLargeBuffer bool) {
	growstack.GrowForHandler()
	buffer, releaseBuffer := o.acquireSendBuffer(prefersLargeBuffer)
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for o.err == nil && (o.hasUnsentBytes() || o.needsFlush) {
		count, err := o.takeUnsentBytes(buffer)
		shouldFlush := o.needsFlush && !o.hasUnsentBytes()
		o.needsFlush = o.needsFlush && !shouldFlush
		o.mutex.Unlock()
		if err == nil {
			_, err = o.client.Write(buffer[:count])
		}
		if err == nil && shouldFlush {
			err = protocol.FlushOutput(o.client)
		}
		o.mutex.Lock()
		o.err = err
	}
	if o.backlog != nil {
		_ = o.backlog.Close() // The content is no longer needed.
	}
	releaseBuffer()
	close(o.senderDone)
	o.senderDone, o.backlog = nil, nil
}

func (o *Output) hasUnsentBacklog() bool {
	return o.backlog != nil && o.backlogOffset < o.backlog.Size()
}

func (o *Output) hasUnsentBytes() bool { return o.hasUnsentBacklog() || len(o.pending) > 0 }

func (o *Output) takeUnsentBytes(buffer []byte) (count int, err error) {
	if !o.hasUnsentBacklog() {
		count = copy(buffer, o.pending)
		o.pending = o.pending[count:]
		return count, nil
	}
	count, err = o.backlog.ReadAt(buffer[:min(int64(len(buffer)), o.backlog.Size()-o.backlogOffset)], o.backlogOffset)
	o.backlogOffset += int64(count)
	return count, err
}
