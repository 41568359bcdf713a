package tenant_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/service/repoadmin"
	"github.com/veltrane/packlog/internal/service/tenant"
)

func TestQuotaChargesACopyOnlyForTheFilesThatTheNamespaceLacks(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		s, ctx := f.startServer(), t.Context()
		s.pushBytes("templates/base", packSize)
		s.addLFSObject("templates/base", packSize)
		s.setSettings("acme", tenant.Settings{MaxBytes: 5 * packSize / 2})
		admin := s.getClientAdmin()
		s.requireSuccess(admin.Fork(ctx, "tester", "templates/base", "acme/first"))
		expectedBytes := s.measureBytes("templates")
		var forks sync.WaitGroup
		for index := range 8 {
			forks.Go(func() {
				_, err := admin.Fork(ctx, "tester", "templates/base", reponame.Name(fmt.Sprint("acme/agent", index)))
				assert.NoError(t, err)
			})
		}
		forks.Wait()
		s.requireSuccess(admin.Delete(ctx, "tester", "acme/first"))
		s.requireSuccess(admin.Restore(ctx, "tester", "acme/first", repoadmin.RestoreOptions{}))
		s.requireSuccess(admin.Fork(ctx, "tester", "templates/base", "globex/app"))
		s.requireSuccess(admin.Rename(ctx, "tester", "globex/app", "acme/transferred"))
		assert.Equal(t, expectedBytes, s.measureBytes("acme"))

		s.pushBytes("templates/base", packSize)
		_, err := admin.Fork(ctx, "tester", "templates/base", "acme/larger")
		require.ErrorContains(t, err, fmt.Sprintf("the write adds %d;", s.measureBytes("templates")-expectedBytes))
	})
}
