package ingest

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repolog"
)

// hasOutdatedBases reports whether thin bases came from a state before a deletion or a pruning.
func (t *transaction) hasOutdatedBases() bool {
	return t.baseSlot != 0 && t.baseSlot < t.basis.state.ValidationFloor
}

// indexAndConfirm is indexWithAdmission, except that no error describes a thin base that the repository no longer has.
func (t *transaction) indexAndConfirm(ctx context.Context, source completePack) (context.Context, error) {
	classContext, indexErr := t.indexWithAdmission(ctx, source)
	if indexErr == nil || t.baseSlot == 0 {
		return classContext, indexErr
	}
	if err := t.basis.cursor.Advance(ctx, repolog.Fresh); err != nil {
		return nil, err
	}
	if t.basis.setState(t.basis.cursor.State); !t.hasOutdatedBases() {
		return nil, indexErr
	}
	return t.indexWithAdmission(ctx, source)
}

// checkBasesExist indexes the pack again if one of its thin bases has been removed, since its upload
// would bring that into the current repository. That succeeds if the pack itself holds the base.
func (t *transaction) checkBasesExist(ctx context.Context) error {
	if t.graph.indexErr != nil || len(t.baseIDs) == 0 || !t.hasOutdatedBases() {
		return t.graph.indexErr
	}
	infos, err := t.basis.objects.Lookup(ctx, t.baseIDs)
	if err == nil && slices.ContainsFunc(infos, odb.Info.IsAbsent) {
		source := t.received.source
		t.received.source = nil
		_, err = t.indexSource(ctx, source)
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

// indexSource takes ownership of source, and retains it in t.received if checkBasesExist may need it.
func (t *transaction) indexSource(ctx context.Context, source *sourcePack) (context.Context, error) {
	classContext, err := t.indexAndConfirm(ctx, source.completePack)
	if err == nil && len(t.baseIDs) > 0 {
		t.received.source = source
	} else {
		source.close()
	}
	return classContext, err
}
