package lfs

import (
	"cmp"
	"context"
	"io"
	"net/http"

	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/clientio"
	"github.com/veltrane/packlog/internal/transport/auth"
	"github.com/veltrane/packlog/internal/transport/httperror"
)

// Copy is an upload whose content the server reads from another server. Its Grant has scope write on Repository.
type Copy struct {
	Repository   *repository.Repository
	Grant        *auth.Grant
	Revocations  *auth.Revocations
	Precondition commit.Precondition
	OID          string
	Size         int64
	OpenContent  func() (io.ReadCloser, error)
}

// CopyObject applies the limits and checks of an upload, and then stores the object.
func (h *Handler) CopyObject(ctx context.Context, copied Copy) error {
	if err := h.checkSize(copied.Grant.Limits, copied.OID, copied.Size); err != nil {
		return err
	}
	if err := h.options.WriteRates.AdmitUpload(ctx, copied.Grant.GetWritePolicy()); err != nil {
		return err
	}
	content, err := copied.OpenContent()
	if err != nil {
		return err
	}
	defer content.Close()
	spool := pack.NewRequestSpool(ctx, h.options.SpoolDirectory)
	defer spool.Close()
	if err := h.copyVerified(spool, io.LimitReader(content, copied.Size), copied.OID, copied.Grant.Limits); err != nil {
		if status, message := httperror.Describe(err); status == http.StatusBadRequest {
			return httperror.Errorf(http.StatusFailedDependency, "the remote sent an invalid Git LFS object: %s", message)
		}
		return err
	}
	request := Request{Request: new(http.Request).WithContext(ctx), Repository: copied.Repository, Grant: copied.Grant, Revocations: copied.Revocations}
	return h.addObject(request, copied.Precondition, copied.OID, spool.NewReader())
}

// WriteObject writes the content of stored to output.
func (h *Handler) WriteObject(ctx context.Context, stored repostate.LFSObject, output io.Writer) error {
	unusedOutput := clientio.NewOutput(ctx, h.options.SpoolDirectory, io.Discard)
	content := &chunkReader{ctx: ctx, store: h.options.Store, key: stored.GetStoreKey(), oid: stored.OID, size: stored.Size, output: unusedOutput}
	err := content.reserveChunk()
	if err == nil {
		_, err = io.Copy(output, io.NewSectionReader(content, 0, stored.Size))
	}
	return cmp.Or(err, content.waitForClient())
}
