package objstore

import (
	"context"
	"io"
)

// Request describes one call of a Store method to an Interceptor.
type Request struct {
	Kind Kind
	// Key is the key, the listed prefix, or the first deleted key.
	Key string
	// Size is the byte count that the call writes or asks for, or 0 if unknown.
	Size int64
}

// Response is the result of a Request. Only the field of its Kind is set.
type Response struct {
	Data         []byte
	Page         ListPage
	AbortedCount int
}

// Sender sends one Request to the wrapped store. It may be called any number
// of times, also concurrently.
type Sender func(ctx context.Context) (Response, error)

// Interceptor runs in place of every call of a Store method.
type Interceptor func(ctx context.Context, request Request, send Sender) (Response, error)

// Intercept returns a Store that passes every call of store through interceptor.
func Intercept(store Store, interceptor Interceptor) Store {
	return &interceptedStore{store: store, intercept: interceptor}
}

type interceptedStore struct {
	store     Store
	intercept Interceptor
}

func (s *interceptedStore) Get(ctx context.Context, key string, byteRange Range) ([]byte, error) {
	request := Request{Kind: KindGet, Key: key, Size: max(byteRange.Length, -byteRange.Offset, 0)}
	response, err := s.intercept(ctx, request, func(ctx context.Context) (Response, error) {
		data, err := s.store.Get(ctx, key, byteRange)
		return Response{Data: data}, err
	})
	return response.Data, err
}

func (s *interceptedStore) Put(ctx context.Context, key string, body *io.SectionReader) error {
	_, err := s.intercept(ctx, Request{Kind: KindPut, Key: key, Size: body.Size()}, func(ctx context.Context) (Response, error) {
		return Response{}, s.store.Put(ctx, key, body)
	})
	return err
}

func (s *interceptedStore) Create(ctx context.Context, key string, data []byte) error {
	_, err := s.intercept(ctx, Request{Kind: KindCreate, Key: key, Size: int64(len(data))}, func(ctx context.Context) (Response, error) {
		return Response{}, s.store.Create(ctx, key, data)
	})
	return err
}

func (s *interceptedStore) List(ctx context.Context, query ListQuery) (ListPage, error) {
	response, err := s.intercept(ctx, Request{Kind: KindList, Key: query.Prefix}, func(ctx context.Context) (Response, error) {
		page, err := s.store.List(ctx, query)
		return Response{Page: page}, err
	})
	return response.Page, err
}

func (s *interceptedStore) Delete(ctx context.Context, keys ...string) error {
	if len(keys) == 0 {
		return nil
	}
	_, err := s.intercept(ctx, Request{Kind: KindDelete, Key: keys[0]}, func(ctx context.Context) (Response, error) {
		return Response{}, s.store.Delete(ctx, keys...)
	})
	return err
}

func (s *interceptedStore) AbortMultipartUploads(ctx context.Context, prefix string, filter UploadFilter) (int, error) {
	response, err := s.intercept(ctx, Request{Kind: KindAbort, Key: prefix}, func(ctx context.Context) (Response, error) {
		count, err := s.store.AbortMultipartUploads(ctx, prefix, filter)
		return Response{AbortedCount: count}, err
	})
	return response.AbortedCount, err
}

func (s *interceptedStore) GetProfile() Profile { return s.store.GetProfile() }
