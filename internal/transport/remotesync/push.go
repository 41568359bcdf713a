package remotesync

import (
	"context"
	"io"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/packgen"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/repository/revwalk"
	"github.com/veltrane/packlog/internal/service/repoadmin"
	"github.com/veltrane/packlog/internal/transport/gitremote"
)

// push is a transfer to the remote.
type push struct {
	*transfer
	history
	advertisement *gitremote.Advertisement
}

func runPush(ctx context.Context, t *transfer) ([]Result, error) {
	// The remote is read first: older values of the repository could undo a concurrent push.
	advertisement, err := t.readRemoteRefs(ctx, gitremote.ReceivePack, t.listPatterns(false))
	if err != nil {
		return nil, err
	}
	defer advertisement.Release()
	state, err := repoadmin.LoadExisting(ctx, t.Repository)
	if err == nil { // The remote must not receive a value that the store is about to overwrite.
		err = t.Repository.Log.Verdicts.AwaitFinalSlot(ctx, state.Slot, state.Stamp)
	}
	if err != nil {
		return nil, err
	}
	if !advertisement.IsEmpty() && advertisement.Format != state.Format {
		return nil, newFormatError(advertisement.Format, state.Format)
	}
	sources, err := t.readLocalRefs(ctx, state, t.listPatterns(true))
	if err != nil {
		return nil, err
	}
	updates, err := planUpdates(t.refspecs, sources, advertisement.Refs, t.Prunes)
	if updates.repeatRejections(t.earlierRejections); err == nil && len(updates.listPending()) > 0 {
		err = (&push{transfer: t, history: history{t.Repository, state}, advertisement: advertisement}).sendUpdates(ctx, updates.listPending())
	}
	if err != nil {
		return nil, err
	}
	return updates.listResults(), nil
}

// sendUpdates decides pending.
func (p *push) sendUpdates(ctx context.Context, pending plan) error {
	advertisedIDs := listAdvertisedIDs(p.advertisement)
	types, err := p.lookUpTypes(ctx, slices.Concat(advertisedIDs, pending.listTargets()))
	if err == nil {
		err = p.rejectNonFastForwards(ctx, pending, types)
	}
	if pending = pending.listPending(); err != nil || len(pending) == 0 {
		return err
	}
	request := gitremote.Push{Format: p.state.Format, Options: p.PushOptions}
	if wants := pending.listTargets(); len(wants) > 0 {
		haves := slices.DeleteFunc(slices.Clone(advertisedIDs), func(id object.ID) bool { return types[id] == 0 })
		if len(haves) < len(advertisedIDs) {
			haves = append(haves, p.negotiateHaves(ctx, wants)...)
		}
		spool := p.options.Ingester.NewSpool(ctx)
		defer spool.Close()
		lfsObjects, err := p.writePack(ctx, wants, haves, spool)
		if err == nil {
			err = p.uploadLFSObjects(ctx, lfsObjects)
		}
		if err != nil {
			return err
		}
		request.Pack = spool.NewReader()
	}
	for _, current := range pending {
		request.Commands = append(request.Commands, gitremote.Command{Name: current.Ref, Old: current.oldID, New: current.target.ID})
	}
	if err := p.confirmAccess(ctx); err != nil {
		return err
	}
	reasons, err := p.remote.SendPush(ctx, p.advertisement, request)
	for _, current := range pending {
		if current.Status = Updated; reasons[current.Ref] != "" {
			current.setRejected(codeRemoteRejected, reasons[current.Ref])
		}
	}
	if len(reasons) > 0 {
		p.decideAppliedRefs(ctx, pending)
	}
	return err
}

// decideAppliedRefs corrects those of sent that the remote has rejected because a concurrent copy of the push had applied them. After a failure the rejections stay.
func (p *push) decideAppliedRefs(ctx context.Context, sent plan) {
	advertisement, err := p.readRemoteRefs(ctx, gitremote.ReceivePack, p.listPatterns(false))
	if err != nil {
		return
	}
	defer advertisement.Release()
	for _, current := range sent {
		if current.Status == Rejected && advertisement.Refs[current.Ref].ID == current.target.ID {
			current.setUpToDate()
		}
	}
}

// negotiateHaves returns ancestors of wants that the remote has. Without them, a push to a remote whose branches have all moved would
// send the whole history. It ignores failures, since they cost only bytes, and the credential need not allow reads.
func (p *push) negotiateHaves(ctx context.Context, wants []object.ID) []object.ID {
	advertisement, err := p.readRemoteRefs(ctx, gitremote.UploadPack, nil)
	if err != nil {
		return nil
	}
	defer advertisement.Release()
	if advertisement.IsEmpty() || advertisement.IsShallow {
		return nil
	}
	common, _ := p.findCommonCommits(ctx, p.remote, advertisement, wants)
	return common
}

// writePack writes the objects that wants reach and haves do not, and returns the Git LFS objects that their pointers name.
func (p *push) writePack(ctx context.Context, wants, haves []object.ID, output io.Writer) (lfsObjects []repostate.LFSObject, _ error) {
	var planned *packgen.Plan
	err := p.runWalk(ctx, func(ctx context.Context, objects *odb.View, walker *revwalk.Walker) error {
		wantRoots, err := walker.ResolveRoots(ctx, slices.Clone(wants))
		if err != nil {
			return err
		}
		haveRoots, err := walker.ResolveRoots(ctx, slices.Clone(haves))
		if err != nil {
			return err
		}
		selection, err := walker.SelectObjects(ctx, revwalk.Query{
			Wants: wantRoots, Haves: haveRoots.Commits, OtherHaves: slices.Concat(haveRoots.Trees, haveRoots.Blobs, haveRoots.Tags), IsThin: p.advertisement.AcceptsThinPack(),
		})
		if err != nil {
			return err
		}
		if lfsObjects, err = listReferencedLFSObjects(ctx, p.state, objects, selection.Objects); err != nil {
			return err
		}
		planned, err = packgen.PlanPack(ctx, selection.Objects, packgen.Options{
			OffsetDeltas: p.advertisement.AcceptsOffsetDeltas(), ClientObjects: selection.ClientObjects, DeltaHints: selection.DeltaHints,
		})
		return err
	})
	if err != nil {
		return nil, err
	}
	var memory admission.Reservation
	defer memory.Release()
	if err := memory.Reserve(ctx, admission.ClampMemory(ctx, planned.GetMemorySize()+planned.EstimateWriteMemory()), admission.None); err != nil {
		return nil, err
	}
	return lfsObjects, planned.Write(ctx, output)
}
