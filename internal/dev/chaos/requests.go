package chaos

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"
	"unique"

	"github.com/veltrane/packlog/internal/dev/gitclient"
	"github.com/veltrane/packlog/internal/dev/historycheck"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/protocol"
	"github.com/veltrane/packlog/internal/process/ctxtime"
)

// unchangedMessage is in the error of a push that failed before it was submitted.
const unchangedMessage = "nothing was changed"

// lateWriteMessage is in the error of a write that was delayed, and may repeat or reverse a change.
const lateWriteMessage = "could undo a change"

var errUnknownCommit = errors.New("the listing has a ref or commit that no client pushed")

// listRefs lists a group, or all refs for the zero group.
func (c *client) listRefs(ctx context.Context, repository Repository, refs group) (tips map[string]*commit, listed bool) {
	return c.recordListing(ctx, repository, refs.prefix, func(ctx context.Context, url string) (map[string]object.ID, error) {
		return c.requestListing(ctx, url, repository, refs)
	})
}

type listingSender func(ctx context.Context, url string) (map[string]object.ID, error)

func (c *client) recordListing(ctx context.Context, repository Repository, prefix string, send listingSender) (tips map[string]*commit, listed bool) {
	operation := &historycheck.Operation{Kind: historycheck.KindList, Repository: repository.Name, Prefix: prefix}
	c.recordOperation(ctx, operation, func(ctx context.Context, url string) {
		ids, err := send(ctx, url)
		if err == nil || hasStatus(err, http.StatusNotFound) { // A repository has no refs before its first push.
			tips, err = c.resolveTips(ids)
		}
		setOutcome(operation, err)
		operation.Refs = make(map[string]historycheck.Value, len(tips))
		for ref, tip := range tips {
			operation.Refs[unique.Make(ref).Value()] = tip.value
		}
	})
	return tips, operation.Outcome == historycheck.OutcomeOK
}

// requestListing reads the push advertisement, the API or ls-refs, at random.
func (c *client) requestListing(ctx context.Context, url string, repository Repository, refs group) (map[string]object.ID, error) {
	git := c.git.WithURL(url)
	switch {
	case refs.prefix == "":
	case c.isDrawn(60):
		return git.GetAdvertisedRefs(ctx, repository.Name, refs.refs...)
	case c.isDrawn(30):
		return c.requestAPIListing(ctx, url, repository, refs.prefix)
	}
	listed, err := git.ListRefs(ctx, repository.Name, cmp.Or(refs.prefix, "refs/"))
	ids := make(map[string]object.ID, len(listed))
	for _, ref := range listed {
		ids[ref.Name] = ref.ID
	}
	return ids, err
}

func (c *client) resolveTips(ids map[string]object.ID) (map[string]*commit, error) {
	tips := make(map[string]*commit, len(ids))
	for ref, id := range ids {
		var isKnown bool
		if tips[ref], isKnown = c.commits.findCommit(id); !isKnown {
			return nil, fmt.Errorf("%w: %s at %s", errUnknownCommit, ref, id)
		}
	}
	return tips, nil
}

type pushRequest struct {
	commands []gitclient.RefUpdate
	updates  []historycheck.Update
	pack     packBuilder
	// needsPack is false while every command is a deletion.
	needsPack bool
	// hasMerge is set if the push builds on a ref whose old value it does not assert.
	hasMerge bool
	isForced bool
	isSent   bool
}

// hasOnlyNewCommits reports whether no instance can have the new value of any command yet.
func (r *pushRequest) hasOnlyNewCommits() bool {
	return !r.isSent && !slices.ContainsFunc(r.commands, func(command gitclient.RefUpdate) bool {
		return !slices.ContainsFunc(r.pack.payloads, func(payload []byte) bool { return object.SHA1.HashObject(object.TypeCommit, payload) == command.New })
	})
}

func (r *pushRequest) addUpdate(ref string, oldTip, newTip *commit) {
	r.commands = append(r.commands, gitclient.RefUpdate{Name: ref, Old: oldTip.getID(), New: newTip.getID()})
	r.updates = append(r.updates, historycheck.Update{Ref: ref, Old: oldTip.getValue(), New: newTip.getValue()})
	r.isForced = r.isForced || oldTip != nil && newTip.getFirstParent() != oldTip
	r.needsPack = r.needsPack || newTip != nil
}

func (r *pushRequest) newOperation(repository Repository) *historycheck.Operation {
	return &historycheck.Operation{Kind: historycheck.KindPush, Repository: repository.Name, Updates: r.updates, Forced: r.isForced}
}

func (c *client) sendPush(ctx context.Context, repository Repository, request *pushRequest) historycheck.Outcome {
	body := gitclient.PushRequest{Updates: request.commands}
	if request.needsPack {
		body.Pack = request.pack.encodePack()
	}
	operation := request.newOperation(repository)
	c.recordOperation(ctx, operation, func(ctx context.Context, url string) {
		result := c.git.WithURL(url).SendPush(ctx, repository.Name, body)
		operation.Outcome, operation.IsPossibleResend = pushOutcomes[result.Outcome], result.Outcome == gitclient.OutcomePossibleResend
		if result.Err != nil {
			operation.Error = result.Err.Error()
		}
		lacksPurgedParent := repository.IsPurged && request.hasMerge && strings.Contains(operation.Error, "missing")
		if operation.Outcome == historycheck.OutcomeRejected && lacksPurgedParent ||
			operation.Outcome == historycheck.OutcomeUnknown && strings.Contains(operation.Error, unchangedMessage) {
			operation.Outcome = historycheck.OutcomeExcused
		}
		if strings.Contains(operation.Error, lateWriteMessage) && !repository.IsPurged && request.hasOnlyNewCommits() {
			operation.Outcome = historycheck.OutcomeInvalid
		}
	})
	request.isSent = true
	return operation.Outcome
}

var pushOutcomes = map[gitclient.Outcome]historycheck.Outcome{
	gitclient.OutcomeOK:             historycheck.OutcomeOK,
	gitclient.OutcomeRejected:       historycheck.OutcomeRejected,
	gitclient.OutcomePossibleResend: historycheck.OutcomeRejected,
	gitclient.OutcomeUnknown:        historycheck.OutcomeUnknown,
	gitclient.OutcomePartial:        historycheck.OutcomeInvalid,
}

func (c *client) sendFetch(ctx context.Context, repository Repository, wants []*commit) historycheck.Outcome {
	var data bytes.Buffer
	request := gitclient.FetchRequest{FetchOptions: gitclient.FetchOptions{Output: &data}}
	operation := &historycheck.Operation{Kind: historycheck.KindFetch, Repository: repository.Name}
	for _, want := range wants {
		request.Wants, operation.Wants = append(request.Wants, want.id), append(operation.Wants, want.value)
	}
	c.recordOperation(ctx, operation, func(ctx context.Context, url string) {
		_, err := c.git.WithURL(url).Fetch(ctx, repository.Name, request)
		if err != nil {
			setOutcome(operation, err)
		} else {
			setOutcome(operation, verifyPack(data.Bytes(), wants))
		}
		if _, isCleanError := errors.AsType[*protocol.RemoteError](err); isCleanError && repository.IsPurged {
			operation.Outcome = c.classifyPurgedFetch(ctx, repository, request.Wants, operation.Outcome)
		}
	})
	return operation.Outcome
}

// classifyPurgedFetch excuses a failed fetch unless all of wants are still the tips of refs.
func (c *client) classifyPurgedFetch(ctx context.Context, repository Repository, wants []object.ID, outcome historycheck.Outcome) historycheck.Outcome {
	ids, err := c.listRefsOnAnyInstance(ctx, repository)
	if err != nil {
		return historycheck.OutcomeUnknown
	}
	tips := slices.Collect(maps.Values(ids))
	if slices.ContainsFunc(wants, func(want object.ID) bool { return !slices.Contains(tips, want) }) {
		return historycheck.OutcomeExcused
	}
	return outcome
}

// listRefsOnAnyInstance returns the first listing of all refs that some instance gives. It fails only when ctx ends.
func (c *client) listRefsOnAnyInstance(ctx context.Context, repository Repository) (map[string]object.ID, error) {
	const retryDelay = 200 * time.Millisecond
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	listings := make(chan map[string]object.ID, len(c.options.URLs))
	for _, url := range c.options.URLs {
		go func() {
			for delay := time.Duration(0); ctxtime.Sleep(ctx, delay); delay = retryDelay {
				if ids, err := c.requestListing(ctx, url, repository, group{}); err == nil {
					listings <- ids
					return
				}
			}
		}()
	}
	select {
	case ids := <-listings:
		return ids, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// setOutcome accepts only a broken connection, unavailability and the refusal of a late write as reasons for a request
// to fail. ListUnexplainedFailures requires a fault for each.
func setOutcome(operation *historycheck.Operation, err error) {
	if operation.Outcome = historycheck.OutcomeOK; err == nil {
		return
	}
	operation.Outcome, operation.Error = historycheck.OutcomeUnknown, err.Error()
	status, isStatus := errors.AsType[*gitclient.StatusError](err)
	remote, isRemote := errors.AsType[*protocol.RemoteError](err)
	if errors.Is(err, errUnknownCommit) || errors.Is(err, errModelMismatch) ||
		errors.Is(err, errIncompletePack) || errors.Is(err, gitclient.ErrCorruptPack) ||
		isStatus && status.StatusCode < http.StatusBadGateway ||
		isRemote && !strings.Contains(remote.Message, "unavailable") && !strings.Contains(remote.Message, lateWriteMessage) {
		operation.Outcome = historycheck.OutcomeInvalid
	}
}
