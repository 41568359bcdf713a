// Package s3store implements objstore.Store on the S3 API. It uses the AWS SDK
// for credentials and signatures and net/http for requests; see
// journal/s3-client.md.
package s3store

import (
	"cmp"
	"context"
	"fmt"
	"net"

	"github.com/aws/aws-sdk-go-v2/aws"

	"github.com/veltrane/packlog/internal/objstore"
)

const defaultRegion = "us-east-1"

// Options selects a bucket. Only URL is required.
type Options struct {
	// URL has the form s3://BUCKET or s3://BUCKET/PREFIX.
	URL string
	// Endpoint is the URL of an S3-compatible store. It defaults to the AWS configuration's, and then to AWS S3.
	Endpoint string
	// Addressing is "path" or "virtual-hosted". If it is empty or "auto", only a store without an Endpoint is virtual-hosted.
	Addressing string
	// Encryption is "sse-s3" or "sse-kms". If it is empty, the bucket's default applies.
	Encryption string
	// KMSKeyID selects the key of "sse-kms", which it implies.
	KMSKeyID string
	// Region defaults to the AWS configuration's, and then to us-east-1.
	Region string
	// Credentials defaults to the AWS SDK's credential chain.
	Credentials aws.CredentialsProvider
	// AWSProfile selects a profile of the AWS configuration files, in place of AWS_PROFILE.
	AWSProfile string
	// ProfileName names the store's objstore.Profile. If it is empty or "auto", the client recognizes the store.
	ProfileName string
	// Clock dates the signatures, and gets a sample from every answer. Nil selects a private one.
	Clock *objstore.Clock
	// Observe is called after every attempt of every request.
	Observe func(objstore.Observation)
	// Monitor, if not nil, observes every attempt too.
	Monitor *objstore.Monitor
	// Limiter limits every attempt. Nil selects a private one.
	Limiter *objstore.Limiter
	// DisableHedging makes request counts and latencies exact. It is off because
	// hedging cuts the latency tail; turn it on to measure or test the store
	// itself. See journal/store-hedging.md.
	DisableHedging bool
	// DisableGuard omits the objstore.Guard, for a caller that diagnoses an unsuitable store.
	DisableGuard bool
}

// Open returns the store that options selects, with retries and hedging. It
// sends no request.
func Open(ctx context.Context, options Options) (objstore.Store, error) {
	client, err := newClient(ctx, options)
	if err != nil {
		return nil, err
	}
	var store objstore.Store = client
	if options.Observe != nil {
		store = objstore.WithObserver(store, options.Observe)
	}
	if options.Monitor != nil {
		store = options.Monitor.Wrap(store)
	}
	if !options.DisableGuard {
		client.guard = new(objstore.Guard)
		store = client.guard.Wrap(store)
	}
	if !options.DisableHedging {
		store = objstore.WithHedging(store)
	}
	return client.retrier.Wrap(cmp.Or(options.Limiter, objstore.NewLimiter()).Wrap(store)), nil
}

func newClient(ctx context.Context, options Options) (*client, error) {
	bucket, keyPrefix, err := parseStoreURL(options.URL)
	if err != nil {
		return nil, err
	}
	awsConfig, err := loadAWSConfig(ctx, options, credentialSourceTimeout)
	if err != nil {
		return nil, fmt.Errorf("load the AWS configuration: %w", err)
	}
	region := cmp.Or(awsConfig.Region, defaultRegion)
	bucketURL, err := resolveBucketURL(cmp.Or(options.Endpoint, getConfiguredEndpoint(ctx, awsConfig)), region, bucket, options.Addressing)
	if err != nil {
		return nil, err
	}
	encryptionHeader, err := buildEncryptionHeader(options.Encryption, options.KMSKeyID)
	if err != nil {
		return nil, err
	}
	userAgent := "packlog"
	if awsConfig.AppID != "" {
		userAgent += " app/" + awsConfig.AppID
	}
	c := &client{
		bucketURL:        *bucketURL,
		keyPrefix:        keyPrefix,
		region:           region,
		userAgent:        []string{userAgent},
		encryptionHeader: encryptionHeader,
		credentials:      awsConfig.Credentials,
		transport:        newPriorityTransport(awsConfig, bucketURL, net.DefaultResolver.LookupNetIP),
		stallTimeout:     defaultStallTimeout,
		confirmedObjects: newConfirmedObjectCache(),
		clock:            cmp.Or(options.Clock, new(objstore.Clock)),
	}
	return c, c.profile.configure(options.ProfileName, bucketURL.Hostname())
}
