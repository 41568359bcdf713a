package advertise

import (
	"encoding/hex"

	"github.com/veltrane/packlog/internal/git/pktline"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// lineStyle is how a listing shows the peeled value of a tag.
type lineStyle uint8

const (
	styleUnpeeled lineStyle = iota
	// stylePeeledLine adds a "<id> <name>^{}" line, as protocols v0 and v1 do.
	stylePeeledLine
	// stylePeeledAttribute adds " peeled:<id>", as protocol v2 does.
	stylePeeledAttribute
)

// appendRef appends the packets of ref. suffix follows the name in the first one.
func appendRef(buffer []byte, ref *repostate.Ref, style lineStyle, suffix string) []byte {
	if ref.Peeled.IsZero() || style == styleUnpeeled {
		return appendRefLine(buffer, ref.ID.Bytes(), ref.Name, suffix)
	}
	if style == stylePeeledAttribute {
		return appendRefLine(buffer, ref.ID.Bytes(), ref.Name, suffix+" peeled:"+ref.Peeled.String())
	}
	buffer = appendRefLine(buffer, ref.ID.Bytes(), ref.Name, suffix)
	return appendRefLine(buffer, ref.Peeled.Bytes(), ref.Name, "^{}")
}

func appendRefLine(buffer, id []byte, name, suffix string) []byte {
	buffer = pktline.AppendHeader(buffer, hex.EncodedLen(len(id))+len(" ")+len(name)+len(suffix)+len("\n"))
	buffer = append(hex.AppendEncode(buffer, id), ' ')
	return append(append(append(buffer, name...), suffix...), '\n')
}
