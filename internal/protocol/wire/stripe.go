package wire

const (
	// StripeCount is the number of stripes of a connection. Pieces take them in turn.
	StripeCount = 4
	// MaxStripePieceBytes bounds the body of a TypeStripePiece frame.
	MaxStripePieceBytes = 576 << 10
)

// StripeJoin makes its connection a stripe of another.
type StripeJoin struct {
	// Connection is keying material exported from the TLS session of the other connection,
	// so only the two ends of that know it.
	Connection []byte `json:"connection"`
	Index      int    `json:"index"`
}

// AppendFrame implements Message.
func (s *StripeJoin) AppendFrame(buffer []byte) []byte {
	return appendJSONFrame(buffer, TypeStripeJoin, s)
}

// AppendStripePiecePrefix appends the frame of a piece up to, but not including, its bytes.
func AppendStripePiecePrefix(buffer []byte, byteCount int) []byte {
	return appendFrameHeader(buffer, TypeStripePiece, byteCount)
}
