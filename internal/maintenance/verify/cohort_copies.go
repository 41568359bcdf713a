package verify

import (
	"context"
	"errors"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/cohortlist"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// checkCohortCopies reports the damaged copies of member lists. An absent one is no problem, because collection stores it.
func (c *checker) checkCohortCopies(ctx context.Context) error {
	for _, cohort := range c.state.ListCohorts() {
		if _, err := cohortlist.ReadCopy(ctx, c.Store, cohort); errors.Is(err, repostate.ErrDamaged) {
			c.addProblem("checkpoint", cohortlist.GetCopyKey(cohort), "%v; delete it, and run: packlog gc %s", err, c.name)
		} else if err != nil && !errors.Is(err, objstore.ErrNotFound) {
			return err
		}
	}
	return nil
}
