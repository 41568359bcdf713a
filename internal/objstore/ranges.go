package objstore

import "context"

type rangeSupportKey struct{}

// RequireRangeSupport returns a context whose ranged reads fail if the store answers with the whole object. Other reads slice it.
func RequireRangeSupport(ctx context.Context) context.Context {
	return context.WithValue(ctx, rangeSupportKey{}, true)
}

// IsRangeSupportRequired reports whether ctx derives from RequireRangeSupport.
func IsRangeSupportRequired(ctx context.Context) bool { return ctx.Value(rangeSupportKey{}) != nil }
