package s3store

import (
	"context"
	"net/http"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
)

// originalTimeHeader is where rclone stores the modification time of its source, in decimal seconds since the Unix epoch.
const originalTimeHeader = "X-Amz-Meta-Mtime"

func reportOriginalTime(ctx context.Context, header http.Header) {
	if seconds := header.Get(originalTimeHeader); seconds != "" {
		if sinceEpoch, err := time.ParseDuration(seconds + "s"); err == nil {
			objstore.ReportOriginalTime(ctx, time.Unix(0, 0).Add(sinceEpoch))
		}
	}
}
