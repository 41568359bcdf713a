package s3store

import (
	"net/http"
	"regexp"
	"strings"
	"sync/atomic"

	"github.com/veltrane/packlog/internal/objstore"
)

var (
	// awsHostSyntax matches the endpoints of S3, but not those of load balancers or virtual machines in AWS.
	awsHostSyntax = regexp.MustCompile(`(^|\.)s3(-fips)?(\.dualstack)?(\.[a-z]+(-[a-z]+)+-[0-9]+)?(\.vpce)?\.amazonaws\.(com|com\.cn|eu)$`)
	// minioHostIDSyntax identifies MinIO behind a proxy that replaces the Server header. The host ID of AWS is in base64.
	minioHostIDSyntax = regexp.MustCompile(`^[0-9a-f]{64}$`)
	// cephRequestIDSyntax identifies Ceph's gateway, which sends no Server header by default.
	cephRequestIDSyntax = regexp.MustCompile(`^tx[0-9a-f]{21}-[0-9a-f]{10}-`)
)

// EmbeddedServerName is the Server header of the stores for development.
const EmbeddedServerName = "packlog-dev"

// profileResolver holds the profile of a store: the named one, else that of the endpoint's
// host, else that of the response headers. The zero value has no name and no host.
type profileResolver struct {
	// recognized is nil while the store is unknown. It is set at most once.
	recognized atomic.Pointer[objstore.Profile]
}

// configure takes the Options.ProfileName, and the host of the endpoint.
// Only the host identifies AWS, because other stores imitate its Server header.
func (r *profileResolver) configure(name, host string) error {
	switch host = strings.ToLower(host); {
	case !isAuto(name):
		profile, err := objstore.FindProfile(name)
		if err != nil {
			return err
		}
		r.recognized.Store(&profile)
	case awsHostSyntax.MatchString(host):
		r.recognized.Store(&objstore.AWSProfile)
	case strings.HasSuffix(host, ".r2.cloudflarestorage.com"):
		r.recognized.Store(&objstore.R2Profile)
	}
	return nil
}

// observeResponse runs before the caller of a request sees its result.
func (r *profileResolver) observeResponse(header http.Header) {
	switch {
	case r.recognized.Load() != nil:
	case isFromMinIO(header):
		r.recognized.CompareAndSwap(nil, &objstore.MinIOProfile)
	case header.Get("Server") == "VERSITYGW":
		r.recognized.CompareAndSwap(nil, &objstore.VersityProfile)
	case cephRequestIDSyntax.MatchString(header.Get("X-Amz-Request-Id")):
		r.recognized.CompareAndSwap(nil, &objstore.CephProfile)
	case header.Get("Server") == EmbeddedServerName:
		r.recognized.CompareAndSwap(nil, &objstore.GenericProfile)
	}
}

// GetProfile implements objstore.Store.
func (c *client) GetProfile() objstore.Profile {
	if profile := c.profile.recognized.Load(); profile != nil {
		return *profile
	}
	return objstore.UnknownProfile
}

// isMinIO takes the header of a response. A proxy may hide that of MinIO, and the operator then names the profile.
func (c *client) isMinIO(header http.Header) bool {
	name := c.GetProfile().Name
	return name == objstore.MinIOProfile.Name || name == objstore.PatchedMinIOProfile.Name || isFromMinIO(header)
}

func isFromMinIO(header http.Header) bool {
	return strings.HasPrefix(header.Get("Server"), "MinIO") || minioHostIDSyntax.MatchString(header.Get("X-Amz-Id-2"))
}

// isAuto reports whether the value of an option leaves the choice to the client.
func isAuto(value string) bool { return value == "" || strings.EqualFold(value, "auto") }
