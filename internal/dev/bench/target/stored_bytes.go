package target

import (
	"cmp"
	"context"
	"errors"

	"github.com/aws/aws-sdk-go-v2/credentials"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/s3store"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// GetStoredBytes returns the size of a repository's keys. It lists them behind the fault proxy, if the cluster's description names the store.
func (c *Cluster) GetStoredBytes(ctx context.Context, name string) (int64, error) {
	description := c.describe()
	environment := description.Env
	endpoint := cmp.Or(description.DirectStoreURL, environment["PACKLOG_S3_ENDPOINT"])
	if endpoint == "" {
		return 0, errors.New("the stored bytes of a running cluster need a --ready-file with the store's endpoint and credentials")
	}
	store, err := s3store.Open(ctx, s3store.Options{
		URL: environment["PACKLOG_STORE"], Endpoint: endpoint, Region: environment["AWS_REGION"], DisableHedging: true, DisableGuard: true,
		Credentials: credentials.NewStaticCredentialsProvider(environment["AWS_ACCESS_KEY_ID"], environment["AWS_SECRET_ACCESS_KEY"], ""),
	})
	if err != nil {
		return 0, err
	}
	return sumRepositoryBytes(ctx, store, name)
}

// sumRepositoryBytes returns the size of the keys of the repository name, under every root and shard.
func sumRepositoryBytes(ctx context.Context, store objstore.Store, name string) (size int64, _ error) {
	roots, err := store.List(ctx, objstore.ListQuery{GroupByDirectory: true})
	if err != nil {
		return 0, err
	}
	for _, root := range roots.Directories {
		for info, err := range objstore.ListAll(ctx, store, objstore.ListQuery{Prefix: root + name}) {
			if err != nil {
				return 0, err
			}
			if owner, _ := keys.ParseRepository(info.Key); string(owner) == name {
				size += info.Size
			}
		}
	}
	return size, nil
}
