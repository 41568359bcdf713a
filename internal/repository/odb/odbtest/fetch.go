package odbtest

import (
	"bytes"
	"context"
	"io"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/packgen"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
)

func (f *Fixture) SelectHistory(view *odb.View, tips []object.ID, exclude *reach.Set) *reach.Set {
	set := reach.NewSet(view)
	require.NoError(f.T, set.AddHistory(f.Context, tips))
	set.Subtract(exclude)
	return set
}

func (f *Fixture) SelectShallow(view *odb.View, tip object.ID) *reach.Set {
	chains, err := view.ReadCommits(f.Context, []object.ID{tip}, 0)
	require.NoError(f.T, err)
	set := reach.NewSet(view)
	require.NoError(f.T, set.Add(f.Context, tip))
	require.NoError(f.T, set.AddTrees(f.Context, []object.ID{chains[0][0].Tree}, nil))
	return set
}

func (f *Fixture) WritePack(set *reach.Set, options packgen.Options) []byte {
	plan, err := packgen.PlanPack(f.Context, set, options)
	require.NoError(f.T, err)
	var output, repeated bytes.Buffer
	require.NoError(f.T, plan.Write(f.Context, &output))
	require.NoError(f.T, plan.Write(f.Context, &repeated))
	require.True(f.T, bytes.Equal(output.Bytes(), repeated.Bytes()))
	return output.Bytes()
}

// CloneAll writes a pack of every commit of f to output.
func CloneAll(f *Fixture, view *odb.View, output io.Writer) error {
	var plan *packgen.Plan
	err := view.Retry(f.Context, func() (err error) {
		set := reach.NewSet(view)
		if err = set.AddHistory(f.Context, f.Commits); err == nil {
			plan, err = packgen.PlanPack(f.Context, set, packgen.Options{OffsetDeltas: true})
		}
		return err
	})
	if err != nil {
		return err
	}
	return plan.Write(f.Context, output)
}

func (f *Fixture) RequireMembers(expected []object.ID, set *reach.Set) {
	f.T.Helper()
	actual, err := set.ListIDs(f.Context)
	require.NoError(f.T, err)
	f.requireSameIDs(expected, actual)
}

// RequirePack checks that a client that has clientObjects gets exactly expected from data.
func (f *Fixture) RequirePack(expected []object.ID, data []byte, clientObjects ...object.ID) {
	f.T.Helper()
	readBases := func(_ context.Context, ids []object.ID, yield func(object.ID, object.Type, []byte) error) error {
		for _, id := range ids {
			if slices.Contains(clientObjects, id) {
				require.NoError(f.T, yield(id, f.Objects[id].Type, f.Objects[id].Content))
			}
		}
		return nil
	}
	indexed, err := pack.Index(f.Context, bytes.NewReader(data), pack.IndexOptions{Format: f.Format, ReadBases: readBases})
	require.NoError(f.T, err)
	require.NoError(f.T, indexed.Spool.Close())
	objectCount, err := pack.ParseHeader(data)
	require.NoError(f.T, err)
	require.EqualValues(f.T, len(expected), objectCount)
	var actual []object.ID
	for _, entry := range indexed.Entries {
		if !slices.Contains(clientObjects, entry.ID) {
			actual = append(actual, entry.ID)
		}
	}
	f.requireSameIDs(expected, actual)
}

func (f *Fixture) RequireContent(view *odb.View, ids ...object.ID) {
	f.T.Helper()
	for _, id := range ids {
		objectType, content, err := view.ReadObject(f.Context, id)
		require.NoError(f.T, err)
		require.Equal(f.T, id, f.Format.HashObject(objectType, content))
	}
}

// Cost is what an operation needed from the store.
type Cost struct{ RoundTrips, RequestCount int }

func (f *Fixture) GetCost() Cost {
	stats := f.Recorder.GetStats()
	return Cost{stats.RoundTrips, len(stats.Requests)}
}

// ReplacingWriter replaces the live packs, with reversed deltas, after each interval of output.
type ReplacingWriter struct {
	bytes.Buffer
	Fixture          *Fixture
	IDs              []object.ID
	Interval         int
	replacementCount int
}

func (w *ReplacingWriter) Write(data []byte) (int, error) {
	if w.Len() > w.replacementCount*w.Interval {
		w.replacementCount++
		slices.Reverse(w.IDs)
		w.Fixture.ReplacePacks(w.IDs)
	}
	return w.Buffer.Write(data)
}

// ReadFrom hides the method of bytes.Buffer, which would bypass Write.
func (w *ReplacingWriter) ReadFrom(source io.Reader) (int64, error) {
	return io.Copy(struct{ io.Writer }{w}, source)
}

// requireSameIDs uses reflection only to report a difference.
func (f *Fixture) requireSameIDs(expected, actual []object.ID) {
	f.T.Helper()
	expected, actual = SortIDs(expected), SortIDs(actual)
	if !slices.Equal(expected, actual) {
		require.Equal(f.T, expected, actual)
	}
}
