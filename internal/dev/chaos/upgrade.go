package chaos

import (
	"context"
	"net/http"
	"regexp"

	"github.com/veltrane/packlog/internal/dev/historycheck"
)

var serverErrorPattern = regexp.MustCompile("HTTP status 500|the server could not (read the repository|complete the push)")

// sendDuringUpgrade calls send, and excuses a server error if the instance runs 0.1.0, which refuses
// a newer format that way. It asks before and after, since the instance may restart in between.
func (c *client) sendDuringUpgrade(ctx context.Context, operation *historycheck.Operation, send func(ctx context.Context, url string)) {
	wasOld := c.runsOldRelease(ctx, operation.Instance)
	send(ctx, operation.Instance)
	if operation.Outcome == historycheck.OutcomeInvalid && serverErrorPattern.MatchString(operation.Error) && (wasOld || c.runsOldRelease(ctx, operation.Instance)) {
		operation.Outcome = historycheck.OutcomeUnknown
	}
}

// runsOldRelease reports whether the instance at url lacks the path for merges. Later releases answer 405, without a store request.
func (c *client) runsOldRelease(ctx context.Context, url string) bool {
	return hasStatus(c.callAPI(ctx, url, http.MethodGet, c.options.Namespace+"/probe/merges", nil, nil), http.StatusNotFound)
}
