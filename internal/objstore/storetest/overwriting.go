package storetest

import (
	"context"

	"github.com/veltrane/packlog/internal/objstore"
)

// IgnoreWriteConditions returns a store whose Create replaces an existing object, as objstore.Profile.MayOverwrite allows.
func IgnoreWriteConditions(store objstore.Store) objstore.Store {
	return objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		if request.Kind == objstore.KindCreate {
			if err := store.Delete(ctx, request.Key); err != nil {
				return objstore.Response{}, err
			}
		}
		return send(ctx)
	})
}
