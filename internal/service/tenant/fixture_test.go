package tenant_test

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/tenant"
)

// fixture is a bucket, in virtual time.
type fixture struct {
	t      *testing.T
	store  objstore.Store
	random *rand.ChaCha8
}

type server struct {
	*maintenancetest.Instance
	*fixture
}

func runWithFixture(t *testing.T, test func(*testing.T, *fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		test(t, &fixture{t: t, store: objstore.NewMemory(), random: newRandom(0)})
	})
}

func newRandom(seed byte) *rand.ChaCha8 { return rand.NewChaCha8([32]byte{seed}) }

// countMeasurements counts those of the servers that start later.
func (f *fixture) countMeasurements() *atomic.Int64 {
	count := new(atomic.Int64)
	f.store = objstore.Intercept(f.store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		if request.Kind == objstore.KindGet && request.Key == keys.GetUsageTableKey("acme") {
			count.Add(1)
		}
		return send(ctx)
	})
	return count
}

func (f *fixture) startServer() server {
	return server{maintenancetest.StartInstanceWithOptions(f.t, f.store, node.Options{EnforcesSettings: true}), f}
}

// newCommit returns a root commit with size incompressible bytes.
func (f *fixture) newCommit(size int) maintenancetest.Commit {
	content := make([]byte, size)
	_, _ = f.random.Read(content)
	return maintenancetest.NewCommit(string(content))
}

// pushBytes creates a branch with size new bytes.
func (s server) pushBytes(name reponame.Name, size int) repostate.Verdict {
	commit := s.newCommit(size)
	result, err := s.TryPush(s.t.Context(), name, commit.ID.String()[:8], maintenancetest.Commit{}, commit)
	require.NoError(s.t, err)
	return result.Verdict
}

func (s server) setSettings(namespace string, expected tenant.Settings) {
	_, err := s.Node.Namespaces.UpdateSettings(s.t.Context(), namespace, func(settings *tenant.Settings) error {
		*settings = expected
		return nil
	})
	require.NoError(s.t, err)
}

func (s server) loadSettings(namespace string) tenant.Settings {
	settings, err := s.Node.Namespaces.LoadSettings(s.t.Context(), namespace)
	require.NoError(s.t, err)
	return settings
}

func (s server) measureBytes(namespace string) int64 {
	usage, err := s.Node.Meter.MeasureUsage(s.t.Context(), namespace)
	require.NoError(s.t, err)
	return usage.Bytes
}

func (s server) requireSuccess(_ any, err error) { require.NoError(s.t, err) }

func (s server) countRequests() int { return len(s.Recorder.GetStats().Requests) }
