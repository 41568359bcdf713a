package main

import (
	"context"

	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/s3store"
	"github.com/veltrane/packlog/internal/process/exitcode"
)

// storeFlags is embedded by the commands that use the bucket.
type storeFlags struct {
	Store      string `required:"" placeholder:"s3://BUCKET/PREFIX" help:"Bucket and key prefix that hold all state."`
	S3Endpoint string `name:"s3-endpoint" placeholder:"URL" help:"Endpoint of an S3-compatible store. The default is AWS."`
}

// openNode returns a node on the bucket. It sends no request. observeStore may be nil.
func (f *storeFlags) openNode(ctx context.Context, options node.Options, observeStore func(objstore.Observation)) (*node.Node, error) {
	options.Clock = new(objstore.Clock)
	store, err := s3store.Open(ctx, s3store.Options{URL: f.Store, Endpoint: f.S3Endpoint, Clock: options.Clock, Observe: observeStore})
	if err != nil {
		return nil, withExitCode(exitcode.Usage, err)
	}
	return node.New(store, options)
}
