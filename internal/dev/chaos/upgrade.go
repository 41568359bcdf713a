package chaos

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"regexp"

	"github.com/veltrane/packlog/internal/dev/historycheck"
)

var serverErrorPattern = regexp.MustCompile("HTTP status 500|the server could not (read the repository|complete the push)")

var errUpgraded = errors.New("the instance was upgraded during the request")

// sendDuringUpgrade calls send, and excuses a server error if the instance runs 0.1.0, which refuses
// a newer format that way. It asks before and after, since the instance may restart in between.
func (c *client) sendDuringUpgrade(ctx context.Context, operation *historycheck.Operation, send func(ctx context.Context, url string)) {
	wasOld := c.runsOldRelease(ctx, operation.Instance)
	send(ctx, operation.Instance)
	if operation.Outcome == historycheck.OutcomeInvalid && serverErrorPattern.MatchString(operation.Error) && (wasOld || c.runsOldRelease(ctx, operation.Instance)) {
		operation.Outcome = historycheck.OutcomeUnknown
	}
}

// expectStatusOfRelease requires that send fails with oldStatus if the instance at url runs 0.1.0, and otherwise with
// newStatus. If a probe fails or the instance is upgraded meanwhile, it returns an error for which the caller repeats it.
func (c *client) expectStatusOfRelease(ctx context.Context, url string, send func() error, oldStatus, newStatus int) error {
	wasOld, firstProbeErr := c.probeRelease(ctx, url)
	err := send()
	isOld, secondProbeErr := c.probeRelease(ctx, url)
	switch {
	case (hasStatus(err, oldStatus) || hasStatus(err, newStatus)) && (firstProbeErr != nil || secondProbeErr != nil || wasOld != isOld):
		return cmp.Or(firstProbeErr, secondProbeErr, errUpgraded)
	case isOld:
		return expectStatus(err, oldStatus)
	}
	return expectStatus(err, newStatus)
}

// runsOldRelease is false also if the instance at url does not answer.
func (c *client) runsOldRelease(ctx context.Context, url string) bool {
	isOld, _ := c.probeRelease(ctx, url)
	return isOld
}

// probeRelease reports whether the instance at url lacks the path for merges. Later releases answer 405, without a store request.
func (c *client) probeRelease(ctx context.Context, url string) (isOld bool, _ error) {
	err := c.callAPI(ctx, url, http.MethodGet, c.options.Namespace+"/probe/merges", nil, nil)
	if hasStatus(err, http.StatusNotFound) {
		return true, nil
	}
	return false, expectStatus(err, http.StatusMethodNotAllowed)
}
