package connlimit

const (
	// streamShare is the reciprocal of the share of the memory limit for ChargeStream.
	streamShare = 8
	// minStreamCount streams of each connection pass ChargeStream, so that other connections cannot fail a health check.
	minStreamCount = 2
)

// ChargeStream charges byteCount for an HTTP/2 stream that admission does not see, until
// waitForClose returns. It returns false if the caller must reset the stream. c may be nil.
func (c *Connection) ChargeStream(byteCount int64, waitForClose func()) bool {
	if c == nil {
		return true
	}
	releaseStream := func() {
		c.streamCount.Add(-1)
		c.listener.streamBytes.Add(-byteCount)
	}
	streamCount, streamBytes := c.streamCount.Add(1), c.listener.streamBytes.Add(byteCount)
	if streamCount > minStreamCount && streamBytes > c.listener.maxStreamBytes {
		releaseStream()
		return false
	}
	go func() {
		waitForClose()
		releaseStream()
	}()
	return true
}
