package objstore

// minAttemptCount keeps a few throttled attempts from counting as a high share.
const minAttemptCount = 8

// attemptCounts counts the attempts that the store has answered or throttled.
type attemptCounts struct{ total, throttled float64 }

func (c *attemptCounts) addAttempt(isThrottled bool) {
	c.total++
	if isThrottled {
		c.throttled++
	}
}

func (c *attemptCounts) getThrottledShare() float64 {
	return c.throttled / max(c.total, minAttemptCount)
}
