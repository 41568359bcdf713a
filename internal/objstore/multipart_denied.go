package objstore

import "errors"

// ErrMultipartCleanupDenied reports that the store has refused a request of Store.AbortMultipartUploads with AccessDenied.
var ErrMultipartCleanupDenied = errors.New("access denied: allow s3:ListBucketMultipartUploads and s3:AbortMultipartUpload")
