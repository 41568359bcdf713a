// Package pktline implements git's packet framing (gitprotocol-common).
package pktline

import "fmt"

const (
	// HeaderSize is the size of the hexadecimal length that starts a packet.
	HeaderSize = 4
	// MaxPayloadSize is the largest payload of one packet.
	MaxPayloadSize = 65516
)

// The encodings of the control packets.
const (
	FlushPacket       = "0000"
	DelimiterPacket   = "0001"
	ResponseEndPacket = "0002"
)

// Kind distinguishes data packets from control packets.
type Kind uint8

// The value of a control packet's Kind is its length field.
const (
	Flush Kind = iota
	Delimiter
	ResponseEnd
	Data
)

// AppendHeader appends the header of a data packet with payloadSize bytes.
// It panics if payloadSize exceeds MaxPayloadSize.
func AppendHeader(buffer []byte, payloadSize int) []byte {
	if payloadSize > MaxPayloadSize {
		panic(fmt.Sprintf("pktline: payloadSize %d exceeds %d", payloadSize, MaxPayloadSize))
	}
	const digits = "0123456789abcdef"
	size := payloadSize + HeaderSize
	return append(buffer, digits[size>>12], digits[size>>8&15], digits[size>>4&15], digits[size&15])
}

// AppendPacket appends a data packet. payload must not exceed MaxPayloadSize.
func AppendPacket[T string | []byte](buffer []byte, payload T) []byte {
	return append(AppendHeader(buffer, len(payload)), payload...)
}

// AppendLine appends a data packet that holds the concatenation of parts and a
// line feed, truncated to MaxPayloadSize.
func AppendLine(buffer []byte, parts ...string) []byte {
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	size = min(size, MaxPayloadSize-1)
	buffer = AppendHeader(buffer, size+1)
	end := len(buffer) + size
	for _, part := range parts {
		buffer = append(buffer, part...)
	}
	return append(buffer[:end], '\n')
}
