package api

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/git/refname"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/browse"
	"github.com/veltrane/packlog/internal/service/commitbuilder"
	"github.com/veltrane/packlog/internal/service/ingest"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

// maxParentCount is above the widest merge in the Linux history, which has 66 parents.
const maxParentCount = 100

type commitRequest struct {
	Ref string  `json:"ref"`
	Old *string `json:"old"`
	// Parents is nil for the default, and empty for a root commit.
	Parents     []string       `json:"parents"`
	Message     string         `json:"message"`
	Author      signatureBody  `json:"author"`
	Committer   *signatureBody `json:"committer"`
	Changes     []fileChange   `json:"changes"`
	Patch       *string        `json:"patch"`
	PushOptions []string       `json:"push_options"`
}

type fileChange struct {
	Path string `json:"path"`
	Mode string `json:"mode"`
	// Exactly one of the following fields is set.
	Content       *string `json:"content"`
	ContentBase64 *[]byte `json:"content_base64"`
	ID            string  `json:"id"`
	Delete        bool    `json:"delete"`
}

type commitResult struct {
	Commit commitBody `json:"commit"`
	Ref    string     `json:"ref"`
	Slot   uint64     `json:"slot"`
}

func createCommit(c *call) error {
	var body commitRequest
	files := newFileSpool(pack.NewRequestSpool(c.ctx, c.SpoolDirectory))
	defer files.Close()
	if err := c.decodeBodyWithFiles(&body, files); err != nil {
		return err
	}
	update := repostate.RefUpdate{Name: refname.Qualify(body.Ref)}
	if err := cmp.Or(body.checkRequiredFields(), c.grant.AuthorizeRef(update.Name)); err != nil {
		return err
	}
	state, err := c.loadGuardedState(&update, body.Old)
	if err != nil {
		return c.refuseCommit(update, err)
	}
	built, err := c.buildCommit(state, &body, files, update.Old)
	if err != nil {
		return c.refuseCommit(update, err)
	}
	update.New = built.ID
	encodedPack := pack.NewRequestSpool(c.ctx, c.SpoolDirectory)
	defer encodedPack.Close()
	if err := built.WritePack(c.ctx, encodedPack, c.Ingester.GetLimits().MaxDeltaBaseSize); err != nil {
		return err
	}
	_ = files.Close() // The push needs the disk space.
	// No use of built follows the push, so its objects are freed while the push waits.
	commit := newCommitBody(&browse.Commit{ID: built.ID, Commit: built.Commit})
	result, err := c.pushUpdates(state, ingest.Request{
		Updates: []repostate.RefUpdate{update}, Options: body.PushOptions, Pack: encodedPack.NewReader(), CopyKind: body.getCopyKind(state.Format, update.Old),
		RequiresLFSObjects: true,
	})
	if err == nil && result.IsReplayed() {
		return c.writeReplayedCommit(result)
	}
	return c.writeResult(http.StatusCreated, commitResult{Commit: commit, Ref: update.Name, Slot: result.Slot}, err)
}

// refuseCommit returns commitErr, unless an earlier copy of the request has a verdict.
// The parents and paths on which that copy relied may be gone.
func (c *call) refuseCommit(update repostate.RefUpdate, commitErr error) error {
	result, err := c.confirmRefusal([]repostate.RefUpdate{update}, commitErr)
	if err != nil {
		return err
	}
	return c.writeReplayedCommit(result)
}

// writeReplayedCommit sends the commit of an earlier copy, whose time, and so whose ID, is its own.
func (c *call) writeReplayedCommit(result repolog.Result) error {
	update := result.GetOperation().Push.Updates[0]
	_, commit, err := c.openCommit(update.New.String())
	if err != nil {
		return fmt.Errorf("%w: read commit %s: %v", repolog.ErrOutcomeUnknown, update.New, err) //nolint:errorlint // It must not read as a rejection.
	}
	return c.writeResult(http.StatusCreated, commitResult{Commit: newCommitBody(commit), Ref: update.Name, Slot: result.Slot}, nil)
}

// loadGuardedState sets update.Old from oldValue, and returns the fresh state if its ref has that value.
func (c *call) loadGuardedState(update *repostate.RefUpdate, oldValue *string) (*repostate.State, error) {
	state, err := repoadmin.LoadExisting(c.ctx, c.repo)
	if err != nil {
		return nil, err
	}
	if update.Old, err = parseRefValue(state.Format, "old", oldValue); err != nil {
		return nil, err
	}
	return state, c.checkOldValue(state, *update)
}

// checkOldValue tests the guard of update before any object is read, as an update to the same value.
func (c *call) checkOldValue(state *repostate.State, update repostate.RefUpdate) error {
	update.New = update.Old
	guard := &repostate.Operation{ValidatedAt: state.Slot, Push: &repostate.Push{Format: state.Format, Updates: []repostate.RefUpdate{update}}}
	var verdict repostate.Verdict
	if err := c.repo.Log.ReadRefs(c.ctx, state, func(refs repostate.RefView) { verdict = refs.EvaluateOperation(guard) }); err != nil {
		return err
	}
	return repoadmin.CheckVerdict(c.repo.Name, verdict)
}

func (r *commitRequest) checkRequiredFields() error {
	switch {
	case r.Ref == "":
		return newBadRequest(`missing field "ref": expected a branch or a full ref name`)
	case r.Ref == headName:
		return errHeadIsNotWritable
	case strings.TrimSpace(r.Message) == "":
		return newBadRequest(`missing field "message"`)
	case slices.Contains(r.Parents, ""): // As a revision it would mean HEAD.
		return newBadRequest(`field "parents" has an empty revision: expected a branch, a tag or a commit ID`)
	case len(r.Parents) > maxParentCount:
		return newBadRequest("parent count exceeds the limit of %d", maxParentCount)
	}
	return nil
}

func (c *call) buildCommit(state *repostate.State, body *commitRequest, files *fileSpool, oldID object.ID) (*commitbuilder.Result, error) {
	now := time.Now().UTC()
	request := commitbuilder.Request{Message: body.Message, Author: body.Author.applyDefaults(c.grant.Subject, now), ReserveMemory: c.reserveTreeMemory}
	request.Committer = request.Author
	if body.Committer != nil {
		request.Committer = body.Committer.applyDefaults(c.grant.Subject, now)
	}
	for _, change := range body.Changes {
		parsed, err := change.parseChange(state.Format)
		if err != nil {
			return nil, newBadRequest("change of path %.200q: %w", change.Path, err)
		}
		parsed.Source = files.filesByPlaceholder[string(parsed.Content)]
		request.Changes = append(request.Changes, parsed)
	}
	objects := c.openObjects(state, true)
	for _, revision := range body.getParents(state, oldID) {
		parent, err := c.newReader(state, objects).ResolveCommit(c.ctx, revision)
		if err != nil {
			return nil, err
		}
		if !slices.Contains(request.Parents, parent.ID) {
			request.Parents, request.BaseTree = append(request.Parents, parent.ID), cmp.Or(request.BaseTree, parent.Tree)
		}
	}
	if body.Patch != nil {
		reader := c.newReader(state, objects)
		reader.ReserveMemory = c.reserveTreeMemory
		patched, err := reader.ApplyPatch(c.ctx, request.BaseTree, *body.Patch)
		if err != nil {
			return nil, err
		}
		request.Changes = append(request.Changes, patched...)
	}
	return commitbuilder.Build(c.ctx, objects, request)
}

// getParents defaults to the ref's old value or, for a new ref, to the default branch if that exists.
func (r *commitRequest) getParents(state *repostate.State, oldID object.ID) []string {
	if r.Parents != nil {
		return r.Parents
	}
	if parent := cmp.Or(oldID, state.GetHeadID()); !parent.IsZero() {
		return []string{parent.String()}
	}
	return nil
}

// getCopyKind tells whether every copy of the request has the same parents. A revision or the default branch may move between two copies.
func (r *commitRequest) getCopyKind(format object.Format, oldID object.ID) ingest.CopyKind {
	isRevision := func(parent string) bool {
		_, err := format.ParseID(parent)
		return err != nil
	}
	if r.Parents == nil && oldID.IsZero() || slices.ContainsFunc(r.Parents, isRevision) {
		return ingest.SameOldValues
	}
	return ingest.SameBlobs
}

// applyDefaults takes each missing field from the signature of actor at now.
func (s signatureBody) applyDefaults(actor string, now time.Time) object.Signature {
	signature := commitbuilder.NewActorSignature(actor, cmp.Or(s.Time, now))
	signature.Name = cmp.Or(strings.TrimSpace(s.Name), signature.Name)
	signature.Email = cmp.Or(strings.TrimSpace(s.Email), signature.Email)
	return signature
}

func (f *fileChange) parseChange(format object.Format) (change commitbuilder.Change, err error) {
	change = commitbuilder.Change{Path: browse.CleanPath(f.Path), IsDelete: f.Delete}
	if countTrue(f.Content != nil, f.ContentBase64 != nil, f.ID != "", f.Delete) != 1 {
		return change, errors.New("expected exactly one of content, content_base64, id and delete")
	}
	switch {
	case f.Content != nil:
		change.Content = []byte(*f.Content)
	case f.ContentBase64 != nil:
		change.Content = *f.ContentBase64
	case f.ID != "":
		if change.ID, err = format.ParseID(f.ID); change.ID.IsZero() {
			return change, cmp.Or(err, errors.New("id must not be all zeros"))
		}
	}
	change.Mode, err = parseMode(f.Mode)
	return change, err
}

func countTrue(conditions ...bool) (count int) {
	for _, condition := range conditions {
		if condition {
			count++
		}
	}
	return count
}

// parseMode returns 0 for "".
func parseMode(text string) (object.Mode, error) {
	value, _ := strconv.ParseUint(text, 8, 16) // A failure gives a value that is no mode.
	mode := object.Mode(value)
	if text != "" && !slices.Contains([]object.Mode{object.ModeFile, object.ModeExecutable, object.ModeSymlink, object.ModeSubmodule}, mode) {
		return 0, fmt.Errorf("invalid mode %.20q: expected 100644, 100755, 120000 or 160000", text)
	}
	return mode, nil
}
