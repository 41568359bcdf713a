package simulation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// workload lists the operations of clients, administrators and collectors.
var workload = []struct {
	weight int
	// minFactor is 0 if a scenario may omit the operation.
	minFactor int
	run       func(*client, context.Context)
}{
	{24, 1, (*client).pushRandomUpdates},
	{6, 0, (*client).pushToOwnBranch},
	{6, 1, (*client).fetchRefs},
	{6, 1, (*client).collectRepository},
	{1, 0, (*client).sweepBucket},
	{2, 0, (*client).compactRepository},
	{1, 0, (*client).createRepository},
	{1, 0, (*client).deleteRepository},
	{1, 0, (*client).restoreRepository},
	{2, 0, (*client).forkRepository},
	{1, 0, (*client).renameRepository},
	{1, 0, (*client).changeProtection},
	{1, 0, (*client).restoreRef},
	{2, 0, (*client).uploadLFSObject},
	{2, 0, (*client).pushAndRollBack},
	{1, 0, (*client).deleteAndRestoreBranch},
	{1, 0, (*client).uploadAndDeleteRepository},
	{1, 0, (*client).deleteAndReuseName},
	{1, 0, (*client).protectAndUnprotect},
	{1, 0, (*client).renameAndRenameBack},
	{1, 0, (*client).collectDuringRenames},
	{2, 0, (*client).compactDuringPruning},
}

// client runs one operation on one repository. Each of its requests goes to a random instance.
type client struct {
	*simulation
	actor      string
	random     *rand.Rand
	repository reponame.Name
	// target is the other name of the last fork or rename, or empty.
	target reponame.Name
	// requestID is set for a copy of a request with an idempotency key, and firstVersion precedes all copies.
	requestID    repostate.RequestID
	firstVersion *version
	// server, unless nil, gets all requests. With isCutOff it serves them while its store requests wait.
	server       *instance
	isCutOff     bool
	precondition commit.Precondition
}

func (s *simulation) newClient(repository reponame.Name) *client {
	var actor string
	s.runLocked(func() {
		s.operationCount++
		actor = fmt.Sprintf("client%d", s.operationCount)
	})
	return &client{simulation: s, actor: actor, random: s.newRandom(actor), repository: repository}
}

func (s *simulation) startOperation(ctx context.Context, repository reponame.Name, run func(*client, context.Context)) {
	c := s.newClient(repository)
	s.tasks.Go(func() {
		if ctxtime.Sleep(ctx, drawLogUniform(c.random, time.Microsecond, time.Millisecond)) {
			run(c, ctx)
		}
	})
}

// exchange is a finished request.
type exchange struct {
	description string
	err         error
	// isLost means that the instance crashed or the client disconnected, so that no reply arrived.
	isLost bool
	// versions holds each version that the repository had during the request.
	versions []*version
	// arrival is nil if the instance crashed before it.
	arrival *arrival
	// hasUnseenConflict means that a write may conflict with a change that its instance had not cached when it arrived.
	hasUnseenConflict bool
}

func (c *client) sendRequest(ctx context.Context, description string, serve func(context.Context, *instance) error) exchange {
	var server *instance
	var start *version
	var mayDisconnect bool
	c.runLocked(func() {
		server, start, mayDisconnect = cmp.Or(c.server, drawElement(c.random, c.instances...)), c.getLog().getLatest(), c.injectsFaults
	})
	if c.requestID == 0 { // Copies share their actor, but not their preconditions.
		ctx = context.WithValue(ctx, actorKey{}, c.actor)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(server.ctx, cancel)()
	if mayDisconnect && c.random.Float64() < c.scenario.faultProbability {
		defer time.AfterFunc(drawLogUniform(c.random, 10*time.Millisecond, 2*time.Second), cancel).Stop()
	}
	result := exchange{description: fmt.Sprintf("%s %s on %s: %s", c.actor, c.repository, server.name, description)}
	c.recorder.addEvent("%s", result.description)
	if !c.isCutOff {
		result.err = server.waitWhilePaused(c.random)
	}
	if result.err = cmp.Or(result.err, server.ctx.Err()); result.err == nil {
		var recordEnd func()
		result.arrival, recordEnd = c.recordArrival(server)
		result.err = serve(ctx, server)
		recordEnd()
		// A write that changes no name replaces this by its own rule.
		result.hasUnseenConflict = c.hasUnseenConflict(result.arrival, newLifecycleRule(maxLifecycleDelay), c.repository, c.target)
	}
	if result.isLost = ctx.Err() != nil || server.ctx.Err() != nil; result.isLost {
		c.recorder.incrementCount("reply: lost")
		// A crash cancels its requests in the order of a map, so their clients continue at different instants.
		time.Sleep(drawLogUniform(c.newRandom(result.description), time.Microsecond, time.Millisecond))
	} else {
		c.recorder.addEvent("%s: returned %v", result.description, result.err)
	}
	c.runLocked(func() { result.versions = c.getLog().listVersionsSince(start) })
	return result
}

func (c *client) getLog() *logModel { return c.model.logs[c.repository] }

// getLatest stands for a listing that the client has just received.
func (c *client) getLatest() (latest *version) {
	c.runLocked(func() { latest = c.getLog().getLatest() })
	return latest
}

// checkError requires a failure that is no rejection to come from an injected fault.
func (c *client) checkError(request exchange, check string) {
	switch {
	case errors.Is(request.err, commit.ErrUnorderedChange) && request.hasUnseenConflict:
		c.recorder.incrementCount("reply: delayed past a change")
	case c.requestID != 0 && errors.Is(request.err, commit.ErrChangedAgain):
	case request.err != nil && !request.isLost && !hasInjectedCause(request.err.Error()):
		c.recorder.reportViolation(check, "%s failed without a fault: %v", request.description, request.err)
	}
}

// checkWrite compares the reply to a write with the log. rejection is the zero value unless the reply is one.
func (c *client) checkWrite(request exchange, kind string, rejection repostate.Verdict) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.requestID != 0 && !request.isLost {
		c.checkCopyLocked(request, kind, request.err == nil && rejection.IsAccepted())
	}
	key := operationKey{c.actor, kind}
	switch {
	case request.isLost:
	case errors.Is(request.err, repolog.ErrOutcomeUnknown), c.isAboutOneCopy(request, kind, rejection):
		c.recorder.incrementCount("reply: outcome unknown")
	case request.err == nil && rejection.IsAccepted():
		if c.recorder.incrementCount("reply: ok"); !c.model.isAccepted(key) {
			c.recorder.reportViolation(checkVerdictInLog, "%s succeeded, but the log holds the verdicts %v", request.description, c.model.verdicts[key])
		}
	default:
		c.recorder.incrementCount("reply: refused")
		c.model.isRefused[key] = true
		if c.model.isAccepted(key) || c.model.isRenamed[key] {
			c.recorder.reportViolation(checkRejectionFinal, "%s was refused after the log accepted it: %v, %v", request.description, rejection, request.err)
		}
	}
	if rejection.IsAccepted() {
		c.checkError(request, checkErrorHasCause)
	}
}

// lacksObjects reports whether the repository lacked one of required at some instant of the request.
func (e exchange) lacksObjects(required objectSet) bool {
	return slices.ContainsFunc(e.versions, func(v *version) bool { return !v.live.containsAll(required) })
}

// failedOnAbsentObject reports whether the error states that an object or its repository is absent, and one of required was.
func (e exchange) failedOnAbsentObject(required objectSet) bool {
	statesAbsence := errors.Is(e.err, odb.ErrNotFound) || errors.Is(e.err, repository.ErrNotFound) || e.err != nil && strings.Contains(e.err.Error(), "not our ref")
	return statesAbsence && e.lacksObjects(required)
}

// hasDeletion reports whether the name's repository or redirect was removed during the request.
func (e exchange) hasDeletion() bool {
	return e.versions[0].deletionCount != e.versions[len(e.versions)-1].deletionCount
}

func (e exchange) lacksRepository() bool {
	return slices.ContainsFunc(e.versions, func(v *version) bool { return !v.exists() })
}
