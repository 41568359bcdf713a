package sshserver

// confirmedOutput is a session's output that ends once confirmAccess fails. It
// calls that for every write, because one session can run any number of fetches.
type confirmedOutput struct {
	session       *session
	confirmAccess func() error
	err           error
}

func (o *confirmedOutput) Write(data []byte) (int, error) {
	if o.err == nil {
		o.err = o.session.reportError(o.confirmAccess())
	}
	if o.err != nil {
		return 0, o.err
	}
	return o.session.Write(data)
}
