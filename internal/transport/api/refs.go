package api

import (
	"cmp"
	"net/http"
	"time"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/refname"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
	"github.com/veltrane/packlog/internal/service/repoadmin"
	"github.com/veltrane/packlog/internal/transport/httperror"
)

const headName = "HEAD"

// errHeadIsNotWritable keeps "HEAD" from creating the branch refs/heads/HEAD.
var errHeadIsNotWritable = newBadRequest(`invalid ref "HEAD": expected a branch or a full ref name, such as the repository's default_branch`)

type refBody struct {
	Name       string `json:"name"`
	NameBase64 string `json:"name_base64,omitempty"`
	ID         string `json:"id"`
	Peeled     string `json:"peeled,omitempty"`
	Slot       uint64 `json:"slot"`
	// UpdatedAt and UpdatedBy are empty if a release before 0.4.0 made the last update.
	UpdatedAt time.Time `json:"updated_at,omitzero"`
	UpdatedBy string    `json:"updated_by,omitempty"`
}

func newRefBody(ref repostate.Ref) refBody {
	body := refBody{Name: ref.Name, NameBase64: refname.EncodeIfNotUTF8(ref.Name), ID: ref.ID.String(), Peeled: ref.Peeled.String(), Slot: ref.Slot}
	if ref.UpdatedAt != 0 {
		body.UpdatedAt, body.UpdatedBy = ref.UpdatedAt.ToTime(), ref.UpdatedBy
	}
	return body
}

type refList struct {
	Refs []refBody `json:"refs"`
	// Slot is the state that the page shows, from which the event feed continues.
	Slot uint64 `json:"slot"`
	pageLink
}

func listRefs(c *call) error {
	page, err := c.parsePageRequest()
	if err != nil {
		return err
	}
	state, err := c.loadState()
	if err != nil {
		return err
	}
	names := repostate.NewPrefixRange(qualifyPrefix(c.query.Get("prefix"))).StartAt(string(page.Key))
	list := refList{Refs: []refBody{}}
	var listed []repostate.Ref
	err = c.repo.Log.ReadRefs(c.ctx, state, func(refs repostate.RefView) { listed, list.Slot = refs.ListFirst(names, page.limit+1), refs.Slot })
	if err != nil {
		return err
	}
	c.reportSlot(list.Slot)
	for _, ref := range listed {
		if len(list.Refs) == page.limit {
			list.pageLink = cursor{Key: []byte(ref.Name)}.toLink()
			break
		}
		list.Refs = append(list.Refs, newRefBody(ref))
	}
	return c.writeResult(http.StatusOK, list, nil)
}

// qualifyPrefix reads a category, such as "tags", as if it had its trailing slash.
func qualifyPrefix(prefix string) string {
	if prefix == "refs" || prefix == "heads" || prefix == "tags" {
		prefix += "/"
	}
	return refname.Qualify(prefix)
}

// getRef serves ".../refs/heads/main", and also ".../refs/" followed by a full name, a branch or HEAD.
func getRef(c *call) error {
	state, err := c.loadState()
	if err != nil {
		return err
	}
	path := c.request.PathValue("ref")
	name, qualifiedName := "refs/"+path, refname.Qualify(path)
	if path == headName {
		name, qualifiedName = state.Head, state.Head
	}
	var ref, qualified repostate.Ref
	err = c.repo.Log.ReadRefs(c.ctx, state, func(refs repostate.RefView) {
		ref, _ = refs.Get(name)
		qualified, _ = refs.Get(qualifiedName)
		c.reportSlot(refs.Slot)
	})
	switch {
	case err != nil:
		return err
	case ref.ID.IsZero() && qualified.ID.IsZero():
		return httperror.Errorf(http.StatusNotFound, "ref %.200q does not exist; to list refs, use refs?prefix=", name)
	case qualifiedName == path: // path is itself a full name.
		ref = cmp.Or(qualified, ref)
	}
	return c.writeResult(http.StatusOK, newRefBody(cmp.Or(ref, qualified)), nil)
}

// updateBody is a guarded ref update. "" and all zeros mean that the ref is absent.
type updateBody struct {
	Ref string  `json:"ref"`
	Old *string `json:"old"`
	New *string `json:"new"`
}

type slotBody struct {
	Slot uint64 `json:"slot"`
}

func updateRefs(c *call) error {
	var body struct {
		Updates     []updateBody `json:"updates"`
		PushOptions []string     `json:"push_options"`
	}
	if err := c.decodeBody(&body); err != nil {
		return err
	}
	for _, update := range body.Updates {
		if err := c.grant.AuthorizeRef(refname.Qualify(update.Ref)); err != nil {
			return err
		}
	}
	var updates []repostate.RefUpdate
	state, err := c.loadState()
	if err == nil {
		updates, err = parseUpdates(state.Format, body.Updates)
	}
	var result repolog.Result
	if err == nil {
		result, err = c.pushUpdates(state, ingest.Request{Updates: updates, Options: body.PushOptions})
	} else {
		result, err = c.confirmRefusal(nil, err)
	}
	return c.writeResult(http.StatusOK, slotBody{result.Slot}, err)
}

func parseUpdates(format object.Format, bodies []updateBody) (_ []repostate.RefUpdate, err error) {
	updates := make([]repostate.RefUpdate, len(bodies))
	for index, update := range bodies {
		updates[index].Name = refname.Qualify(update.Ref)
		if update.Ref == headName {
			return nil, errHeadIsNotWritable
		}
		if updates[index].Old, err = parseRefValue(format, "old", update.Old); err != nil {
			return nil, err
		}
		if updates[index].New, err = parseRefValue(format, "new", update.New); err != nil {
			return nil, err
		}
	}
	return updates, nil
}

// parseRefValue requires the field, so that omitting it neither skips a guard nor deletes a ref.
func parseRefValue(format object.Format, field string, text *string) (object.ID, error) {
	if text == nil {
		return object.ID{}, newBadRequest(`missing field %q: expected an object ID, or "" for an absent ref`, field)
	}
	if *text == "" {
		return object.ID{}, nil
	}
	id, err := format.ParseID(*text)
	if err != nil {
		return id, newBadRequest("field %q: %w", field, err)
	}
	return id, nil
}

// pushUpdates commits request. state is the call's first fresh state.
func (c *call) pushUpdates(state *repostate.State, request ingest.Request) (repolog.Result, error) {
	request.Actor, request.IsRefLimited, request.RequestID = c.grant.Subject, c.grant.IsRefLimited(), c.getRequestID()
	request.Format, request.Precondition, request.RequiresRepository = state.Format, c.precondition.WithFreshState(state), true
	request.ConfirmAccess, request.Policy = c.confirmAccess, c.grant.GetWritePolicy()
	c.reservation.Release() // The push waits for its own memory.
	result, err := c.Ingester.Push(c.ctx, c.repo, request)
	if err != nil {
		return repolog.Result{}, err
	}
	return result, repoadmin.CheckVerdict(c.repo.Name, result.Verdict)
}

func restoreRef(c *call) error {
	var body struct {
		Ref  string `json:"ref"`
		Slot uint64 `json:"slot"`
	}
	if err := c.decodeBody(&body); err != nil {
		return err
	}
	if err := c.grant.AuthorizeRef(refname.Qualify(body.Ref)); err != nil {
		return err
	}
	options := repoadmin.RestoreRefOptions{Ref: body.Ref, Slot: body.Slot, IsRefLimited: c.grant.IsRefLimited(), Policy: c.grant.GetWritePolicy()}
	restoration, err := c.getAdmin().RestoreRef(c.ctx, c.grant.Subject, c.repo.Name, options)
	return c.writeResult(http.StatusOK, restoration, err)
}
