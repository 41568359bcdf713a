package chaos

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/dev/gitclient"
	"github.com/veltrane/packlog/internal/dev/historycheck"
)

const maxChangesPerRepository = 24

// change is a request that has no further effect when it is repeated.
type change struct {
	kind historycheck.Kind
	send func(ctx context.Context, url string) error
	// repeatedStatus is the HTTP status of a repetition after the change has applied, if that is not 2xx.
	repeatedStatus int
	updateModel    func()
}

// runLifecycles takes one repository after another through pushes, Git LFS
// uploads, renames, deletions and restores, and verifies it after each change. Names and
// ref values recur, so an abandoned attempt that is applied later contradicts the model.
func (c *client) runLifecycles(ctx context.Context, stop <-chan struct{}) {
	for isRunning(ctx, stop) {
		model := &repositoryModel{name: c.generateName("lifecycle")}
		for range maxChangesPerRepository {
			c.applyChange(ctx, model.name, c.pickChange(model))
			if !c.verifyModel(ctx, model) || !isRunning(ctx, stop) {
				break
			}
		}
		c.mutex.Lock()
		c.finalModels = append(c.finalModels, model)
		c.mutex.Unlock()
	}
}

func (c *client) generateName(prefix string) string {
	return c.options.Namespace + "/" + prefix + "-" + strings.ToLower(rand.Text())
}

// applyChange repeats next until it has an answer. It abandons some first attempts at a random step.
func (c *client) applyChange(ctx context.Context, name string, next change) {
	c.lifecycleRepository.Store(&name)
	// The writer of the last slot does not look for other uploads. So an abandoned
	// one stays undecided while the changes go to one instance, and until they move on.
	if c.isDrawn(25) {
		c.lastChangeURL = ""
	}
	attemptCount, startedAt, preferredURL := 0, time.Time{}, c.lastChangeURL
	c.recordUntilAnswered(ctx, next.kind, name, func(ctx context.Context, url string) error {
		attemptCount, startedAt = attemptCount+1, time.Now()
		if attemptCount == 1 && !c.options.IsUpgrade && c.isDrawn(40) {
			var cancel context.CancelFunc
			ctx, cancel = c.newAbandonedContext(ctx, name, c.changeDurations[next.kind])
			defer cancel()
		} else if preferredURL != "" {
			url, preferredURL = preferredURL, ""
		}
		c.lastChangeURL = url
		err := next.send(ctx, url)
		if attemptCount > 1 && (hasStatus(err, next.repeatedStatus) || errors.Is(err, errPushRejected)) {
			return nil // verifyModel requires that an earlier attempt applied.
		}
		return err
	})
	c.changeDurations[next.kind] = time.Since(startedAt)
	next.updateModel()
}

func (c *client) pickChange(model *repositoryModel) change {
	switch choice := c.random.IntN(100); {
	case model.isDeleted && choice < 40:
		*model = repositoryModel{name: model.name, formerName: model.formerName}
		return c.preparePush(model)
	case model.isDeleted:
		return c.prepareRestore(model)
	case model.tip == nil || choice < 35:
		return c.preparePush(model)
	case choice < 55:
		return c.prepareLFSUpload(model)
	case choice < 70:
		return c.prepareRename(model)
	case choice < 85:
		return c.prepareRefRestore(model)
	default:
		return change{
			kind: historycheck.KindDelete, send: c.bindAPICall(http.MethodDelete, model.name, nil), repeatedStatus: http.StatusNotFound,
			updateModel: func() { model.isDeleted = true },
		}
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
	body := gitclient.PushRequest{Updates: request.commands, Pack: request.pack.encodePack()}
	return change{
		kind: historycheck.KindSequentialPush,
		send: func(ctx context.Context, url string) error {
			result := c.git.WithURL(url).SendPush(ctx, model.name, body)
			if result.Outcome == gitclient.OutcomeRejected {
				return errors.Join(errPushRejected, result.Err)
			}
			return result.Err
		},
		updateModel: func() { model.tip = created },
	}
}

func (c *client) prepareLFSUpload(model *repositoryModel) change {
	content := []byte(rand.Text())
	return change{
		kind: historycheck.KindUploadLFS,
		send: func(ctx context.Context, url string) error {
			return c.git.WithURL(url).SendHTTP(ctx, http.MethodPut, formatLFSPath(model.name, content), nil, bytes.NewReader(content), io.Discard)
		},
		updateModel: func() { model.largeObjects = append(slices.Clip(model.largeObjects), content) },
	}
}

func (c *client) prepareRename(model *repositoryModel) change {
	newName := model.formerName
	if newName == "" || c.isDrawn(30) {
		newName = c.generateName("lifecycle")
	}
	return change{
		kind: historycheck.KindRename, send: c.bindAPICall(http.MethodPost, model.name+"/rename", document{"name": newName}),
		updateModel: func() { model.formerName, model.name, model.snapshots = model.name, newName, nil },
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

func (c *client) prepareRefRestore(model *repositoryModel) change {
	past := c.pickSnapshot(model)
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
