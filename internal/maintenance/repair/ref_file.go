package repair

import (
	"context"
	"errors"
	"slices"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/logstore"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// RebuildRefFiles stores each lost or damaged ref file of name again, from the log of the fork's source, and returns the keys.
// It omits a file if either log is damaged, that of name is unreadable, or that of the source is erased. With isDryRun it stores nothing.
func RebuildRefFiles(ctx context.Context, store objstore.Store, logs *repolog.Client, name reponame.Name, isDryRun bool) (rebuiltKeys []string, _ error) {
	creations, err := listCreationsWithLostRefFile(ctx, store, logs.Open(name))
	if errors.Is(err, objstore.ErrUnavailable) {
		return nil, nil // NewPlan reads the same log, and distinguishes an unreadable slot from an unavailable store.
	} else if err != nil {
		return nil, ignoreDamagedLog(err)
	}
	for _, create := range creations {
		content, err := rebuildRefFile(ctx, logs.Open(create.Source.Name), name, create)
		if content != nil && !isDryRun {
			err = store.Put(ctx, create.RefFile.Key, objstore.NewBody(content))
		}
		if ignoreDamagedLog(err) != nil {
			return nil, err
		} else if content != nil {
			rebuiltKeys = append(rebuiltKeys, create.RefFile.Key)
		}
	}
	return rebuiltKeys, nil
}

func ignoreDamagedLog(err error) error {
	if errors.Is(err, repostate.ErrDamaged) || errors.Is(err, repostate.ErrLostHistory) || errors.Is(err, objstore.ErrCorrupt) || errors.Is(err, objstore.ErrNotFound) {
		return nil
	}
	return err
}

func listCreationsWithLostRefFile(ctx context.Context, store objstore.Store, log *repolog.Log) (creations []*repostate.Create, _ error) {
	state, err := log.ReadState(ctx, repolog.Fresh)
	if err != nil || len(state.RefFiles) == 0 {
		return nil, err
	}
	isProtected := repostate.NewKeySet(state.DescribeRefFiles())
	for record, err := range log.History.ReadRecords(ctx, 1, state.CreatedSlot) {
		if err != nil {
			return nil, err
		}
		for _, decision := range record.Decisions {
			file := decision.Operation.GetRefFile()
			if file == nil || !decision.Verdict.IsAccepted() || !isProtected[file.Key] {
				continue
			}
			if err := file.Load(logstore.NewRefFileReader(ctx, store)); file.IsLost() || errors.Is(err, objstore.ErrCorrupt) {
				creations = append(creations, decision.Operation.Create)
			} else if err != nil {
				return nil, err
			}
		}
	}
	return creations, nil
}

// rebuildRefFile repeats the fork on the state of source at its pin. It returns nil unless the result has the hash in the key of the file.
func rebuildRefFile(ctx context.Context, source *repolog.Log, name reponame.Name, create *repostate.Create) ([]byte, error) {
	record, err := source.History.ReadRecord(ctx, create.Settings.OriginSlot)
	if err != nil {
		return nil, err
	}
	previous, err := source.History.LoadStateAt(ctx, record.Slot-1)
	if err == nil {
		err = source.History.LoadRefFiles(ctx, record)
	}
	if err != nil {
		return nil, err
	}
	accepted := slices.DeleteFunc(slices.Clone(record.Decisions), func(decision repostate.Decision) bool { return !decision.Verdict.IsAccepted() })
	if pinID := create.Source.PinID; pinID <= previous.Sequence || pinID > previous.Sequence+uint64(len(accepted)) {
		return nil, nil
	}
	repeated := previous.ApplyThrough(record, create.Source.PinID).MustViewRefs().NewFork(create.Source.Name, create.RefPatterns)
	if len(repeated.Refs) == 0 {
		return nil, nil
	}
	if content := repeated.DetachRefs(name, create.RefFile.Base); repeated.RefFile.Key == create.RefFile.Key {
		return content, nil
	}
	return nil, nil
}
