package panicguard_test

import (
	"bytes"
	"context"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/git/pack/packtest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/process/panicguard"
	"github.com/veltrane/packlog/internal/repository/odb/odbtest"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
)

func TestPanicOfIndexWorkerFailsOnePack(t *testing.T) {
	var builder packtest.Builder
	builder.AddObject(object.TypeBlob, make([]byte, 1<<20))
	builder.AddObject(object.TypeTree, nil)

	_, err := pack.Index(t.Context(), bytes.NewReader(builder.BuildPack()), pack.IndexOptions{
		Concurrency: 2, NewVisitor: func() pack.ObjectVisitor { return func(pack.ParsedObject) error { panic("injected") } },
	})

	require.ErrorIs(t, err, panicguard.ErrPanic)
	require.ErrorContains(t, err, "workers_test.go")
}

func TestPanicOfReadWorkerFailsOneRead(t *testing.T) {
	f := odbtest.NewFixture(t, object.SHA1, 1, 0)
	f.AddCompactedPack(f.AddRootCommit(1, 1))

	err := reach.ComputeChanges(f.Context, f.OpenColdView().GetReader(), []packlist.Location{0}, func(int, reach.ChangeList) error { panic("injected") })
	require.ErrorIs(t, err, panicguard.ErrPanic)

	f.Recorder = storetest.NewRecorder(objstore.Intercept(f.Bucket, func(context.Context, objstore.Request, objstore.Sender) (objstore.Response, error) {
		panic("injected")
	}), 0)
	require.ErrorIs(t, odbtest.CloneAll(f, f.OpenColdView(), io.Discard), panicguard.ErrPanic)
}
