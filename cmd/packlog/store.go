package main

import (
	"context"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/s3store"
)

// storeFlags is embedded by the commands that use the bucket.
type storeFlags struct {
	Store      string `required:"" placeholder:"s3://BUCKET/PREFIX" help:"Bucket and key prefix that hold all state."`
	S3Endpoint string `name:"s3-endpoint" placeholder:"URL" help:"Endpoint of an S3-compatible store. The default is AWS."`
}

// openStore sends no request. clock and observe may be nil.
func (f *storeFlags) openStore(ctx context.Context, clock *objstore.Clock, observe func(objstore.Observation)) (objstore.Store, error) {
	store, err := s3store.Open(ctx, s3store.Options{URL: f.Store, Endpoint: f.S3Endpoint, Clock: clock, Observe: observe})
	return store, withExitCode(exitUsage, err)
}
