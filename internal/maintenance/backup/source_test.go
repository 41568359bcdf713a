package backup_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/backup/archive"
	"github.com/veltrane/packlog/internal/maintenance/backup/capture"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// tryCreate takes a snapshot of source into the backup of f, with the options that configure sets.
func (f *fixture) tryCreate(source objstore.Store, configure func(*capture.Options)) (capture.Result, error) {
	options := newCaptureOptions()
	configure(&options)
	return capture.Create(f.t.Context(), objstore.WithoutWrites(source), f.backup, options)
}

func (f *fixture) requireRefusal(source objstore.Store, configure func(*capture.Options)) {
	f.t.Helper()
	expectedNumber, err := archive.Open(f.backup).FindNewestNumber(f.t.Context())
	require.NoError(f.t, err)
	_, err = f.tryCreate(source, configure)
	require.ErrorIs(f.t, err, capture.ErrOtherSource)
	number, err := archive.Open(f.backup).FindNewestNumber(f.t.Context())
	require.NoError(f.t, err)
	require.Equal(f.t, expectedNumber, number)
}

func TestUnrelatedStoreIsRefused(t *testing.T) {
	const mistypedURL = "s3://mistyped"
	for name, configure := range map[string]func(*capture.Options){
		"same location":              func(*capture.Options) {},
		"same location, full":        func(o *capture.Options) { o.Full = true },
		"other endpoint":             func(o *capture.Options) { o.Source.Endpoint = "http://staging" },
		"other endpoint, rescan":     func(o *capture.Options) { o.Source.Endpoint, o.Rescan = "http://staging", true },
		"other URL, full":            func(o *capture.Options) { o.Source.URL, o.Full = mistypedURL, true },
		"other URL, rescan":          func(o *capture.Options) { o.Source.URL, o.Rescan = mistypedURL, true },
		"other URL, full and rescan": func(o *capture.Options) { o.Source.URL, o.Full, o.Rescan = mistypedURL, true, true },
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.pushBranch(project, "main")
				f.createSnapshot()
				for _, name := range []reponame.Name{project, other} {
					unrelated := newFixture(t, objstore.NewMemory(), objstore.NewMemory())
					unrelated.pushBranch(name, "main")
					f.requireRefusal(unrelated.source, configure)
				}
			})
		})
	}
}

func TestEmptyStoreReplacesNoSnapshot(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.pushBranch(project, "main")
		f.createSnapshot()
		f.requireRefusal(objstore.NewMemory(), func(o *capture.Options) { o.Source.URL, o.Full = "s3://mistyped", true })
		f.requireRefusal(objstore.NewMemory(), func(o *capture.Options) { o.Source.URL, o.Rescan = "s3://mistyped", true })
		result, err := f.tryCreate(objstore.NewMemory(), func(o *capture.Options) { o.Full = true })
		require.NoError(t, err)
		assert.Len(t, result.Problems, 1)
		f.pruneBackup(1)
		target, _ := f.restoreDamagedSnapshot(0)
		requireSameLogs(t, f.source, target)

		deletePrefix(t, f.backup, archive.IndexRoot)
		f.requireRefusal(objstore.NewMemory(), func(o *capture.Options) { o.Source.URL, o.Full = "s3://mistyped", true })
	})
}

func TestStoreThatWasRestoredFromAnotherBackupIsRefused(t *testing.T) {
	for name, newStore := range map[string]func(*fixture) objstore.Store{
		"unrelated store": func(*fixture) objstore.Store { return objstore.NewMemory() },
		"copy":            func(f *fixture) objstore.Store { return cloneStore(f.t, f.source) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.pushBranch(project, "main")
				f.createSnapshot()
				staging := newFixture(t, newStore(f), objstore.NewMemory())
				staging.pushBranch(other, "main")
				staging.createSnapshot()
				f.requireRefusal(staging.restoreSnapshot(0), func(o *capture.Options) { o.Source.URL = "s3://staging" })
			})
		})
	}
}

func TestOtherEndpointNeedsARescanOnlyIfItLacksCapturedSlots(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.pushBranch(project, "main")
		f.pushBranch(other, "main")
		staging := f.newColdCopy()
		f.createSnapshot()
		f.pushBranch(project, "topic")
		_, err := f.tryCreate(f.source, func(o *capture.Options) { o.Source.Endpoint = "http://alias" })
		require.NoError(t, err)

		staging.pushBranch(project, "diverged")
		f.requireRefusal(staging.source, func(o *capture.Options) { o.Source.Endpoint = "http://staging" })
		_, err = f.tryCreate(staging.source, func(o *capture.Options) { o.Source.Endpoint, o.Rescan = "http://staging", true })
		require.NoError(t, err)
		staging.requireCurrentSnapshot()
	})
}
