package lfs

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"

	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/service/clientio"
	"github.com/veltrane/packlog/internal/transport/httperror"
)

const (
	// memoryPerBodyByte covers the decoder's buffer, and a growing slice with a pointer for every second byte.
	memoryPerBodyByte = 32
	// maxUnreservedBodySize exceeds the default batch of git-lfs.
	maxUnreservedBodySize = 16 << 10
)

var errBatchTooLarge = httperror.Errorf(http.StatusRequestEntityTooLarge, "the batch exceeds the limit of %d objects or %d bytes", maxBatchObjects, maxBatchBytes)

// decodeBody receives the whole JSON body before it reserves the memory to decode it into target.
// It passes an error of the decoder to describeInvalid.
func (h *Handler) decodeBody(request *http.Request, target any, describeInvalid func(error) error) error {
	body, err := clientio.Receive(request.Context(), h.options.SpoolDirectory, request.Body, maxBatchBytes)
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return describeInvalid(err)
	} else if err != nil {
		return err
	}
	defer body.Close()
	if body.Size() > maxBatchBytes {
		return errBatchTooLarge
	}
	if body.Size() > maxUnreservedBodySize {
		lease, err := admission.Reserve(request.Context(), admission.Memory, memoryPerBodyByte*body.Size())
		if err != nil {
			return err
		}
		defer lease.Release()
	}
	if err := json.NewDecoder(body.NewReader()).Decode(target); err != nil {
		return describeInvalid(err)
	}
	return nil
}
