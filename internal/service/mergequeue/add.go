package mergequeue

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"time"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logevent"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/commitbuilder"
	"github.com/veltrane/packlog/internal/service/merge"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

const (
	// maxSourceTextSize bounds the revision and the author of an entry, which checkpoints hold.
	maxSourceTextSize = 2048
	// dueDelay lets the entry reach the log before a sweep follows its due marker.
	dueDelay = time.Minute
)

// AddEntry queues the only source of request. A copy of a keyed request returns the first copy's entry, in its current
// state. After an error nothing has changed, unless it wraps repolog.ErrOutcomeUnknown. request.CheckCredential is nil for a command.
func (s *Service) AddEntry(ctx context.Context, repo *repository.Repository, request merge.Request) (logevent.QueueEntry, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	write := repo.Committer.StartWrite(ctx, commit.Request{ID: request.ID, Precondition: request.Precondition, CheckAccess: request.CheckAccess})
	entry, err := s.addUnlessCopy(ctx, repo, write, request)
	if err != nil && request.ID != 0 { // A concurrent copy may have caused the error.
		if first, lookupErr := findFirstCopy(ctx, repo, write, repo.Log.NewCursor().State, request.ID); lookupErr == nil && first.ID != "" {
			return first, nil
		}
	}
	return entry, err
}

func (s *Service) addUnlessCopy(ctx context.Context, repo *repository.Repository, write *commit.Write, request merge.Request) (none logevent.QueueEntry, _ error) {
	state, err := write.ReadState(ctx)
	if err != nil {
		return none, err
	}
	if first, err := findFirstCopy(ctx, repo, write, state, request.ID); err != nil || first.ID != "" {
		return first, err
	}
	current, err := s.startStep(ctx, repo, state, request)
	if err != nil {
		return none, err
	}
	if !current.plan.BranchID.IsZero() { // A full queue must not cause a copy from a fork.
		if err := repoadmin.CheckVerdict(repo.Name, state.CheckAddition(&current.plan, object.ID{})); err != nil {
			return none, err
		}
	}
	resolved, err := current.branch.ResolveRequest(ctx, write, request)
	if err != nil {
		return none, err
	}
	if current.branch.GetState().FindRequestKey(request.ID) > state.Slot { // The log looks only for a copy after the branch's state.
		return findFirstCopy(ctx, repo, write, current.branch.GetState(), request.ID)
	}
	result, err := current.commitAddition(ctx, request, resolved)
	if err != nil {
		return none, err
	}
	return DescribeAddition(result), nil
}

// DescribeAddition returns the entry that the accepted result has added.
func DescribeAddition(result repolog.Result) logevent.QueueEntry {
	change := result.GetOperation().QueueChange
	return logevent.NewQueueEntry(change.Ref, change.Added.QueueStatus)
}

func (s *step) commitAddition(ctx context.Context, request merge.Request, resolved *repostate.MergeRequest) (repolog.Result, error) {
	entry, source := newEntry(repostate.QueueEntryID(max(1, s.repo.Log.Runtime.DrawRandom())), request, resolved), resolved.Sources[0]
	if len(entry.Label)+len(entry.Author) > maxSourceTextSize {
		return repolog.Result{}, newRejection(s.repo, repostate.Invalid, "revision and author of the source exceed the limit of %d bytes", maxSourceTextSize)
	}
	var tagPack io.Reader
	if message := cmp.Or(source.Message, resolved.Message); message != "" {
		var err error
		if tagPack, err = s.packMessageTag(ctx, entry, message); err != nil {
			return repolog.Result{}, err
		}
	}
	if len(s.branch.GetState().Queues) == 0 { // Collection renews the marker while any entry is open.
		key := keys.GetDueKey(s.Clock.ReadTime().Add(dueDelay), s.repo.Name, s.repo.Log.Runtime.DrawNonce())
		if err := s.Store.Put(ctx, key, objstore.NewBody(nil)); err != nil {
			return repolog.Result{}, err
		}
	}
	entry.RequiresAdmission = s.repo.HasAdmissionHook()
	push := s.newPush(repostate.QueueChange{Added: entry})
	push.Pack, push.RequestID = tagPack, request.ID
	return s.branch.CommitPush(ctx, push)
}

func newEntry(id repostate.QueueEntryID, request merge.Request, resolved *repostate.MergeRequest) *repostate.QueueEntry {
	source := resolved.Sources[0]
	entry := &repostate.QueueEntry{
		QueueStatus: repostate.QueueStatus{
			ID: id, Actor: resolved.Actor, Label: source.Label, Source: resolved.DescribeSource(source),
		},
		DeletesSource: request.AuthorizeDeletion != nil, CreatedAt: resolved.CreatedAt, ObservedSlot: resolved.ObservedSlot, Method: resolved.Method,
		DeniedPaths: resolved.DeniedPaths, MaxBlobSize: resolved.MaxBlobSize, Author: source.Author, ForkCreatedSlot: source.ForkCreatedSlot,
	}
	if request.CheckCredential != nil {
		entry.Credential = resolved.Credential
	}
	return entry
}

// packMessageTag sets entry.MessageTag, and returns a pack of that object.
func (s *step) packMessageTag(ctx context.Context, entry *repostate.QueueEntry, message string) (io.Reader, error) {
	tagger, err := object.EncodeSignature(commitbuilder.NewActorSignature(entry.Actor, entry.CreatedAt.ToTime()))
	if err != nil {
		return nil, err
	}
	stage := commitbuilder.NewStage(s.repo.OpenObjects(s.branch.GetState()))
	entry.MessageTag = stage.AddObject(object.TypeTag, object.EncodeTag(object.Tag{
		Target: entry.Source.Commit, TargetType: object.TypeCommit, Name: []byte(entry.ID.String()), Tagger: tagger, Message: []byte(message + "\n"),
	}))
	var encoded bytes.Buffer
	err = stage.WritePack(ctx, &encoded, entry.MessageTag)
	return bytes.NewReader(encoded.Bytes()), err
}

// findFirstCopy returns the entry that an earlier copy of write, whose ID is requestID, has added up to state, or the zero value.
func findFirstCopy(
	ctx context.Context, repo *repository.Repository, write *commit.Write, state *repostate.State, requestID repostate.RequestID,
) (none logevent.QueueEntry, _ error) {
	record, err := write.FindKeyedVerdict(ctx, state)
	if err != nil || record == nil {
		return none, err
	}
	operation := record.FindKeyedOperation(requestID)
	if operation == nil || operation.QueueChange == nil || record.Slot <= state.DeletedSlot {
		return none, commit.ErrChangedAgain
	}
	return GetEntry(ctx, repo, state, operation.QueueChange.Added.ID)
}
