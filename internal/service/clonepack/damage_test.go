package clonepack_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/service/clonepack"
)

// damageFunctions each damage key, and return the store that shows the damage.
var damageFunctions = map[string]func(s *server, key string) objstore.Store{
	"first byte": func(s *server, key string) objstore.Store {
		return s.editObject(key, func(data []byte) []byte { return slices.Concat([]byte{data[0] ^ 1}, data[1:]) })
	},
	"last byte": func(s *server, key string) objstore.Store {
		return s.editObject(key, func(data []byte) []byte { return slices.Concat(data[:len(data)-1], []byte{data[len(data)-1] ^ 1}) })
	},
	"truncation": func(s *server, key string) objstore.Store {
		return s.editObject(key, func(data []byte) []byte { return data[:3] })
	},
	"server failure": func(s *server, key string) objstore.Store {
		return new(objstore.Retrier).Wrap(objstore.Intercept(s.store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if request.Kind == objstore.KindGet && request.Key == key {
				return objstore.Response{}, objstore.ErrServerFailure
			}
			return send(ctx)
		}))
	},
}

func (s *server) editObject(key string, edit func([]byte) []byte) objstore.Store {
	data, err := s.store.Get(s.t.Context(), key, objstore.Range{})
	require.NoError(s.t, err)
	require.NoError(s.t, s.store.Put(s.t.Context(), key, objstore.NewBody(edit(data))))
	return s.store
}

func TestPackWithDamagedTipsIsSkippedAndReplaced(t *testing.T) {
	for name, damageObject := range damageFunctions {
		runOnServer(t, func(t *testing.T, s *server) {
			key := s.createDemand(secretCommit).URL
			s = startServer(t, damageObject(s, strings.TrimSuffix(key, ".pack")+".tips"))
			start := time.Now()
			require.Nil(t, s.findOffer(secretCommit), name)
			assert.Less(t, time.Since(start), 3*time.Second, name)

			time.Sleep(11 * time.Minute)
			assert.NotNil(t, s.createDemand(secretCommit), name)
		})
	}
}

func TestDamagedPackIsReportedAndCollected(t *testing.T) {
	policy := maintenance.Policy{UsesDefaultGrace: true, UsesDefaultRetention: true, Exhaustive: true}
	for name, damageObject := range damageFunctions {
		runOnServer(t, func(t *testing.T, s *server) {
			key := s.createDemand(secretCommit).URL
			s.RequireCollect(project, policy)
			maintenancetest.RequireIntact(t, s.store, project)

			s = startServer(t, damageObject(s, key))
			report, err := s.Verify(project)
			require.NoError(t, err, name)
			require.Len(t, report.Problems, 1, name)
			assert.Equal(t, key, report.Problems[0].Subject)

			s.RequireCollect(project, policy)
			assert.Nil(t, s.findOffer(secretCommit), name)
			maintenancetest.RequireIntact(t, s.store, project)
		})
	}
}

func TestDamagedPackIsWithdrawnAndReplacedWithoutACollection(t *testing.T) {
	for name, damageObject := range damageFunctions {
		for _, scope := range []clonepack.Scope{{}, {IsShallow: true}} {
			runOnServer(t, func(t *testing.T, s *server) {
				s.scope = scope
				key := s.createDemand(secretCommit).URL
				s = startServer(t, damageObject(s, key))
				s.scope = scope
				time.Sleep(time.Minute)
				s.findOffer(secretCommit)
				time.Sleep(2 * time.Minute) // A server failure counts as damage after the retry period.
				require.Nil(t, s.findOffer(secretCommit), name)

				time.Sleep(11 * time.Minute)
				assert.NotEqual(t, key, s.createDemand(secretCommit).URL, name)
			})
		}
	}
}

func TestAllInstancesReadAnOfferedPackOnceAMinute(t *testing.T) {
	runOnServer(t, func(t *testing.T, s *server) {
		key := s.createDemand(secretCommit).URL
		var readCount atomic.Int64
		store := objstore.Intercept(s.store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if request.Kind == objstore.KindGet && request.Key == key && request.Size > int64(object.SHA1.Size()) {
				readCount.Add(1)
			}
			time.Sleep(10 * time.Millisecond)
			return send(ctx)
		})
		instances := []*server{startServer(t, store), startServer(t, store), startServer(t, store)}
		for range 5 * 6 {
			var clones sync.WaitGroup
			for _, instance := range instances {
				clones.Go(func() { assert.NotNil(t, instance.findOffer(secretCommit)) })
			}
			clones.Wait()
			time.Sleep(10*time.Second - 500*time.Millisecond)
		}
		assert.EqualValues(t, 4, readCount.Load(), "none in the minute after the write")
	})
}

func TestDamagedPackIsNotOfferedBeforeACollection(t *testing.T) {
	var violation error
	runOnServer(t, func(_ *testing.T, s *server) {
		key := s.createDemand(secretCommit).URL
		damageFunctions["first byte"](s, key)
		if offer := s.findOffer(secretCommit); offer != nil && offer.URL == key {
			violation = errors.New("the damaged pack is offered")
		}
	})
	knownbug.ExpectFailure(t, violation, "^the damaged pack is offered$")
}
