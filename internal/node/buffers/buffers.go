// Package buffers recycles byte slices, so that a connection holds one only while it
// has a request, and steady load makes no garbage.
package buffers

import (
	"math/bits"
	"sync"
)

// bufferPools has one pool for each power-of-two capacity.
var bufferPools [32]sync.Pool

const (
	minBufferBytes = 512
	// A larger buffer has its exact size and is not pooled. Rounded up and kept for
	// each processor, such buffers would take several times their budget.
	maxPooledBufferBytes = 4 << 20
)

func getBufferClass(length int) int { return bits.Len(uint(max(length, minBufferBytes) - 1)) }

// GetCapacity returns the memory that Get takes for length.
func GetCapacity(length int) int {
	if length > maxPooledBufferBytes {
		return length
	}
	return 1 << getBufferClass(length)
}

// Get returns a buffer of length, with arbitrary content.
func Get(length int) *[]byte {
	if length > maxPooledBufferBytes {
		return new(make([]byte, length))
	}
	class := getBufferClass(length)
	buffer, ok := bufferPools[class].Get().(*[]byte)
	if !ok {
		buffer = new(make([]byte, 1<<class))
	}
	*buffer = (*buffer)[:length]
	return buffer
}

// Put recycles a buffer that Get returned.
func Put(buffer *[]byte) {
	if cap(*buffer) <= maxPooledBufferBytes {
		bufferPools[bits.Len(uint(cap(*buffer)-1))].Put(buffer)
	}
}
