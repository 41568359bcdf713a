package objstore

// Kind names a method of Store in metrics and request counts.
type Kind string

// The kinds of request.
const (
	KindGet    Kind = "get"
	KindPut    Kind = "put"
	KindCreate Kind = "create"
	KindList   Kind = "list"
	KindDelete Kind = "delete"
	KindAbort  Kind = "abort"
)

func (k Kind) isRead() bool { return k == KindGet || k == KindList }
