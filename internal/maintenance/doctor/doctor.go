// Package doctor tests whether a bucket can hold packlog's state, and tells an
// operator what to fix.
package doctor

import (
	"context"
	"errors"

	"github.com/veltrane/packlog/internal/objstore"
)

// Status is the outcome of a check.
type Status string

// A warning costs speed or money. A failure keeps packlog from working.
const (
	StatusOK      Status = "ok"
	StatusWarning Status = "warning"
	StatusFailed  Status = "failed"
	StatusSkipped Status = "skipped"
)

// Finding is the result of one check.
type Finding struct {
	Check  string `json:"check"`
	Status Status `json:"status"`
	Detail string `json:"detail,omitempty"`
	// Fix says what to change after a warning or a failure.
	Fix string `json:"fix,omitempty"`
}

type check struct {
	name string
	run  func(*examination, context.Context) (detail string, err error)
	// severity is the status after an error.
	severity Status
	// isPrerequisite makes a failure skip the later checks.
	isPrerequisite bool
	fix            string
}

var checks = []check{
	{"list", (*examination).checkList, StatusFailed, true, "check the store URL, the endpoint, the region and the credentials, and allow s3:ListBucket on the bucket"},
	{"profile", (*examination).describeProfile, StatusWarning, false, ""},
	{"durability", (*examination).checkDurability, StatusFailed, false, "see docs/stores.md"},
	{"write", (*examination).checkWrite, StatusFailed, true, "allow s3:PutObject under the prefix"},
	{"read", (*examination).checkRead, StatusFailed, true, "allow s3:GetObject under the prefix, and pass Range headers through any proxy"},
	{"key prefixes", (*examination).checkPrefixes, StatusFailed, false, "allow s3:ListBucket, s3:GetObject, s3:PutObject and s3:DeleteObject for every key under the store's prefix"},
	{"clock", (*examination).checkClock, StatusWarning, false, "synchronize this machine's clock: S3 refuses signatures that are 15 minutes off"},
	{"latency", (*examination).checkLatency, StatusWarning, false, "run packlog in the bucket's region: a push takes at least three round trips"},
	{"multipart upload", (*examination).checkMultipartUpload, StatusFailed, false, "use a store with multipart uploads, and allow requests of 16 MiB through any proxy"},
	{"multipart cleanup", (*examination).checkMultipartCleanup, StatusWarning, false, "allow s3:ListBucketMultipartUploads and s3:AbortMultipartUpload, without which incomplete uploads remain and no purge completes"},
	{"delete", (*examination).checkDelete, StatusFailed, true, "allow s3:DeleteObject under the prefix"},
	{"conditional writes", (*examination).checkGuarantees, StatusFailed, false, "use a store that enforces If-None-Match on PUT (Ceph does not in a versioned bucket) and lists in key order; see docs/stores.md"},
}

// Examine runs every check on store. It writes only under the probe's key prefix. isStatedDurable is that of CheckDurability.
func Examine(ctx context.Context, store objstore.Store, isStatedDurable bool) []Finding {
	exam := &examination{store: store, isStatedDurable: isStatedDurable, keyPrefix: objstore.NewProbeKeyPrefix()}
	findings := make([]Finding, len(checks))
	blocked := false
	for index, check := range checks {
		findings[index] = Finding{Check: check.name, Status: StatusSkipped}
		if blocked {
			continue
		}
		detail, err := check.run(exam, ctx)
		findings[index].Status, findings[index].Detail = StatusOK, detail
		if err != nil {
			findings[index] = Finding{Check: check.name, Status: check.severity, Detail: err.Error(), Fix: check.fix}
			blocked = check.isPrerequisite
		}
	}
	// Best effort after a failure: a later probe deletes what remains.
	_ = store.Delete(ctx, exam.writtenKeys...)
	return findings
}

// CheckFindings returns an error if any check failed.
func CheckFindings(findings []Finding) error {
	for _, finding := range findings {
		if finding.Status == StatusFailed {
			return errors.New("the store failed the " + finding.Check + " check")
		}
	}
	return nil
}
