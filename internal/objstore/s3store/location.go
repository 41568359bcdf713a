package s3store

import (
	"cmp"
	"context"
	"fmt"
	"strings"
)

// NormalizeURL returns one spelling for all URLs of a bucket and prefix. It returns an invalid one unchanged.
func NormalizeURL(storeURL string) string {
	bucket, keyPrefix, err := parseStoreURL(storeURL)
	if err != nil {
		return storeURL
	}
	return strings.TrimSuffix("s3://"+bucket+"/"+keyPrefix, "/")
}

// ResolveLocation returns options with a normalized URL, and with the Endpoint and Region that the AWS
// configuration supplies, so that they name the same bucket on a machine with another configuration.
func ResolveLocation(ctx context.Context, options Options) (Options, error) {
	awsConfig, err := loadAWSConfig(ctx, options, credentialSourceTimeout)
	if err != nil {
		return options, fmt.Errorf("load the AWS configuration: %w", err)
	}
	options.URL, options.Region = NormalizeURL(options.URL), cmp.Or(awsConfig.Region, defaultRegion)
	options.Endpoint = cmp.Or(options.Endpoint, getConfiguredEndpoint(ctx, awsConfig))
	return options, nil
}
