package objstore

import "context"

type writeCheckKey struct{}

// WithWriteCheck returns a context in which Put, and Create of the S3 client, call check directly before each request that stores data: every attempt,
// hedge and step of a multipart upload. An error of check ends the Put. check must be safe for concurrent use.
func WithWriteCheck(ctx context.Context, check func() error) context.Context {
	return context.WithValue(ctx, writeCheckKey{}, check)
}

// RunWriteCheck returns the error of the check that WithWriteCheck has added to ctx, if any.
func RunWriteCheck(ctx context.Context) error {
	if check, isSet := ctx.Value(writeCheckKey{}).(func() error); isSet {
		return check()
	}
	return nil
}
