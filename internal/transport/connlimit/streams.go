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
	return c == nil || c.chargeStreamWithin(c.listener.maxStreamBytes, byteCount, waitForClose)
}

// ChargeEmptyResponse is ChargeStream with half as much again, for a response without a body. Only a blocked socket delays that.
func (c *Connection) ChargeEmptyResponse(byteCount int64, waitForClose func()) bool {
	return c == nil || c.chargeStreamWithin(c.listener.maxStreamBytes*3/2, byteCount, waitForClose)
}

func (c *Connection) chargeStreamWithin(maxBytes, byteCount int64, waitForClose func()) bool {
	releaseStream := func() {
		c.streamCount.Add(-1)
		c.listener.streamBytes.Add(-byteCount)
	}
	streamCount, streamBytes := c.streamCount.Add(1), c.listener.streamBytes.Add(byteCount)
	if streamCount > minStreamCount && streamBytes > maxBytes {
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

// MayRefuseResponse predicts, for a running request, whether ChargeResponse will refuse byteCount. c may be nil.
func (c *Connection) MayRefuseResponse(byteCount int64) bool {
	return c.IsMultiplexed() && c.listener.responseBytes.Load()+byteCount+connectionSlotBytes > c.listener.maxResponseBytes
}

// IsMultiplexed reports whether c has more than minStreamCount running requests and undelivered responses. c may be nil.
func (c *Connection) IsMultiplexed() bool {
	if c == nil {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return int64(c.requestCount)+c.responseCount.Load() > minStreamCount
}

// addResponses applies a countChange of 1 or -1. A connection that has responses is charged too.
func (c *Connection) addResponses(countChange, byteCount int64) (responseCount, responseBytes int64) {
	if responseCount = c.responseCount.Add(countChange); responseCount == max(countChange, 0) {
		byteCount += connectionSlotBytes
	}
	return responseCount, c.listener.responseBytes.Add(countChange * byteCount)
}
