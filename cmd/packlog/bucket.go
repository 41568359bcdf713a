package main

import (
	"cmp"
	"context"

	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/s3store"
	"github.com/veltrane/packlog/internal/process/exitcode"
	"github.com/veltrane/packlog/internal/transport/webhook"
)

// connectionFlags selects one store. A command with a second store embeds it again, with a prefix.
type connectionFlags struct {
	Store        string `required:"" placeholder:"s3://BUCKET/PREFIX" help:"Bucket and key prefix that hold all state."`
	S3Endpoint   string `name:"s3-endpoint" placeholder:"URL" help:"Endpoint of an S3-compatible store. The default is AWS."`
	S3Addressing string `name:"s3-addressing" default:"auto" help:"Where a URL has the bucket: path or virtual-hosted. auto selects path with an endpoint."`
	S3Encryption string `name:"s3-encryption" placeholder:"MODE" help:"Encryption to request for each object: sse-s3 or sse-kms. The default is the bucket's."`
	S3KMSKeyID   string `name:"s3-kms-key-id" placeholder:"ARN" help:"KMS key for sse-kms, which it implies."`
	StoreProfile string `default:"auto" help:"Defects to defend against: aws, ceph, generic, minio, minio-patched, r2, unknown or versitygw. auto recognizes the store."`
}

// completeOptions returns options with the values of f.
func (f *connectionFlags) completeOptions(options s3store.Options) s3store.Options {
	options.URL, options.Endpoint, options.Addressing = f.Store, f.S3Endpoint, f.S3Addressing
	options.Encryption, options.KMSKeyID, options.ProfileName = f.S3Encryption, f.S3KMSKeyID, f.StoreProfile
	return options
}

// durabilityFlags is embedded by the commands that test whether the store is suitable.
type durabilityFlags struct {
	StoreIsDurable bool `help:"State that the store syncs each write before it acknowledges it. Required for MinIO and versitygw, which by default do not."`
}

// storeFlags is embedded by the commands that use the bucket.
type storeFlags struct {
	connectionFlags
	ManifestInKey bool `default:"true" negatable:"" help:"Repeat a push's manifest, with its ref names and actor, in the key of its upload. That saves a contended push one round trip."`
	// isReadOnly makes openNode refuse every write, also the checkpoints that a reader of a log would store or delete.
	isReadOnly bool
}

// openNode returns a node on the bucket. Only a server has observers.
// For any other command that writes, it checks that no restore is unfinished.
func (f *storeFlags) openNode(ctx context.Context, options node.Options, observers *s3store.Options) (*node.Node, error) {
	options.Clock = cmp.Or(options.Clock, new(objstore.Clock))
	options.Logs.GetStartTime, options.Logs.IsShortLived = options.Clock.GetStartTime, observers == nil
	options.Logs.ManifestInBodyOnly = !f.ManifestInKey
	options.Maintenance.Location = s3store.NormalizeURL(f.Store)
	options.Webhooks = cmp.Or(options.Webhooks, new(webhook.Options))
	storeOptions := f.completeOptions(*cmp.Or(observers, new(s3store.Options)))
	storeOptions.Clock = options.Clock
	store, err := s3store.Open(ctx, storeOptions)
	if err != nil {
		return nil, withExitCode(exitcode.Usage, err)
	}
	if f.isReadOnly {
		store = objstore.WithoutWrites(store)
	} else if observers == nil {
		if err := checkRestoreFinished(ctx, store); err != nil {
			return nil, err
		}
	}
	return node.New(store, options)
}
