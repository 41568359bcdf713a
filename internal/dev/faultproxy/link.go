package faultproxy

import (
	"io"
	"sync"
	"time"
)

const (
	// connectionWindow is the most that one connection has in the queue of its link, like TCP's window.
	connectionWindow = 256 << 10
	// headSize is the size that the link counts for the head of a message.
	headSize = 512
	// linkSlack lets a link make up for the lateness of timers.
	linkSlack = 2 * time.Millisecond
)

// link is one direction of one client's network link, which all of its connections share. It has one queue, in order of arrival.
type link struct {
	mutex     sync.Mutex
	busyUntil time.Time
}

// sendBytes returns once byteCount bytes have passed the queue.
func (l *link) sendBytes(byteCount, bytesPerSecond int64) {
	l.mutex.Lock()
	delay := max(time.Until(l.busyUntil), -linkSlack) + getTransferTime(byteCount, bytesPerSecond)
	l.busyUntil = time.Now().Add(delay)
	l.mutex.Unlock()
	time.Sleep(delay)
}

// clientLinks holds a link for each client and direction. The zero value is ready to use.
type clientLinks struct{ links sync.Map }

type linkKey struct {
	client    string
	isRequest bool
}

// startTransfer sends the first window of a message with a body of bodySize bytes, which is negative if it is unknown.
func (c *clientLinks) startTransfer(key linkKey, bodySize, bytesPerSecond int64) *linkTransfer {
	shared, _ := c.links.LoadOrStore(key, &link{})
	transfer := &linkTransfer{link: shared.(*link), bytesPerSecond: bytesPerSecond, size: headSize + max(bodySize, 0)}
	transfer.waitForBytes(1)
	return transfer
}

// linkTransfer is one message on a link.
type linkTransfer struct {
	link                 *link
	bytesPerSecond, size int64
	// sentCount counts the bytes that have passed the link.
	sentCount int64
}

// waitForBytes returns once the first byteCount bytes of the message have passed the link.
func (t *linkTransfer) waitForBytes(byteCount int64) {
	for t.sentCount < byteCount {
		window := min(max(t.size, byteCount)-t.sentCount, connectionWindow)
		t.link.sendBytes(window, t.bytesPerSecond)
		t.sentCount += window
	}
}

// linkWriter delays each write until its bytes have passed the link.
type linkWriter struct {
	output    io.Writer
	transfer  *linkTransfer
	byteCount int64
}

func (w *linkWriter) Write(data []byte) (int, error) {
	w.byteCount += int64(len(data))
	w.transfer.waitForBytes(w.byteCount)
	return w.output.Write(data)
}

// transferRequest returns once all of request has passed its client's link.
func (c *clientLinks) transferRequest(request *storeRequest, faults *Faults) {
	if faults.ClientBandwidth > 0 {
		transfer := c.startTransfer(linkKey{client: request.client, isRequest: true}, int64(len(request.body)), faults.ClientBandwidth)
		transfer.waitForBytes(transfer.size)
	}
}

// startResponse returns, once the response to request has started to arrive, the wrapper of its output.
func (c *clientLinks) startResponse(request *storeRequest, bodySize int64, faults *Faults) func(io.Writer) io.Writer {
	if faults.ClientBandwidth == 0 {
		return faults.limitBandwidth
	}
	transfer := c.startTransfer(linkKey{client: request.client}, bodySize, faults.ClientBandwidth)
	return func(output io.Writer) io.Writer {
		return faults.limitBandwidth(&linkWriter{output: output, transfer: transfer})
	}
}
