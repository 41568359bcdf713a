package api

import (
	"cmp"
	"errors"
	"net/http"

	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

// verdictByStatus holds the statuses that are final for every copy of a write, whatever error they describe.
var verdictByStatus = map[int]repostate.VerdictCode{
	http.StatusNotFound: repostate.NotFound,
	http.StatusConflict: repostate.Stale,
}

// confirmRefusal takes an error of a write with updates, which may be empty, that depends on the state of the repository.
// It returns the result of an earlier copy if there is one. Otherwise it returns the error, and makes a final one that of every later copy.
func (c *call) confirmRefusal(updates []repostate.RefUpdate, writeErr error) (repolog.Result, error) {
	status, described := describeError(writeErr)
	if status >= http.StatusInternalServerError {
		return repolog.Result{}, writeErr
	}
	refusal := writeErr
	if _, isRejection := errors.AsType[*repoadmin.RejectionError](writeErr); !isRejection {
		refusal = repoadmin.CheckVerdict(c.repo.Name, repostate.Verdict{Code: cmp.Or(verdictByStatus[status], repostate.Invalid), Message: described.Message})
	}
	result, err := c.getAdmin().ConfirmRejection(c.ctx, c.grant.Subject, c.repo.Name, updates, refusal)
	if rejection, found := errors.AsType[*repoadmin.RejectionError](err); found && rejection.Verdict.Code == repostate.Invalid {
		return repolog.Result{}, writeErr // The log records no such verdict.
	}
	return result, err
}
