package packreader

import (
	"context"
	"fmt"
)

// MinContentLimit is the size up to which an object is inflated under any limit of WithContentLimit.
const MinContentLimit = 512 << 10

// ContentLimitError reports a read that would inflate an object or a delta base above the limit of WithContentLimit.
type ContentLimitError struct{ Size int64 }

func (e *ContentLimitError) Error() string {
	return fmt.Sprintf("no memory is reserved for an object of %d bytes", e.Size)
}

type contentLimitKey struct{}

// WithContentLimit returns a context whose reads of whole objects fail with a ContentLimitError, before they inflate more than maxSize bytes at once.
func WithContentLimit(ctx context.Context, maxSize int64) context.Context {
	return context.WithValue(ctx, contentLimitKey{}, maxSize)
}

// checkContentLimit accepts a nil ctx, which is that of a read of a local file.
func (c *deltaChain) checkContentLimit(ctx context.Context) error {
	var size int64
	for index := range c.links {
		size = max(size, c.links[index].row.Size)
	}
	if size <= MinContentLimit || ctx == nil {
		return nil
	}
	if maxSize, isSet := ctx.Value(contentLimitKey{}).(int64); isSet && size > maxSize {
		return &ContentLimitError{Size: size}
	}
	return nil
}
