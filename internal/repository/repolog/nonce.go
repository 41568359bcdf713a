package repolog

// DrawNonce returns random bytes for a unique key. Options.RandomSeed makes them repeatable.
func (l *Log) DrawNonce() (nonce [8]byte) {
	l.client.readRandom(nonce[:])
	return nonce
}
