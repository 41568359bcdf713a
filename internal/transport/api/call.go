package api

import (
	"context"
	"crypto/sha256"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"golang.org/x/sync/singleflight"

	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/browse"
	"github.com/veltrane/packlog/internal/service/repoadmin"
	"github.com/veltrane/packlog/internal/transport/auth"
)

const idempotencyKeyHeader = "Idempotency-Key"

// call is one authenticated request.
type call struct {
	*Options
	ctx      context.Context // A call lives as long as its request.
	response http.ResponseWriter
	request  *http.Request
	query    url.Values
	grant    *auth.Grant
	// precondition is set for a write.
	precondition commit.Precondition
	// bodyHash is the SHA-256 of the request body, once decodeBody has read that.
	bodyHash [sha256.Size]byte
	// repo is the repository in the path, if the route has one.
	repo *repository.Repository
	// body is nil for a read.
	body         *pack.Spool
	bodyElements elementCounter
	reservation  admission.Reservation
	// reservedMemory is the amount that withAdmission or raiseReservation has reserved.
	reservedMemory int64
	// isRestartable is set for a read until it sends a byte, and needsRestart while it returns to serveRead for reservedMemory.
	isRestartable, needsRestart bool
	// eventPageReads is that of the Handler.
	eventPageReads *singleflight.Group
}

// getRequestID returns the ID that the copies of a write share, or 0 if it has no idempotency key.
func (c *call) getRequestID() repostate.RequestID {
	key := c.request.Header.Get(idempotencyKeyHeader)
	commands := [][]byte{[]byte(c.request.Method), []byte(strings.ToLower(c.request.URL.Path)), c.bodyHash[:]}
	if slot := c.precondition.ObservedSlot; slot != nil {
		commands = append(commands, strconv.AppendUint(nil, *slot, 10))
	}
	return repostate.NewRequestID(c.grant.Subject, key, commands...)
}

// confirmAccess fails if the call's credential is revoked.
func (c *call) confirmAccess() error { return c.Revocations.FinishCheck(c.ctx, c.grant) }

// getAdmin returns the service for the call's write.
func (c *call) getAdmin() *repoadmin.Service {
	return c.Admin.WithRequest(commit.Request{ID: c.getRequestID(), Precondition: c.precondition, CheckAccess: c.newAccessCheck()})
}

func (c *call) newReader(state *repostate.State, objects *odb.View) *browse.Reader {
	reader := browse.NewReader(c.repo.Log, state, objects)
	reader.ReserveMemory = c.raiseReservation
	reader.OpenRecentTrees = func() *odb.View { return c.repo.OpenRecentTrees(c.ctx, state) }
	return reader
}

// openCommit returns a reader of fresh state and the commit that revision names in it.
func (c *call) openCommit(revision string) (*browse.Reader, *browse.Commit, error) {
	return c.openRevision(revision, false)
}

// openTree is openCommit for a call that reads only the commit's trees and blobs.
func (c *call) openTree(revision string) (*browse.Reader, *browse.Commit, error) {
	return c.openRevision(revision, !strings.Contains(revision, "~")) // That suffix needs the commit graph.
}

func (c *call) openRevision(revision string, prefersTreeCache bool) (*browse.Reader, *browse.Commit, error) {
	state, err := c.loadState()
	if err != nil {
		return nil, nil, err
	}
	reader := c.newReader(state, c.openObjects(state, prefersTreeCache))
	commit, err := reader.ResolveCommit(c.ctx, revision)
	return reader, commit, err
}

// openObjects returns the objects of state, and starts their read-ahead.
func (c *call) openObjects(state *repostate.State, prefersTreeCache bool) *odb.View {
	if prefersTreeCache && repository.HasTreeCache(state) {
		objects := c.repo.OpenHeadObjects(state)
		objects.ReadAheadCommit(c.ctx, state.GetHeadID())
		return objects
	}
	objects := c.repo.OpenObjects(state)
	objects.ReadAhead(c.ctx, state.GetHeadID())
	return objects
}

// authorizeName returns the normalized name if the caller has scope on it.
func (c *call) authorizeName(text string, scope auth.Scope) (reponame.Name, error) {
	name, err := reponame.Parse(text)
	if err != nil {
		return "", newBadRequest("%w", err)
	}
	return name, c.grant.Authorize(name, scope)
}

// recordAccess names the caller and the repository, which may be "", in the access log.
func (c *call) recordAccess(name reponame.Name) {
	if recorder, found := c.response.(interface {
		RecordAccess(repository, actor string)
	}); found {
		recorder.RecordAccess(string(name), c.grant.Subject)
	}
}
