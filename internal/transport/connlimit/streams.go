package connlimit

const (
	// streamShare is the reciprocal of the share of the memory limit for ChargeStream.
	streamShare = 8
	// responseShare is that for ChargeResponse.
	responseShare = 8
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

// ChargeResponse is ChargeStream for a successful response whose handler has returned, from a separate
// share. Only a response within that share may be protected by EndRequest, which bounds their connections too.
func (c *Connection) ChargeResponse(byteCount int64, waitForClose func()) (isAccepted, isWithinShare bool) {
	if c == nil {
		return true, true
	}
	responseCount, responseBytes := c.addResponses(1, byteCount)
	isWithinShare = responseBytes <= c.listener.maxResponseBytes
	if responseCount > minStreamCount && !isWithinShare {
		c.addResponses(-1, byteCount)
		return false, false
	}
	go func() {
		waitForClose()
		c.addResponses(-1, byteCount)
	}()
	return true, isWithinShare
}

// addResponses applies a countChange of 1 or -1. A connection that has responses is charged too.
func (c *Connection) addResponses(countChange, byteCount int64) (responseCount, responseBytes int64) {
	if responseCount = c.responseCount.Add(countChange); responseCount == max(countChange, 0) {
		byteCount += connectionSlotBytes
	}
	return responseCount, c.listener.responseBytes.Add(countChange * byteCount)
}
