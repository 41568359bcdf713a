package simulation

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/repoadmin"
	"github.com/veltrane/packlog/internal/transport/auth"
	"github.com/veltrane/packlog/internal/transport/httperror"
	"github.com/veltrane/packlog/internal/transport/lfs"
)

// sendAdminRequest runs a call whose success means that the log has accepted an operation of the given kind.
func (c *client) sendAdminRequest(ctx context.Context, description, kind string, call func(context.Context, *repoadmin.Service) (any, error)) {
	request := c.sendRequest(ctx, description, func(ctx context.Context, server *instance) error {
		_, err := call(ctx, server.Admin.WithRequest(commit.Request{ID: c.requestID, Precondition: c.precondition}))
		return err
	})
	if kind == "configure" {
		request.hasUnseenConflict = c.hasUnseenConflict(request.arrival, newLifecycleRule(maxWriteDelay), c.repository)
	}
	c.checkWrite(request, kind, getRejection(request.err))
}

func getRejection(err error) repostate.Verdict {
	if rejection, found := errors.AsType[*repoadmin.RejectionError](err); found {
		return rejection.Verdict
	}
	return repostate.Verdict{}
}

func (c *client) createRepository(ctx context.Context) {
	c.sendAdminRequest(ctx, "create", "create", func(ctx context.Context, admin *repoadmin.Service) (any, error) {
		return admin.Create(ctx, c.actor, c.repository, repoadmin.CreateOptions{DefaultBranch: drawElement(c.random, "", defaultBranch)})
	})
}

func (c *client) deleteRepository(ctx context.Context) {
	c.sendAdminRequest(ctx, "delete", "delete", func(ctx context.Context, admin *repoadmin.Service) (any, error) {
		return admin.Delete(ctx, c.actor, c.repository)
	})
}

// restoreRepository first deletes the repository, since a push soon takes a free name.
func (c *client) restoreRepository(ctx context.Context) {
	slot := drawElement(c.random, 0, c.drawSlot())
	if c.getLatest().exists() {
		c.newClient(c.repository).deleteRepository(ctx)
	}
	c.sendAdminRequest(ctx, fmt.Sprintf("restore slot %d", slot), "create", func(ctx context.Context, admin *repoadmin.Service) (any, error) {
		return admin.Restore(ctx, c.actor, c.repository, repoadmin.RestoreOptions{Slot: slot, IncludesFormerRepositories: true})
	})
}

func (c *client) forkRepository(ctx context.Context) {
	target := c.drawTarget()
	c.target = target
	c.sendAdminRequest(ctx, "fork to "+string(target), "create", func(ctx context.Context, admin *repoadmin.Service) (any, error) {
		return admin.Fork(ctx, c.actor, c.repository, target)
	})
}

func (c *client) changeProtection(ctx context.Context) {
	names := []string{drawElement(c.random, branchNames[:c.scenario.branchCount]...)}
	c.configureRepository(ctx, drawElement(c.random, repoadmin.Changes{Protect: names}, repoadmin.Changes{Unprotect: names}))
}

func (c *client) configureRepository(ctx context.Context, changes repoadmin.Changes) {
	c.sendAdminRequest(ctx, fmt.Sprintf("configure %+v", changes), "configure", func(ctx context.Context, admin *repoadmin.Service) (any, error) {
		return admin.Configure(ctx, c.actor, c.repository, changes)
	})
}

// renameRepository resumes the rename in progress, or starts one. A concurrent
// call may commit its last step, so success requires only that the redirect existed.
func (c *client) renameRepository(ctx context.Context) {
	target := c.drawTarget()
	if latest := c.getLatest(); latest.status == repostate.Frozen {
		target = latest.renameTarget
	}
	c.sendRename(ctx, target)
}

func (c *client) sendRename(ctx context.Context, target reponame.Name) {
	c.target = target
	request := c.sendRequest(ctx, "rename to "+string(target), func(ctx context.Context, server *instance) error {
		_, err := server.Admin.WithRequest(commit.Request{ID: c.requestID, Precondition: c.precondition}).Rename(ctx, c.actor, c.repository, target)
		return err
	})
	isRedirected := func(v *version) bool { return v.status == repostate.Redirected && v.renameTarget == target }
	switch rejection := getRejection(request.err); {
	case !rejection.IsAccepted():
		c.checkWrite(request, "delete", rejection)
	case request.err == nil && !slices.ContainsFunc(request.versions, isRedirected):
		c.recorder.reportViolation(checkVerdictInLog, "%s succeeded without a redirect", request.description)
	case request.err == nil && !request.isLost:
		c.runLocked(func() { c.model.observeRenameSuccess(operationKey{c.actor, "delete"}) })
	default:
		c.checkError(request, checkErrorHasCause)
	}
}

func (c *client) restoreRef(ctx context.Context) {
	name, slot := drawElement(c.random, branchNames[:c.scenario.branchCount]...), c.drawSlot()
	var restoration *repoadmin.RefRestoration
	request := c.sendRequest(ctx, fmt.Sprintf("restore %s to slot %d", name, slot), func(ctx context.Context, server *instance) (err error) {
		restoration, err = server.Admin.RestoreRef(ctx, c.actor, c.repository, repoadmin.RestoreRefOptions{Ref: name, Slot: slot})
		return err
	})
	request.hasUnseenConflict = c.hasUnseenConflict(request.arrival, newRefRule(repostate.RefUpdate{Name: name}), c.repository)
	var expected *version
	c.runLocked(func() { expected = c.getLog().slotVersions[slot] })
	rejection := getRejection(request.err)
	switch {
	case request.err == nil && restoration.New != expected.refs[name].String():
		c.recorder.reportViolation(checkLifecycle, "%s restored %s, expected %s", request.description, restoration.New, expected.refs[name])
	case request.err == nil && restoration.New == restoration.Old:
		if !slices.ContainsFunc(request.versions, func(v *version) bool { return v.exists() && v.refs[name] == expected.refs[name] }) {
			c.recorder.reportViolation(checkFreshRead, "%s changed nothing, but the ref never had the value %s", request.description, restoration.New)
		}
	case rejection.IsAccepted() && request.failedOnAbsentObject(c.objects.getClosure(expected.refs[name])):
	default:
		c.checkWrite(request, "push", rejection)
	}
}

func (c *client) uploadLFSObject(ctx context.Context) {
	c.sendLFSObject(ctx, fmt.Sprintf("large object %d", c.random.IntN(3)))
}

func (c *client) sendLFSObject(ctx context.Context, content string) {
	oid := fmt.Sprintf("%x", sha256.Sum256([]byte(content)))
	request := c.sendRequest(ctx, "upload "+content, func(ctx context.Context, server *instance) error {
		return server.largeFiles.Serve(httptest.NewRecorder(), lfs.Request{
			Request:    httptest.NewRequestWithContext(ctx, http.MethodPut, "/", strings.NewReader(content)),
			Repository: server.Repositories.Open(c.repository), Endpoint: lfs.PathPrefix + "/objects/" + oid,
			Arrival: commit.Precondition{PausedAt: c.precondition.PausedAt, SentAt: c.precondition.SentAt},
			Grant:   &auth.Grant{Subject: c.actor, Scope: auth.ScopeWrite, Repositories: []string{string(c.repository)}},
		})
	})
	request.hasUnseenConflict = c.hasUnseenConflict(request.arrival, newLifecycleRule(maxWriteDelay), c.repository)
	if request.err == nil {
		if !slices.ContainsFunc(request.versions, func(v *version) bool { return v.lfsObjectKeys[oid] != "" }) {
			c.recorder.reportViolation(checkVerdictInLog, "%s succeeded, but the object is not registered", request.description)
		}
		return
	}
	var rejection repostate.Verdict
	if status, message := httperror.Describe(request.err); status < http.StatusInternalServerError {
		rejection = repostate.Verdict{Code: repostate.Invalid, Message: message}
	}
	c.checkWrite(request, "add_large_objects", rejection)
}

func (c *client) drawTarget() reponame.Name {
	index := slices.Index(repositoryNames, c.repository) + 1 + c.random.IntN(len(repositoryNames)-1)
	return repositoryNames[index%len(repositoryNames)]
}

// drawSlot returns a recent slot, or 0.
func (c *client) drawSlot() (slot uint64) {
	c.runLocked(func() { slot = uint64(max(0, len(c.getLog().states)-1-c.random.IntN(10))) })
	return slot
}
