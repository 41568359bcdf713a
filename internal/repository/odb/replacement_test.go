package odb_test

import (
	"bytes"
	"io"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/packgen"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
)

// replacingWriter replaces the live packs, with reversed deltas, after each interval of output.
type replacingWriter struct {
	bytes.Buffer
	fixture          *fixture
	ids              []object.ID
	interval         int
	replacementCount int
}

func (w *replacingWriter) Write(data []byte) (int, error) {
	if w.Len() > w.replacementCount*w.interval {
		w.replacementCount++
		slices.Reverse(w.ids)
		w.fixture.replacePacks(w.ids)
	}
	return w.Buffer.Write(data)
}

// ReadFrom hides the method of bytes.Buffer, which would bypass Write.
func (w *replacingWriter) ReadFrom(source io.Reader) (int64, error) {
	return io.Copy(struct{ io.Writer }{w}, source)
}

func TestReadsMoveToTheReplacement(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.addRandomPacks()
		reading, cloning := f.openColdSnapshot(), f.openColdSnapshot()
		ids := f.listReachable(f.commits)
		f.replacePacks(ids)
		f.requireContent(reading, ids...)
		var output bytes.Buffer
		require.NoError(t, cloneAll(f, cloning, &output))
		f.requirePack(ids, output.Bytes())
	})
}

func TestCloneSurvivesReplacementsInTheMiddle(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		tip := f.addEdit(f.addEdit(f.addRootCommit(400, 100_000), 50), 50)
		f.addCompactedPack(tip)
		snapshot := f.openSnapshot(f.newCache(odb.CacheOptions{MemoryBytes: 1}))
		plan, err := packgen.PlanPack(f.ctx, f.selectHistory(snapshot, f.commits, nil), packgen.Options{OffsetDeltas: true})
		require.NoError(t, err)
		require.NoError(t, plan.Write(f.ctx, io.Discard))
		output := &replacingWriter{fixture: f, ids: f.listReachable(f.commits), interval: 21 << 20}
		require.NoError(t, plan.Write(f.ctx, output))
		f.requirePack(output.ids, output.Bytes())
		keys := map[string]bool{}
		for _, request := range f.recorder.GetStats().Requests {
			keys[request.Key] = true
		}
		require.Greater(t, len(keys), 1)
	})
}

func TestHugeBlobSurvivesReplacement(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		commit := f.addRootCommit(1, 30<<20)
		blob := f.files[commit]["d0/d0/d0/f0"]
		f.addCompactedPack(commit)
		cache := f.newCache(odb.CacheOptions{MemoryBytes: 1, Directory: t.TempDir()})

		output := &replacingWriter{fixture: f, ids: f.listReachable(f.commits), interval: 1 << 30}
		info, content, err := f.openSnapshot(cache).OpenObject(f.ctx, blob)
		require.NoError(t, err)
		require.Equal(t, odb.Info{Type: object.TypeBlob, Size: 30 << 20}, info)
		_, err = io.Copy(output, content)
		require.NoError(t, err)
		require.Equal(t, blob, f.format.HashObject(object.TypeBlob, output.Bytes()))

		output = &replacingWriter{fixture: f, ids: output.ids, interval: 1 << 30}
		require.NoError(t, cloneAll(f, f.openSnapshot(cache), output))
		f.requirePack(output.ids, output.Bytes())
	})
}

func TestHugeBlobIsSentWithoutDiskSpace(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.addCompactedPack(f.addRootCommit(1, 12<<20))
		cache := f.newCache(odb.CacheOptions{Directory: os.DevNull})
		var output bytes.Buffer
		require.NoError(t, cloneAll(f, f.openSnapshot(cache), &output))
		f.requirePack(f.listReachable(f.commits), output.Bytes())
	})
}

func TestSetsFromBeforeAndAfterARefreshAreNotMixed(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.addRandomPacks()
		snapshot, ids := f.openColdSnapshot(), f.listReachable(f.commits)
		f.replacePacks(ids)
		attemptCount := 0
		require.NoError(t, snapshot.Retry(f.ctx, func() error {
			attemptCount++
			earlier := reach.NewSet(snapshot)
			f.requireContent(snapshot, ids[0])
			earlier.Subtract(f.selectHistory(snapshot, f.commits, nil))
			_, err := earlier.ListIDs(f.ctx)
			return err
		}))
		require.Equal(t, 2, attemptCount)
	})
}

func TestLossOfALivePackIsDamage(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		stored := f.addCompactedPack(f.addRootCommit(1, 1))
		require.NoError(t, f.bucket.Delete(f.ctx, stored.Key))
		_, err := f.openColdSnapshot().Lookup(f.ctx, f.commits)
		require.ErrorIs(t, err, odb.ErrDamaged)
		_, err = f.openColdSnapshot().ReadEntries(f.ctx, stored)
		require.ErrorIs(t, err, odb.ErrPackMissing)
	})
}
