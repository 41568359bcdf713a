// Package gateway embeds versitygw, an S3 store over a local directory.
package gateway

// Options configures Serve.
type Options struct {
	// Directory holds one sub-directory per bucket.
	Directory string
	// Bucket is created if it is absent.
	Bucket               string
	Listen               string
	Region               string
	AccessKey, SecretKey string
	// HealthPath answers 200 without authentication.
	HealthPath string
	// Sync makes acknowledged writes survive a power loss, and not only a crash of the process.
	Sync bool
}
