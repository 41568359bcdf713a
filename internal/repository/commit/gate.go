package commit

import (
	"context"

	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Gate refuses the writes of clients by rules that lie outside the log. It sees each write whose Request has CheckAccess.
type Gate interface {
	// Prefetch starts the reads that AdmitOperation may need. It never blocks.
	Prefetch(reponame.Name)
	// AdmitOperation decides a validated operation. The caller always calls release, once the write has ended.
	AdmitOperation(context.Context, reponame.Name, *repostate.State, *repostate.Operation) (_ repostate.Verdict, release func(mayHaveApplied bool), _ error)
}

// SetGate must precede every write to the repository name. gate may be nil.
func (c *Committer) SetGate(name reponame.Name, gate Gate) { c.name, c.gate = name, gate }

// PreviewGate returns the verdict of the Gate on operation, for a caller that stores or builds something before its commit.
func (c *Committer) PreviewGate(ctx context.Context, operation *repostate.Operation) (repostate.Verdict, error) {
	if c.gate == nil {
		return repostate.Verdict{}, nil
	}
	verdict, release, err := c.gate.AdmitOperation(ctx, c.name, c.log.Reader.GetState(), operation)
	release(false)
	return verdict, err
}

func (w *Write) isGated() bool { return w.committer.gate != nil && w.request.CheckAccess != nil }

// passGate replaces the admission of an earlier validation with that of operation.
func (w *Write) passGate(ctx context.Context, operation *repostate.Operation) (verdict repostate.Verdict, err error) {
	if w.releaseGate(); w.isGated() {
		verdict, w.releaseAdmission, err = w.committer.gate.AdmitOperation(ctx, w.committer.name, w.log.Reader.GetState(), operation)
	}
	return verdict, err
}

func (w *Write) releaseGate() {
	if w.releaseAdmission != nil {
		w.releaseAdmission(true)
		w.releaseAdmission = nil
	}
}
