package ingest_test

import (
	"bytes"
	"context"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/admission/admissiontest"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
)

// The merge that holds the reservation may be the request that needs the memory.
func TestPushThatWaitsForAReservationDoesNotKeepContendedMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const name, refName, capacity = "acme/app", "refs/heads/topic", 1 << 30
		instance, content := maintenancetest.StartInstance(t, objstore.NewMemory()), make([]byte, 1<<20)
		instance.Push(name, "main", maintenancetest.Commit{}, maintenancetest.NewCommit("base"))
		instance.Submit(name, repostate.Operation{ReserveRef: &repostate.ReserveRef{Ref: refName, LifetimeSeconds: 600}})
		_, _ = rand.NewChaCha8([32]byte{}).Read(content)
		ctx, _ := admissiontest.NewContext(t, admission.Memory, capacity)
		large, done := maintenancetest.NewCommit(string(content)), make(chan struct{})
		go func() {
			defer close(done)
			request := ingest.Request{Updates: []repostate.RefUpdate{{Name: refName, New: large.ID}}, Pack: bytes.NewReader(large.Pack)}
			result, err := instance.Node.Ingester.Push(ctx, instance.Open(name), request)
			assert.NoError(t, err)
			assert.Zero(t, result.Verdict)
		}()
		defer func() { <-done }()
		time.Sleep(time.Second)
		timeoutContext, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		lease, err := admission.Reserve(timeoutContext, admission.Memory, admission.ClampMemory(ctx, capacity))
		require.NoError(t, err)
		lease.Release()
	})
}
