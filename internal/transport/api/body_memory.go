package api

const (
	// memoryPerBodyByte covers a body, the decoder's copy of it, and the decoded files, if all are too short for a fileSpool.
	memoryPerBodyByte = 6
	// memoryPerElement covers the largest decoded element of an array, while its slice grows.
	memoryPerElement = 192
)

// elementCounter is an io.Writer that finds an upper bound of the array elements
// in a JSON document, apart from the first of each array, in constant memory.
type elementCounter struct {
	isInString, isEscaped bool
	// maxCount is the highest value of count, which invalid text after the document could lower.
	count, maxCount int64
}

func (c *elementCounter) Write(data []byte) (int, error) {
	for _, character := range data {
		switch {
		case c.isEscaped:
			c.isEscaped = false
		case character == '"':
			c.isInString = !c.isInString
		case c.isInString:
			c.isEscaped = character == '\\'
		case character == ',' || character == '{':
			c.count++
			c.maxCount = max(c.maxCount, c.count)
		case character == ':': // The preceding character of the other case began a member of an object.
			c.count--
		}
	}
	return len(data), nil
}

// estimateBodyMemory returns the memory that decoding c.body needs.
func (c *call) estimateBodyMemory() int64 {
	return memoryPerBodyByte*c.body.Size() + memoryPerElement*c.bodyElements.maxCount
}
