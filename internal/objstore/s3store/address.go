package s3store

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/url"
	"regexp"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/config"
)

// passwordSyntax matches "://USER:PASSWORD@". An AWS secret key may contain "/", which url.Parse refuses.
var passwordSyntax = regexp.MustCompile(`://[^/]*:.*@`)

// checkHasNoPassword runs before any error quotes address, which would copy the password into a log.
func checkHasNoPassword(kind, address string) error {
	if passwordSyntax.MatchString(address) {
		return fmt.Errorf("the %s contains credentials: pass them in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY", kind)
	}
	return nil
}

// parseStoreURL splits s3://BUCKET/PREFIX. The key prefix is empty or ends in "/".
func parseStoreURL(storeURL string) (bucket, keyPrefix string, err error) {
	if err := checkHasNoPassword("store URL", storeURL); err != nil {
		return "", "", err
	}
	scheme, path, _ := strings.Cut(strings.TrimSpace(storeURL), "://")
	if !strings.EqualFold(scheme, "s3") || path == "" || path[0] == '/' {
		return "", "", fmt.Errorf("store URL %q does not have the form s3://BUCKET/PREFIX", storeURL)
	}
	segments := strings.FieldsFunc(path, func(character rune) bool { return character == '/' })
	if strings.ContainsAny(segments[0], ":@?# ") {
		return "", "", fmt.Errorf("store URL %q: %q is not a bucket name; a host belongs in the S3 endpoint", storeURL, segments[0])
	}
	for _, segment := range segments[1:] {
		if segment == "." || segment == ".." {
			return "", "", fmt.Errorf("store URL %q has the path segment %q", storeURL, segment)
		}
		keyPrefix += segment + "/"
	}
	return segments[0], keyPrefix, nil
}

// getConfiguredEndpoint follows the SDK's precedence: AWS_ENDPOINT_URL_S3,
// AWS_ENDPOINT_URL, the profile's services section, and its endpoint_url.
func getConfiguredEndpoint(ctx context.Context, awsConfig aws.Config) string {
	if isIgnored, _, _ := config.GetIgnoreConfiguredEndpoints(ctx, awsConfig.ConfigSources); isIgnored {
		return ""
	}
	var endpoints []string
	for _, source := range awsConfig.ConfigSources {
		switch source := source.(type) {
		case config.EnvConfig:
			endpoint, _, _ := source.GetServiceBaseEndpoint(ctx, "S3")
			endpoints = append(endpoints, endpoint, source.BaseEndpoint)
		case config.SharedConfig:
			endpoint, _, _ := source.GetServiceBaseEndpoint(ctx, "S3")
			endpoints = append(endpoints, endpoint, source.BaseEndpoint)
		}
	}
	return cmp.Or(endpoints...)
}

// resolveBucketURL returns the URL of bucket, whose path has no trailing slash. An empty endpoint selects AWS.
func resolveBucketURL(endpoint, region, bucket, addressing string) (*url.URL, error) {
	resolved, err := parseEndpoint(endpoint, region)
	if err != nil {
		return nil, err
	}
	if addressing = strings.ToLower(strings.TrimSpace(addressing)); isAuto(addressing) {
		// S3's wildcard certificate covers only one label.
		if addressing = "path"; endpoint == "" && !strings.Contains(bucket, ".") {
			addressing = "virtual-hosted"
		}
	}
	switch addressing {
	case "path":
		resolved.Path += "/" + bucket
	case "virtual-hosted", "virtual": // The AWS configuration has the short name.
		if net.ParseIP(resolved.Hostname()) != nil {
			return nil, fmt.Errorf("virtual-hosted addressing needs a host name, but the S3 endpoint %q has an IP address", endpoint)
		}
		resolved.Host = bucket + "." + resolved.Host
	default:
		return nil, fmt.Errorf("unknown S3 addressing %q, expected auto, path or virtual-hosted", addressing)
	}
	return resolved, nil
}

func parseEndpoint(endpoint, region string) (*url.URL, error) {
	if endpoint == "" {
		host := "s3." + region + ".amazonaws.com"
		if strings.HasPrefix(region, "cn-") {
			host += ".cn"
		}
		return &url.URL{Scheme: "https", Host: host}, nil
	}
	if err := checkHasNoPassword("S3 endpoint", endpoint); err != nil {
		return nil, err
	}
	parsed, err := url.Parse(strings.TrimSpace(endpoint))
	if err != nil || parsed.Host == "" || (parsed.Scheme != "http" && parsed.Scheme != "https") {
		return nil, fmt.Errorf("S3 endpoint %q does not have the form http://HOST[:PORT] or https://HOST[:PORT]", endpoint)
	}
	return &url.URL{Scheme: parsed.Scheme, Host: parsed.Host, Path: strings.TrimRight(parsed.Path, "/")}, nil
}
