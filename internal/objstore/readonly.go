package objstore

import (
	"context"
	"fmt"
)

// WithoutWrites returns a Store that passes Get and List to store, and fails every other call.
func WithoutWrites(store Store) Store {
	return Intercept(store, func(ctx context.Context, request Request, send Sender) (Response, error) {
		if request.Kind != KindGet && request.Kind != KindList {
			return Response{}, fmt.Errorf("%s %s: the store was opened read-only", request.Kind, request.Key)
		}
		return send(ctx)
	})
}
