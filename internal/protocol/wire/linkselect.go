package wire

import "github.com/epochlog/epochlog/internal/protocol/ids"

// LinkSerial numbers the links of one replication connection from 0, in the order of their first frames.
// On a client connection it only has to differ between the links of one log.
type LinkSerial uint64

// LinkSelect names the link to which the next frames of a replication or client connection in this direction
// belong. Before the first one, that is the zero value.
type LinkSelect struct {
	Log    ids.LogID
	Serial LinkSerial
}

const linkSelectFixedBytes = 1 + 2*8

// AppendFrame implements Message.
func (s *LinkSelect) AppendFrame(buffer []byte) []byte {
	return appendFields(appendBinaryHeader(buffer, TypeLinkSelect, linkSelectFixedBytes, 0, s.Log), uint64(s.Serial))
}

// ParseLinkSelect decodes the body of a TypeLinkSelect frame.
func ParseLinkSelect(body []byte) (*LinkSelect, error) {
	fields, _, err := splitBinaryBody("link select", body, linkSelectFixedBytes)
	if err != nil {
		return nil, err
	}
	return &LinkSelect{Log: ids.LogID(fields.ReadUint64()), Serial: LinkSerial(fields.ReadUint64())}, nil
}
