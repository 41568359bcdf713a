package gitremote

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
)

const (
	// MaxLFSBatchSize is the most objects of one batch request. It is the default of git-lfs, and the limit of GitHub.
	MaxLFSBatchSize      = 100
	maxBatchResponseSize = 4 << 20
	lfsMediaType         = "application/vnd.git-lfs+json"
)

// LFSObject identifies a Git LFS object.
type LFSObject struct {
	OID  string `json:"oid"`
	Size int64  `json:"size"`
}

// LFSTransfer is the remote's permission to download or upload one object.
type LFSTransfer struct {
	LFSObject
	// verification is nil unless an upload must be confirmed.
	action, verification *lfsAction
}

type lfsAction struct {
	URL    string            `json:"href"`
	Header map[string]string `json:"header"`
	// isAuthenticated means that the action needs no further credential.
	isAuthenticated bool
}

// PlanLFSDownloads returns a transfer for each of objects that the remote has. A server without Git LFS has none.
func (r *Remote) PlanLFSDownloads(ctx context.Context, objects []LFSObject) ([]LFSTransfer, error) {
	transfers, err := r.requestBatch(ctx, "download", objects)
	if status, _ := errors.AsType[statusError](err); isAbsence(int(status)) || status == http.StatusMethodNotAllowed || status == http.StatusNotImplemented {
		return nil, nil
	}
	return transfers, r.wrapError("request Git LFS downloads", err)
}

// PlanLFSUploads returns a transfer for each of objects that the remote lacks.
func (r *Remote) PlanLFSUploads(ctx context.Context, objects []LFSObject) ([]LFSTransfer, error) {
	transfers, err := r.requestBatch(ctx, "upload", objects)
	return transfers, r.wrapError("request Git LFS uploads", err)
}

func isAbsence(status int) bool { return status == http.StatusNotFound || status == http.StatusGone }

func (r *Remote) requestBatch(ctx context.Context, operation string, objects []LFSObject) ([]LFSTransfer, error) {
	endpoint := *r.baseURL
	if !strings.HasSuffix(endpoint.Path, ".git") { // git-lfs derives the endpoint in the same way.
		endpoint.Path, endpoint.RawPath = endpoint.Path+".git", endpoint.EscapedPath()+".git"
	}
	body, err := r.postJSON(ctx, request{target: endpoint.JoinPath("info/lfs/objects/batch")},
		map[string]any{"operation": operation, "transfers": []string{"basic"}, "objects": objects})
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return parseBatchResponse(body, operation, objects)
}

// parseBatchResponse ignores the objects that requested lacks.
func parseBatchResponse(input io.Reader, operation string, requested []LFSObject) (transfers []LFSTransfer, _ error) {
	var batch struct {
		Objects []struct {
			OID             string                `json:"oid"`
			IsAuthenticated bool                  `json:"authenticated"`
			Actions         map[string]*lfsAction `json:"actions"`
			Error           *struct {
				Code    int    `json:"code"`
				Message string `json:"message"`
			} `json:"error"`
		} `json:"objects"`
	}
	if err := json.NewDecoder(io.LimitReader(input, maxBatchResponseSize)).Decode(&batch); err != nil {
		return nil, err
	}
	pending := slices.Clone(requested)
	for _, answer := range batch.Objects {
		index := slices.IndexFunc(pending, func(object LFSObject) bool { return object.OID == answer.OID })
		if index < 0 {
			continue
		}
		transfer := LFSTransfer{LFSObject: pending[index], action: answer.Actions[operation], verification: answer.Actions["verify"]}
		pending = slices.Delete(pending, index, index+1)
		if failure := answer.Error; failure != nil && (operation != "download" || !isAbsence(failure.Code)) {
			return nil, fmt.Errorf("object %s: code %d: %s", answer.OID, failure.Code, failure.Message)
		} else if failure == nil && transfer.action != nil {
			transfer.action.isAuthenticated = answer.IsAuthenticated
			transfers = append(transfers, transfer)
		}
	}
	if len(pending) > 0 {
		return nil, fmt.Errorf("the response omits object %s", pending[0].OID)
	}
	return transfers, nil
}

// OpenLFSObject starts a result of PlanLFSDownloads. The caller verifies the content, and closes the result.
func (r *Remote) OpenLFSObject(ctx context.Context, transfer LFSTransfer) (io.ReadCloser, error) {
	planned, err := transfer.action.newRequest(http.MethodGet)
	var body *response
	if err == nil {
		body, err = r.sendRequest(ctx, planned)
	}
	if err != nil {
		return nil, r.wrapError("download Git LFS object "+transfer.OID, err)
	}
	return body, nil
}

// UploadLFSObject carries out a result of PlanLFSUploads.
func (r *Remote) UploadLFSObject(ctx context.Context, transfer LFSTransfer, content io.ReaderAt) (err error) {
	defer func() { err = r.wrapError("upload Git LFS object "+transfer.OID, err) }()
	planned, err := transfer.action.newRequest(http.MethodPut)
	if err != nil {
		return err
	}
	planned.contentType, planned.bodySize = "application/octet-stream", transfer.Size
	planned.openBody = func() io.Reader { return io.NewSectionReader(content, 0, transfer.Size) }
	if err := discardResponse(r.sendRequest(ctx, planned)); err != nil || transfer.verification == nil {
		return err
	}
	if planned, err = transfer.verification.newRequest(http.MethodPost); err != nil {
		return err
	}
	return discardResponse(r.postJSON(ctx, planned, transfer.LFSObject))
}

func (a *lfsAction) newRequest(method string) (request, error) {
	target, err := url.Parse(a.URL)
	return request{method: method, target: target, action: a}, err
}

func (r *Remote) postJSON(ctx context.Context, planned request, value any) (*response, error) {
	encoded, _ := json.Marshal(value) // Every field has an encoding.
	planned.method, planned.accept, planned.contentType = http.MethodPost, lfsMediaType, lfsMediaType
	planned.openBody, planned.bodySize = func() io.Reader { return bytes.NewReader(encoded) }, int64(len(encoded))
	return r.sendRequest(ctx, planned)
}

// discardResponse waits for the end of body, because a server may send its status before it has stored an upload.
func discardResponse(body *response, err error) error {
	if err != nil {
		return err
	}
	defer body.Close()
	_, err = io.Copy(io.Discard, io.LimitReader(body, maxBatchResponseSize))
	return err
}
