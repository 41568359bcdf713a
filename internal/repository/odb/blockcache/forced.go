package blockcache

// forcedDeferrals makes a batch repeat each visit at every read, which shows a
// visit that has an effect before its last read. See Options.OnForcedDeferral.
type forcedDeferrals struct {
	onDeferral func()
	itemIndex  int
	wasRead    map[itemRead]bool
}

type itemRead struct {
	itemIndex int
	span      Span
}

// recordReads returns ErrDeferred if the current item has not read one of spans before.
func (d *forcedDeferrals) recordReads(spans ...Span) (err error) {
	for _, span := range spans {
		if read := (itemRead{d.itemIndex, span}); !d.wasRead[read] {
			d.wasRead[read], err = true, ErrDeferred
			d.onDeferral()
		}
	}
	return err
}

// forceDeferrals returns visit with forced deferrals, which do not count toward maxDeferrals.
func forceDeferrals(visit func(*Access, int) error, onDeferral func()) func(*Access, int) error {
	forced := &forcedDeferrals{onDeferral: onDeferral, wasRead: map[itemRead]bool{}}
	return func(access *Access, index int) error {
		readCount := len(forced.wasRead)
		access.forced, forced.itemIndex = forced, index
		err := visit(access, index)
		if len(forced.wasRead) > readCount {
			access.MarkProgress()
		}
		return err
	}
}
