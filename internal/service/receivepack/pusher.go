package receivepack

import (
	"errors"
	"strings"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/writelimit"
)

// Pusher is the authenticated sender of a push.
type Pusher struct {
	Actor string
	// AuthorizeRef returns an error if the sender may not update the ref. Nil allows every ref.
	AuthorizeRef func(name string) error
	// ConfirmAccess, if not nil, ends a check that overlaps the push's own reads. It
	// runs before the push changes or reveals anything. The client sees the text of
	// its error, unless that is objstore.ErrUnavailable.
	ConfirmAccess func() error
	// OpenRenameTarget, if set, returns the repository that a renamed one has become, or nil if the sender may not write to it.
	OpenRenameTarget func(reponame.Name) *repository.Repository
	// IsRefLimited means that AuthorizeRef refuses some refs.
	IsRefLimited bool
	// Policy is that of the ingest.Request.
	Policy writelimit.Policy
	// IdempotencyKey, unless empty, marks the pushes of Actor with equal commands as copies.
	IdempotencyKey string
	// MayResend means that the client repeats a request without a response, and does not tell its user.
	MayResend bool
	// Precondition applies unless the push states its observed slot.
	Precondition commit.Precondition
}

func (p Pusher) getRequestID(request *request) repostate.RequestID {
	commands := [][]byte{[]byte(strings.Join(request.options, "\n"))}
	for _, update := range request.updates {
		commands = append(commands, []byte(update.Name), update.Old.Bytes(), update.New.Bytes())
	}
	return repostate.NewRequestID(p.Actor, p.IdempotencyKey, commands...)
}

func (p Pusher) authorizeUpdates(updates []repostate.RefUpdate) repostate.Verdict {
	for index := 0; p.AuthorizeRef != nil && index < len(updates); index++ {
		if err := p.AuthorizeRef(updates[index].Name); err != nil {
			return repostate.Verdict{Code: repostate.Invalid, Ref: updates[index].Name, Message: err.Error()}
		}
	}
	return repostate.Verdict{}
}

func (p Pusher) confirmAccess() error {
	if p.ConfirmAccess == nil {
		return nil
	}
	err := p.ConfirmAccess()
	if err == nil || errors.Is(err, objstore.ErrUnavailable) {
		return err
	}
	return requestError{err}
}
