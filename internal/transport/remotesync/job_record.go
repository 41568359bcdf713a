package remotesync

import (
	"context"
	"encoding/json"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/frame"
)

const (
	recordMagic, recordVersion = "PLRT", 1
	// recordRequestTimeout bounds each request for a record. A failed one costs at most a duplicate transfer.
	recordRequestTimeout = 10 * time.Second
)

// RetainedError is the error of a transfer whose caller had disconnected, in the form in which the API reports it.
type RetainedError struct {
	Status  int    `json:"status"`
	Code    string `json:"code"`
	Message string `json:"message"`
	Ref     string `json:"ref,omitempty"`
}

func (f *RetainedError) Error() string { return "an earlier copy of this request failed: " + f.Message }

// jobRecord shows a long job to every instance. It is a hint: no verdict depends on it, and it holds no credential.
type jobRecord struct {
	ExpiresAt time.Time `json:"expires_at"`
	// The job is running if it has neither Failure nor Rejections.
	Failure    *RetainedError `json:"failure,omitempty"`
	Rejections []Result       `json:"rejections,omitempty"`
}

func (r *jobRecord) hasOutcome() bool { return r.Failure != nil || len(r.Rejections) > 0 }

// recordStore reads and writes records. It ignores the errors of the store.
type recordStore struct {
	store objstore.Store
	clock *objstore.Clock
}

// readRecord returns nil if the record is absent, damaged or expired.
func (s recordStore) readRecord(ctx context.Context, key string) *jobRecord {
	ctx, cancel := context.WithTimeout(ctx, recordRequestTimeout)
	defer cancel()
	data, err := s.store.Get(ctx, key, objstore.Range{})
	if err == nil {
		_, data, err = frame.Decode(recordMagic, recordVersion, recordVersion, data)
	}
	var record jobRecord
	if err != nil || json.Unmarshal(data, &record) != nil {
		return nil
	}
	if lifetime := record.ExpiresAt.Sub(s.clock.ReadTime()); lifetime <= 0 || lifetime > outcomeLifetime+objstore.MaxClockSkew {
		return nil
	}
	return &record
}

func (s recordStore) writeRecord(ctx context.Context, key string, record jobRecord, lifetime time.Duration) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), recordRequestTimeout)
	defer cancel()
	record.ExpiresAt = s.clock.ReadTime().Add(lifetime).UTC()
	encoded, _ := json.Marshal(record) // Every field has an encoding.
	_ = s.store.Put(ctx, key, objstore.NewBody(frame.Encode(recordMagic, recordVersion, encoded)))
}

func (s recordStore) deleteRecord(ctx context.Context, key string) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), recordRequestTimeout)
	defer cancel()
	_ = s.store.Delete(ctx, key)
}
