package main

import (
	"context"
	"log/slog"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/s3store"
	"github.com/veltrane/packlog/internal/process/exitcode"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repolog"
)

// storeFlags is embedded by the commands that use the bucket.
type storeFlags struct {
	Store      string `required:"" placeholder:"s3://BUCKET/PREFIX" help:"Bucket and key prefix that hold all state."`
	S3Endpoint string `name:"s3-endpoint" placeholder:"URL" help:"Endpoint of an S3-compatible store. The default is AWS."`
}

// bucket is the layers through which a process reads and writes repositories.
type bucket struct {
	store        objstore.Store
	clock        *objstore.Clock
	objects      *odb.Cache
	logs         *repolog.Client
	repositories *repository.Manager
}

// bucketOptions configures each layer of a bucket. The zero value is valid.
type bucketOptions struct {
	observeStore func(objstore.Observation)
	objects      odb.CacheOptions
	logs         repolog.Options
	repositories repository.Options
}

// openBucket returns a bucket for a command that runs once. It sends no request.
func (f *storeFlags) openBucket(ctx context.Context) (*bucket, error) {
	return f.openBucketWithCache(ctx, odb.DefaultMemoryBytes)
}

func (f *storeFlags) openBucketWithCache(ctx context.Context, memoryBytes int64) (*bucket, error) {
	return f.openBucketWithOptions(ctx, bucketOptions{
		objects: odb.CacheOptions{MemoryBytes: memoryBytes},
		logs:    repolog.Options{Logger: slog.New(slog.DiscardHandler)},
	})
}

func (f *storeFlags) openBucketWithOptions(ctx context.Context, options bucketOptions) (*bucket, error) {
	clock := new(objstore.Clock)
	store, err := s3store.Open(ctx, s3store.Options{URL: f.Store, Endpoint: f.S3Endpoint, Clock: clock, Observe: options.observeStore})
	if err != nil {
		return nil, withExitCode(exitcode.Usage, err)
	}
	objects, err := odb.NewCache(store, options.objects)
	if err != nil {
		return nil, err
	}
	options.logs.OnPackRead, options.logs.ReadWallClock = objects.Seed, clock.ReadTime
	logs := repolog.NewClient(store, options.logs)
	repositories := repository.NewManager(logs, objects, options.repositories)
	return &bucket{store: store, clock: clock, objects: objects, logs: logs, repositories: repositories}, nil
}

func (b *bucket) close() {
	b.repositories.Close()
	b.logs.Close()
	b.objects.Close()
}
