package tenant_test

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"maps"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/service/tenant"
	"github.com/veltrane/packlog/internal/transport/auth/revocation"
)

var revokedSubject = revocation.NewSubjectTarget("agent")

func hasRevokedSubject(t *testing.T, store objstore.Store) bool {
	list, err := revocation.NewCache(store).LoadRecentList(t.Context())
	require.NoError(t, err)
	_, isRevoked := list.FindEntry(revokedSubject, time.Now())
	return isRevoked
}

// revokeAsRelease050 stores the successor of revision with only the fields that release 0.5.0 knows.
func revokeAsRelease050(t *testing.T, store objstore.Store, revision uint32) {
	data, err := store.Get(t.Context(), keys.GetRevocationKey(revision), objstore.Range{})
	require.NoError(t, err)
	decompressor, err := gzip.NewReader(bytes.NewReader(data))
	require.NoError(t, err)
	var list struct {
		Version  int                                      `json:"version"`
		Revision uint32                                   `json:"revision"`
		Targets  map[revocation.Target][]revocation.Entry `json:"targets"`
	}
	require.NoError(t, json.NewDecoder(decompressor).Decode(&list))
	targets := map[revocation.Target][]revocation.Entry{revokedSubject: {{RevokedAt: time.Now()}}}
	maps.Copy(targets, list.Targets)
	list.Revision, list.Targets = revision+1, targets
	var encoded bytes.Buffer
	compressor := gzip.NewWriter(&encoded)
	require.NoError(t, json.NewEncoder(compressor).Encode(list))
	require.NoError(t, compressor.Close())
	require.NoError(t, store.Create(t.Context(), keys.GetRevocationKey(list.Revision), encoded.Bytes()))
}

func TestRevocationByAnEarlierReleaseKeepsTheSettings(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		namespaces := listNamespacesOfOneShard(2)
		f.startServer().setSettings(namespaces[0], tenant.Settings{ReadOnly: true})
		revokeAsRelease050(t, f.store, 1)
		assert.True(t, f.startServer().loadSettings(namespaces[0]).ReadOnly)
		f.startServer().setSettings(namespaces[1], tenant.Settings{MaxBytes: 1})
		assert.True(t, f.startServer().loadSettings(namespaces[0]).ReadOnly)
		assert.True(t, hasRevokedSubject(t, f.store))
	})
}

func TestRevocationWaitsForAtMostOneChangeOfSettings(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		s := f.startServer()
		var writers sync.WaitGroup
		for index := range 50 {
			writers.Go(func() { s.setSettings(fmt.Sprint("tenant", index), tenant.Settings{ReadOnly: true}) })
		}
		time.Sleep(time.Millisecond)
		startedAt := time.Now()
		s.requireSuccess(s.Node.Revocations.GetCache().AddEntryOnce(t.Context(), 0, revokedSubject, revocation.Entry{RevokedAt: startedAt}))
		assert.Less(t, time.Since(startedAt), 25*maintenancetest.StoreLatency)
		writers.Wait()
	})
}

func TestExportWithADamagedShardHasEveryRevocationAndTheOtherShards(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		source := f.startServer()
		source.setSettings("acme", tenant.Settings{ReadOnly: true})
		damagedKey := maintenancetest.ListKeys(t, f.store, keys.SettingsRoot)[0]
		source.setSettings("globex", tenant.Settings{ReadOnly: true})
		require.NoError(t, revocation.AddEntry(t.Context(), f.store, revokedSubject, revocation.Entry{RevokedAt: time.Now()}))
		require.NoError(t, f.store.Put(t.Context(), damagedKey, objstore.NewBody([]byte("damaged"))))
		exported, err := revocation.ExportList(t.Context(), f.store)
		require.ErrorContains(t, err, damagedKey)

		target := &fixture{t: t, store: objstore.NewMemory()}
		require.NoError(t, importList(t.Context(), target.store, exported))
		assert.True(t, hasRevokedSubject(t, target.store))
		assert.True(t, target.startServer().loadSettings("globex").ReadOnly)
	})
}
