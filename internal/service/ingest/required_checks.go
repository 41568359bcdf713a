package ingest

import (
	"errors"
	"strings"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// mayConcernAnnotatedTag reports whether err, a result of evaluateOnBasis, may name a missing check only because
// the Peeled of its update is not known yet. No branch can point to a tag.
func mayConcernAnnotatedTag(err error) bool {
	rejection, found := errors.AsType[*rejectionError](err)
	return found && rejection.verdict.Code == repostate.Protected && !strings.HasPrefix(rejection.verdict.Ref, "refs/heads/")
}
