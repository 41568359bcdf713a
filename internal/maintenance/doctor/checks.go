package doctor

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
)

const (
	sampleContent      = "packlog doctor"
	latencySampleCount = 9
	maxMedianLatency   = 250 * time.Millisecond
	maxClockSkew       = time.Minute
	// multipartSize is just above the size at which the S3 store uploads in parts.
	multipartSize = 17 << 20
)

// examination holds the state that the checks share.
type examination struct {
	isStatedDurable bool
	store           objstore.Store
	keyPrefix       string
	writtenKeys     []string
	writtenAt       time.Time
}

func (e *examination) putObject(ctx context.Context, name string, data []byte) error {
	err := e.store.Put(ctx, e.keyPrefix+name, objstore.NewBody(data))
	if err == nil {
		e.writtenKeys = append(e.writtenKeys, e.keyPrefix+name)
	}
	return err
}

func (e *examination) listObjects(ctx context.Context) ([]objstore.ObjectInfo, error) {
	page, err := e.store.List(ctx, objstore.ListQuery{Prefix: e.keyPrefix})
	return page.Objects, err
}

func (e *examination) verifyRange(ctx context.Context, name string, content []byte, byteRange objstore.Range) error {
	data, err := e.store.Get(ctx, e.keyPrefix+name, byteRange)
	if err == nil && !bytes.Equal(data, byteRange.Slice(content)) {
		return fmt.Errorf("GET with range %+v returned other bytes than were written", byteRange)
	}
	return err
}

func (e *examination) checkList(ctx context.Context) (string, error) {
	_, err := e.listObjects(ctx)
	return "", err
}

func (e *examination) describeProfile(context.Context) (string, error) {
	return e.store.GetProfile().String(), nil
}

func (e *examination) checkWrite(ctx context.Context) (string, error) {
	err := e.putObject(ctx, "sample", []byte(sampleContent))
	e.writtenAt = time.Now()
	return "", err
}

func (e *examination) checkRead(ctx context.Context) (string, error) {
	for _, byteRange := range []objstore.Range{{}, {Offset: 2, Length: 3}, {Offset: -4}} {
		if err := e.verifyRange(objstore.RequireRangeSupport(ctx), "sample", []byte(sampleContent), byteRange); err != nil {
			return "", err
		}
	}
	return "whole objects and ranges", nil
}

func (e *examination) checkClock(ctx context.Context) (string, error) {
	objects, err := e.listObjects(ctx)
	if err != nil {
		return "", err
	}
	if len(objects) == 0 {
		return "", errors.New("LIST omits an object that was just written")
	}
	skew := objects[0].ModifiedAt.Sub(e.writtenAt).Abs().Round(time.Second)
	if skew > maxClockSkew {
		return "", fmt.Errorf("this machine's clock is %s from the store's", skew)
	}
	return fmt.Sprintf("%s from the store's", skew), nil
}

func (e *examination) checkLatency(ctx context.Context) (string, error) {
	getLatency, getErr := measureMedian(func(int) error { return e.verifyRange(ctx, "sample", []byte(sampleContent), objstore.Range{}) })
	putLatency, putErr := measureMedian(func(index int) error { return e.putObject(ctx, fmt.Sprint("latency-", index), []byte(sampleContent)) })
	listLatency, listErr := measureMedian(func(int) error {
		_, err := e.listObjects(ctx)
		return err
	})
	if err := errors.Join(getErr, putErr, listErr); err != nil {
		return "", err
	}
	detail := fmt.Sprintf("median GET %s, PUT %s, LIST %s", getLatency, putLatency, listLatency)
	if max(getLatency, putLatency, listLatency) > maxMedianLatency {
		return "", fmt.Errorf("%s; expected at most %s", detail, maxMedianLatency)
	}
	return detail, nil
}

func measureMedian(sendRequest func(index int) error) (time.Duration, error) {
	latencies := make([]time.Duration, latencySampleCount)
	for index := range latencies {
		start := time.Now()
		if err := sendRequest(index); err != nil {
			return 0, err
		}
		latencies[index] = time.Since(start)
	}
	slices.Sort(latencies)
	return latencies[len(latencies)/2].Round(100 * time.Microsecond), nil
}

func (e *examination) checkMultipartUpload(ctx context.Context) (string, error) {
	content := make([]byte, multipartSize)
	rand.Read(content)
	start := time.Now()
	if err := e.putObject(ctx, "multipart", content); err != nil {
		return "", err
	}
	detail := fmt.Sprintf("%d MiB in %s", multipartSize>>20, time.Since(start).Round(time.Millisecond))
	return detail, e.verifyRange(ctx, "multipart", content, objstore.Range{Offset: -4096})
}

// unreadableBody fails each part of a multipart upload.
type unreadableBody struct{}

func (unreadableBody) ReadAt([]byte, int64) (int, error) { return 0, errors.ErrUnsupported }

// checkMultipartCleanup starts an upload that must fail. That remains to be aborted unless the Put was allowed to.
func (e *examination) checkMultipartCleanup(ctx context.Context) (string, error) {
	_ = e.store.Put(ctx, e.keyPrefix+"incomplete", io.NewSectionReader(unreadableBody{}, 0, multipartSize))
	_, err := e.store.AbortMultipartUploads(ctx, e.keyPrefix, objstore.SelectAllUploads)
	return "incomplete uploads can be listed and aborted", err
}

func (e *examination) checkDelete(ctx context.Context) (string, error) {
	keys := e.writtenKeys
	e.writtenKeys = nil
	return "", e.store.Delete(ctx, keys...)
}

func (e *examination) checkGuarantees(ctx context.Context) (string, error) {
	return "put-if-absent under a race, ordered LIST, 404 for an absent key", objstore.Probe(ctx, e.store)
}
