package simulation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/trace"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// connection is the objstore.Store of one instance: the bucket behind latency and faults.
type connection struct {
	*instance
}

func (c connection) Get(ctx context.Context, key string, byteRange objstore.Range) ([]byte, error) {
	response, err := c.send(ctx, request{
		description: fmt.Sprintf("get %s %d+%d", key, byteRange.Offset, byteRange.Length),
		apply: func(delivery, *rand.Rand) (objstore.Response, error) {
			data, err := c.simulation.bucket.Get(context.WithoutCancel(ctx), key, byteRange)
			return objstore.Response{Data: data}, err
		},
	})
	return response.Data, err
}

func (c connection) Put(ctx context.Context, key string, body *io.SectionReader) error {
	data := make([]byte, body.Size())
	if _, err := io.ReadFull(io.NewSectionReader(body, 0, body.Size()), data); err != nil {
		return err
	}
	c.simulation.runLocked(func() { c.simulation.model.observeWrite(ctx) })
	return c.sendWrite(ctx, "put "+key, func(delivery) error {
		if trace.GetCause(ctx) == trace.CauseRouting && strings.HasPrefix(key, keys.PacksRoot) {
			c.simulation.bucket.model.isRoutingPart[key] = true
		}
		return c.simulation.bucket.putObject(key, data)
	})
}

func (c connection) Create(ctx context.Context, key string, data []byte) error {
	return c.sendWrite(ctx, "create "+key, func(delivery) error { return c.simulation.bucket.createObject(key, data) })
}

func (c connection) Delete(ctx context.Context, keys ...string) error {
	return c.sendWrite(ctx, "delete "+strings.Join(keys, " "), func(plan delivery) error {
		if plan.isPartial && plan.isFailed {
			return c.simulation.bucket.deleteObjects(keys[len(keys)/2:])
		}
		return c.simulation.bucket.deleteObjects(keys)
	})
}

func (c connection) sendWrite(ctx context.Context, description string, write func(delivery) error) error {
	_, err := c.send(ctx, request{description: description, isWrite: true, apply: func(plan delivery, _ *rand.Rand) (objstore.Response, error) {
		return objstore.Response{}, write(plan)
	}})
	return err
}

// List shifts the store's timestamps, which is how the instance's clock offset looks from the instance.
func (c connection) List(ctx context.Context, query objstore.ListQuery) (objstore.ListPage, error) {
	response, err := c.send(ctx, request{
		description: "list " + query.Prefix + " " + max(query.StartAfter, query.PageToken),
		apply: func(plan delivery, random *rand.Rand) (objstore.Response, error) {
			query := query
			if plan.isPartial {
				if query.MaxKeys = min(random.IntN(4), query.GetPageSize()); query.MaxKeys == 0 {
					return objstore.Response{Page: objstore.ListPage{NextPageToken: cmp.Or(query.PageToken, query.Prefix)}}, nil
				}
			}
			page, err := c.simulation.bucket.List(context.WithoutCancel(ctx), query)
			for index, info := range page.Objects {
				info.ModifiedAt = c.simulation.storeClockStep.toStoreTime(info.ModifiedAt)
				page.Objects[index].ModifiedAt = info.ModifiedAt.Add(-time.Duration(c.clockOffset.Load()))
				if isSlotKey(info.Key) { // Late writes must allow for the whole seconds of S3.
					page.Objects[index].ModifiedAt = info.ModifiedAt.Truncate(time.Second).Add(-c.initialClockOffset)
				}
			}
			return objstore.Response{Page: page}, err
		},
	})
	return response.Page, err
}

func (connection) AbortMultipartUploads(ctx context.Context, _ string, _ objstore.UploadFilter) (int, error) {
	return 0, ctx.Err()
}

func describeStatus(err error) string {
	switch {
	case errors.Is(err, objstore.ErrNotFound):
		return "404"
	case errors.Is(err, objstore.ErrExists):
		return "412"
	default:
		return "200"
	}
}

func (c connection) GetProfile() objstore.Profile { return c.simulation.profile }
