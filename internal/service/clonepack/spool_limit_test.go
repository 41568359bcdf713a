package clonepack_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/service/clonepack"
)

func TestPackLargerThanTheSpoolIsNotWritten(t *testing.T) {
	runOnServer(t, func(t *testing.T, s *server) {
		budget := admission.NewBudget(admission.BudgetOptions{Pools: map[admission.Resource]admission.PoolOptions{admission.Disk: {Capacity: 100}}})
		s.packs = clonepack.NewService(clonepack.Options{Store: s.Recorder, Signer: keySigner{}, Clock: s.Node.Clock, MinRepositorySize: 1, Budget: budget})
		defer s.packs.Close()
		assert.Nil(t, s.createDemand(secretCommit))
		assert.Empty(t, s.listClonePacks())
	})
}
