// Package gateway embeds versitygw, an S3 store over a local directory. Its
// objects survive a crash of the process but not a power loss.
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
}
