package api

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"net/http"
	"os"

	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/service/clientio"
	"github.com/veltrane/packlog/internal/transport/auth"
	"github.com/veltrane/packlog/internal/transport/httperror"
)

// maxSmallWriteMemory replaces the estimate for a read in a small write, which reads only the paths that it changes.
const maxSmallWriteMemory = 8 << 20

var errRestartRequired = errors.New("the read must start again with more memory")

// serveWithinBudget gives a read priority Low. It receives the body of a write, whose size then decides its priority.
func (c *call) serveWithinBudget(serve func(*call) error) (err error) {
	defer c.reservation.Release()
	if c.request.Method == http.MethodGet || c.request.Method == http.MethodHead {
		var endRequest func()
		if c.ctx, endRequest, err = admission.StartLowPriorityRequest(c.ctx); err != nil {
			return err
		}
		defer endRequest()
		if c.repo != nil {
			release, err := c.repo.Account.AdmitRead(c.ctx)
			if err != nil {
				return err
			}
			defer release()
		}
		return c.serveRead(serve)
	}
	if response, isLimited := c.response.(interface{ AdmitResponse() error }); isLimited {
		if err := response.AdmitResponse(); err != nil {
			return err
		}
	}
	if c.repo != nil {
		defer c.repo.Account.AdmitWrite(c.ctx)()
	}
	if err := c.receiveBody(); err != nil {
		return err
	}
	defer c.body.Close()
	if c.body.Size() > c.MaxRequestSize {
		return httperror.Errorf(http.StatusRequestEntityTooLarge, "request size exceeds the limit of %d bytes", c.MaxRequestSize)
	}
	if err := c.confirmAccess(); err != nil { // The client decides how long the body takes.
		return err
	}
	if c.body.Size() > admission.MaxSmallRequestSize {
		c.ctx = admission.Demote(c.ctx)
	}
	return serve(c)
}

// serveRead starts serve again whenever it must wait for more memory, so that it holds nothing during that wait.
func (c *call) serveRead(serve func(*call) error) error {
	for c.isRestartable = true; ; {
		if err := serve(c); err == nil || !c.needsRestart {
			return err
		}
		c.needsRestart = false
		c.reservation.Release()
		if err := c.reservation.Reserve(c.ctx, c.reservedMemory, admission.None); err != nil {
			return err
		}
	}
}

func (c *call) receiveBody() (err error) {
	if watcher, found := c.response.(interface{ WatchAccess(func() error) }); found {
		watcher.WatchAccess(func() error { return c.Revocations.StartCheck(c.grant) })
	}
	c.body, err = clientio.Receive(c.ctx, c.SpoolDirectory, io.TeeReader(c.request.Body, &c.bodyElements), c.MaxRequestSize)
	if err == nil || errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, pack.ErrSpool) || errors.Is(err, admission.ErrOverloaded) ||
		errors.Is(err, auth.ErrUnauthenticated) {
		return err
	}
	return newBadRequest("read request body: %w", err)
}

// decodeBody also sets c.bodyHash. Without withAdmission it holds the memory of the
// body only until it returns, so that a service can then wait for its own.
func (c *call) decodeBody(target any) error {
	if !c.reservation.IsHeld() {
		defer c.reservation.Release()
		if err := c.reserveInQueue(c.estimateBodyMemory(), admission.None); err != nil {
			return err
		}
	}
	body, hash := bytes.NewBuffer(make([]byte, 0, c.body.Size())), sha256.New()
	if _, err := admission.Copy(c.ctx, io.MultiWriter(body, hash), c.body.NewReader()); err != nil {
		return err
	}
	hash.Sum(c.bodyHash[:0])
	return decodeDocument(c.ctx, body.Bytes(), target)
}

// decodeBodyWithFiles is decodeBody that decodes long files into files. It requires withAdmission.
func (c *call) decodeBodyWithFiles(target any, files *fileSpool) error {
	hash := sha256.New()
	document, err := files.extractFiles(io.TeeReader(admission.NewYieldingReader(c.ctx, c.body.NewReader()), hash))
	if err != nil {
		return err
	}
	hash.Sum(c.bodyHash[:0])
	_ = c.body.Close() // The pack of the files needs the disk space.
	return decodeDocument(c.ctx, document, target)
}

// withAdmission queues a route whose cost depends on the size of the repository or of the request.
func withAdmission(serve func(*call) error) func(*call) error {
	return func(c *call) error {
		if c.isRestartable && c.reservedMemory > 0 { // serveRead has reserved it.
			return serve(c)
		}
		memory := c.repo.EstimateReadMemory()
		if admission.GetPriority(c.ctx) == admission.High {
			memory = min(memory, maxSmallWriteMemory)
		}
		if c.body != nil { // The estimate for a read is an upper bound, so only the body can cause a refusal.
			memory = max(c.estimateBodyMemory(), admission.ClampMemory(c.ctx, memory+c.estimateBodyMemory()))
		}
		c.reservedMemory = memory
		if err := c.reserveInQueue(memory, admission.APIRequests); err != nil {
			return err
		}
		return serve(c)
	}
}

// reserveInQueue is Reservation.Reserve for a call that has not read the log yet.
func (c *call) reserveInQueue(memory int64, resource admission.Resource) error {
	defer c.precondition.WatchWait()()
	return c.reservation.Reserve(c.ctx, memory, resource)
}

// raiseReservation waits until the call has at least byteCount of memory. It then no longer counts as small.
// A read that has sent nothing returns errRestartRequired instead of waiting.
func (c *call) raiseReservation(byteCount int64) error {
	if c.needsRestart {
		return errRestartRequired
	}
	if byteCount <= c.reservedMemory {
		return nil
	}
	previousMemory := c.reservedMemory
	if c.reservedMemory = byteCount; c.isRestartable {
		c.reservation.ReleaseCount()
		isAllowed := admission.ClampMemory(c.ctx, byteCount) == byteCount
		if isAllowed && c.reservation.IsHeld() && c.reservation.TryGrow(min(byteCount, admission.GetMaxAmount(c.ctx, admission.Memory))) {
			return nil
		}
		c.reservedMemory = max(byteCount, admission.ClampMemory(c.ctx, 2*previousMemory)) // Doubling bounds the count of restarts.
		c.needsRestart = true
		return errRestartRequired
	}
	c.reservation.Release()
	return c.reservation.Reserve(admission.WithPriority(c.ctx, admission.Low), byteCount, admission.None)
}

// reserveTreeMemory is the commitbuilder.Request.ReserveMemory of the call.
func (c *call) reserveTreeMemory(byteCount int64) error {
	return c.raiseReservation(c.estimateBodyMemory() + byteCount)
}
