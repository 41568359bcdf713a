package api

import (
	"context"
	"errors"
	"net/http"

	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/process/httpclient"
	"github.com/veltrane/packlog/internal/service/ingest"
	"github.com/veltrane/packlog/internal/transport/gitremote"
	"github.com/veltrane/packlog/internal/transport/httperror"
	"github.com/veltrane/packlog/internal/transport/remotesync"
)

func fetchFromRemote(c *call) error { return c.serveTransfer(c.Remotes.Fetch) }

func pushToRemote(c *call) error { return c.serveTransfer(c.Remotes.Push) }

func (c *call) serveTransfer(runTransfer func(context.Context, remotesync.Request) ([]remotesync.Result, error)) error {
	var body struct {
		URL           string   `json:"url"`
		Authorization string   `json:"authorization"`
		Refspecs      []string `json:"refspecs"`
		Prunes        bool     `json:"prune"`
		PushOptions   []string `json:"push_options"`
	}
	if err := c.decodeBody(&body); err != nil {
		return err
	}
	results, err := runTransfer(c.ctx, remotesync.Request{
		Repository: c.repo, Grant: c.grant, Precondition: c.precondition,
		URL: body.URL, Authorization: body.Authorization, Refspecs: body.Refspecs, Prunes: body.Prunes, PushOptions: body.PushOptions,
		DescribeError: describeTransferError,
	})
	return c.writeResult(http.StatusOK, map[string]any{"results": results}, assignTransferStatus(err))
}

func describeTransferError(err error) *remotesync.RetainedError {
	status, body := describeError(assignTransferStatus(err))
	return &remotesync.RetainedError{Status: status, Code: body.Code, Message: body.Message, Ref: body.Ref}
}

func assignTransferStatus(err error) error {
	_, isRemoteError := errors.AsType[*gitremote.Error](err)
	_, isInvalidPack := errors.AsType[*ingest.PackError](err)
	_, exceedsLimit := errors.AsType[*pack.LimitError](err)
	switch {
	case errors.Is(err, httpclient.ErrHostNotAllowed):
		return httperror.Errorf(http.StatusForbidden, "%w", err)
	case errors.Is(err, gitremote.ErrInvalidArgument), errors.Is(err, remotesync.ErrInvalidRequest):
		return newBadRequest("%w", err)
	case isInvalidPack && !exceedsLimit:
		return httperror.Errorf(http.StatusFailedDependency, "the remote sent an invalid pack: %s", err.Error())
	case isRemoteError, errors.Is(err, remotesync.ErrTimeout):
		return httperror.Errorf(http.StatusFailedDependency, "%w", err)
	default:
		return err
	}
}
