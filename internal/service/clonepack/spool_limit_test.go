package clonepack_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/service/clonepack"
)

func TestPackLargerThanTheSpoolIsNotWritten(t *testing.T) {
	var violation error
	runOnServer(t, func(t *testing.T, s *server) {
		budget := admission.NewBudget(admission.BudgetOptions{Pools: map[admission.Resource]admission.PoolOptions{admission.Disk: {Capacity: 100}}})
		s.packs = clonepack.NewService(clonepack.Options{Store: s.Recorder, Signer: keySigner{}, Clock: s.Node.Clock, MinRepositorySize: 1, Budget: budget})
		defer s.packs.Close()
		if s.createDemand(secretCommit) == nil {
			violation = errors.New("the clone gets no URL")
		}
		assert.Empty(t, s.listClonePacks())
	})
	t.Run("clones get a URL", func(t *testing.T) { knownbug.ExpectFailure(t, violation, "gets no URL") })
}
