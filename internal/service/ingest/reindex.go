package ingest

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repolog"
)

// hasOutdatedBases reports whether thin bases came from a state before a deletion or a pruning.
func (x *packIndexer) hasOutdatedBases() bool {
	return x.baseSlot != 0 && x.baseSlot < x.basis.state.ValidationFloor
}

// indexAndConfirm is indexWithAdmission, except that no error describes a thin base that the repository no longer has.
func (x *packIndexer) indexAndConfirm(ctx context.Context, source completePack) (context.Context, error) {
	classContext, indexErr := x.indexWithAdmission(ctx, source)
	if indexErr == nil || x.baseSlot == 0 {
		return classContext, indexErr
	}
	if err := x.basis.cursor.Advance(ctx, repolog.Fresh); err != nil {
		return nil, err
	}
	if x.basis.setState(x.basis.cursor.State); !x.hasOutdatedBases() {
		return nil, indexErr
	}
	return x.indexWithAdmission(ctx, source)
}

// checkBasesExist indexes the pack again if one of its thin bases has been removed, since its upload
// would bring that into the current repository. That succeeds if the pack itself holds the base.
func (x *packIndexer) checkBasesExist(ctx context.Context) error {
	if x.graph.indexErr != nil || len(x.baseIDs) == 0 || !x.hasOutdatedBases() {
		return x.graph.indexErr
	}
	infos, err := x.basis.objects.Lookup(ctx, x.baseIDs)
	if err == nil && slices.ContainsFunc(infos, odb.Info.IsAbsent) {
		source := x.received.source
		x.received.source = nil
		_, err = x.indexSource(ctx, source)
	}
	return err
}

// sourcePack is the pack as the client sent it.
type sourcePack struct {
	completePack
	closePack func() error
}

func (s *sourcePack) close() {
	if s != nil {
		_ = s.closePack() // The content is no longer needed.
	}
}

// indexSource takes ownership of source, and retains it in x.received if checkBasesExist may need it.
func (x *packIndexer) indexSource(ctx context.Context, source *sourcePack) (context.Context, error) {
	classContext, err := x.indexAndConfirm(ctx, source.completePack)
	if err == nil && len(x.baseIDs) > 0 {
		x.received.source = source
	} else {
		source.close()
	}
	return classContext, err
}
