package repolog

// An instance sees only a share of a burst. It assumes that the burst lasts until
// maxPushAge after its last push, and until maxBusySyncAge after a sync that found the log busy.
const (
	maxPushAge     roundTrips = 16
	maxBusySyncAge roundTrips = 32
)

// HasPushTraffic reports whether pushes are probably in progress, on any instance.
func (r *Reader) HasPushTraffic() bool {
	current, _ := r.watchPosition()
	return r.client.getAge(current.pushAt) < maxPushAge || r.isBusy(current) && r.client.getAge(current.freshAt) < maxBusySyncAge
}
