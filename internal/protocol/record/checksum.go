package record

import "hash/crc32"

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum is the CRC32C of a batch or a payload.
type Checksum uint32

// Extend returns the checksum of the bytes that c covers, followed by data.
func (c Checksum) Extend(data []byte) Checksum {
	return Checksum(crc32.Update(uint32(c), castagnoli, data))
}

// Combine is Extend for byteCount bytes of which only the checksum, next, is known.
// A CRC is a remainder of polynomials, so appending n bytes multiplies it by x^(8n).
func (c Checksum) Combine(next Checksum, byteCount int) Checksum {
	for bit := 0; byteCount>>bit > 0; bit++ {
		if byteCount>>bit&1 != 0 {
			c = c.multiply(shiftFactors[bit])
		}
	}
	return c ^ next
}

// shiftFactors[k] is x^(8n) for n = 2^k. The highest bit is the coefficient of x^0.
var shiftFactors = func() (factors [63]Checksum) {
	factors[0] = 1 << (31 - 8)
	for index := 1; index < len(factors); index++ {
		factors[index] = factors[index-1].multiply(factors[index-1])
	}
	return factors
}()

// multiply returns the product of two polynomials, modulo that of CRC32C.
func (c Checksum) multiply(factor Checksum) (product Checksum) {
	for ; c != 0; c <<= 1 {
		product ^= factor * (c >> 31)
		factor = factor>>1 ^ crc32.Castagnoli*(factor&1)
	}
	return product
}
