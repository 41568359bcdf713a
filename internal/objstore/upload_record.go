package objstore

import "errors"

// ErrUnreadableUploadRecord reports that Store.AbortMultipartUploads has aborted every selected upload, except possibly those of unreadable records.
var ErrUnreadableUploadRecord = errors.New("the record of a multipart upload is unreadable")
