package chaos

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/dev/gitclient"
	"github.com/veltrane/packlog/internal/dev/historycheck"
)

// repackedBlobSize makes the instance that receives a push repack the repository in the background.
const repackedBlobSize = 300 << 10

// change is a request that has no further effect when it is repeated.
type change struct {
	kind historycheck.Kind
	send func(ctx context.Context, url string) error
	// repeatedStatus is the HTTP status of a repetition after the change has applied, if that is not 2xx.
	repeatedStatus int
	// checkEffect, if not nil, succeeds once the change is visible, which may be before its last step.
	checkEffect func(ctx context.Context, url string) error
	// laterWriteCount is how many store writes after the first upload are worth stalling.
	laterWriteCount int64
	updateModel     func()
	// prepareUndo, if not nil, returns the change that brings the former state back.
	prepareUndo func(*repositoryModel) change
}

func (c *client) pickChange(model *repositoryModel) change {
	switch choice := c.random.IntN(100); {
	case model.isDeleted && choice < 20:
		return c.prepareCreate(model)
	case model.isDeleted && choice < 50:
		model.reset()
		return c.preparePush(model)
	case model.isDeleted:
		return c.prepareRestore(model)
	case model.isSHA256: // The clients can push only SHA-1 objects.
		return c.prepareDelete(model)
	case model.tip == nil || choice < 30:
		return c.preparePush(model)
	case choice < 40:
		return c.prepareLFSUpload(model)
	case choice < 55:
		return c.prepareConfigure(model)
	case choice < 75:
		return c.prepareRename(model)
	case choice < 85:
		return c.prepareRefRestore(model, c.pickSnapshot(model))
	default:
		return c.prepareDelete(model)
	}
}

func (c *client) prepareCreate(model *repositoryModel) change {
	model.reset()
	body := fmt.Sprintf(`{"name": %q, "object_format": "sha256"}`, model.name)
	return change{
		kind: historycheck.KindCreate, repeatedStatus: http.StatusConflict,
		send: func(ctx context.Context, url string) error {
			header := http.Header{"Content-Type": {"application/json"}}
			return c.git.WithURL(url).SendHTTP(ctx, http.MethodPost, path.Clean(gitclient.RepositoriesPath), header, strings.NewReader(body), io.Discard)
		},
		updateModel: func() { model.isSHA256 = true },
	}
}

func (c *client) prepareDelete(model *repositoryModel) change {
	return change{
		kind: historycheck.KindDelete, send: c.bindAPICall(http.MethodDelete, model.name, nil), repeatedStatus: http.StatusNotFound,
		updateModel: func() { model.isDeleted = true },
	}
}

func (c *client) prepareConfigure(model *repositoryModel) change {
	field := "protect"
	if model.areTagsProtected {
		field = "unprotect"
	}
	return change{
		kind: historycheck.KindConfigure, send: c.bindAPICall(http.MethodPatch, model.name, document{field: []string{"refs/tags/*"}}),
		updateModel: func() { model.areTagsProtected = !model.areTagsProtected }, prepareUndo: c.prepareConfigure,
	}
}

func (c *client) bindAPICall(method, path string, body document) func(ctx context.Context, url string) error {
	return func(ctx context.Context, url string) error { return c.callAPI(ctx, url, method, path, body, nil) }
}

var errPushRejected = fmt.Errorf("%w: a push without a conflict was rejected", errModelMismatch)

func (c *client) preparePush(model *repositoryModel) change {
	var request pushRequest
	created := c.createSuccessor(&request, model.tip, nil)
	request.addUpdate(lifecycleRef, model.tip, created)
	push := change{kind: historycheck.KindSequentialPush, updateModel: func() { model.tip = created }}
	if model.tip == nil || c.isDrawn(30) {
		blob := make([]byte, repackedBlobSize)
		_, _ = rand.Read(blob) // It never fails.
		request.pack.addBlob(blob, nil)
		push.laterWriteCount = 3
	} else if model.tip != nil {
		past := model.snapshots[len(model.snapshots)-1]
		push.prepareUndo = func(model *repositoryModel) change { return c.prepareRefRestore(model, past) }
	}
	name, body := model.name, gitclient.PushRequest{Updates: request.commands, Pack: request.pack.encodePack()}
	push.send = func(ctx context.Context, url string) error {
		return expectAcceptance(c.git.WithURL(url).SendPush(ctx, name, body))
	}
	return push
}

func expectAcceptance(result gitclient.PushResult) error {
	if result.Outcome == gitclient.OutcomeRejected || result.Outcome == gitclient.OutcomePossibleResend {
		return errors.Join(errPushRejected, result.Err)
	}
	return result.Err
}

func (c *client) prepareLFSUpload(model *repositoryModel) change {
	name, content := model.name, []byte(rand.Text())
	return change{
		kind: historycheck.KindUploadLFS,
		send: func(ctx context.Context, url string) error {
			return c.git.WithURL(url).SendHTTP(ctx, http.MethodPut, formatLFSPath(name, content), nil, bytes.NewReader(content), io.Discard)
		},
		updateModel: func() { model.lfsObjects = append(slices.Clip(model.lfsObjects), content) },
	}
}

func (c *client) prepareRename(model *repositoryModel) change {
	if model.formerName != "" && c.isDrawn(70) {
		return c.prepareRenameTo(model, model.formerName)
	}
	return c.prepareRenameTo(model, fmt.Sprint(model.namePrefix, "-", c.random.Uint32()))
}

func (c *client) prepareRenameTo(model *repositoryModel, newName string) change {
	formerName := model.name
	return change{
		kind: historycheck.KindRename, send: c.bindAPICall(http.MethodPost, model.name+"/rename", document{"name": newName}),
		checkEffect: func(ctx context.Context, url string) error {
			err := c.callAPI(ctx, url, http.MethodGet, newName, nil, nil)
			if err == nil {
				formerName = "" // It may still be frozen, and a late repetition would rename its next repository.
			}
			return err
		},
		laterWriteCount: 7, prepareUndo: c.prepareRename,
		updateModel: func() {
			model.formerName, model.name, model.isNameReused, model.snapshots = formerName, newName, false, nil
		},
	}
}

// prepareRestore restores the state at the deletion or at an earlier slot.
func (c *client) prepareRestore(model *repositoryModel) change {
	body, restored := document{}, model.contents
	if c.isDrawn(50) {
		past := c.pickSnapshot(model)
		body["slot"], restored = past.slot, past.contents
	}
	return change{
		kind: historycheck.KindRestore, send: c.bindAPICall(http.MethodPost, model.name+"/restore", body), repeatedStatus: http.StatusConflict,
		updateModel: func() { model.isDeleted, model.contents, model.snapshots = false, restored, nil },
	}
}

func (c *client) prepareRefRestore(model *repositoryModel, past snapshot) change {
	return change{
		kind: historycheck.KindRestoreRef, repeatedStatus: http.StatusConflict,
		send:        c.bindAPICall(http.MethodPost, model.name+"/restore-ref", document{"ref": lifecycleRef, "slot": past.slot}),
		updateModel: func() { model.tip = past.tip },
	}
}

func (c *client) pickSnapshot(model *repositoryModel) snapshot {
	if c.isDrawn(50) { // It undoes the last change.
		return model.snapshots[max(0, len(model.snapshots)-2)]
	}
	return model.snapshots[c.random.IntN(len(model.snapshots))]
}
