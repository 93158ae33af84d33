package node

import (
	"math/bits"
	"sync"
)

// bufferPools recycles buffers by power-of-two capacity, so that a connection
// holds one only while it has a request, and steady load makes no garbage.
var bufferPools [32]sync.Pool

const (
	minBufferBytes = 512
	// A larger buffer has its exact size and is not pooled. Rounded up and kept for
	// each processor, such buffers would take several times their budget.
	maxPooledBufferBytes = 4 << 20
)

func getBufferClass(length int) int { return bits.Len(uint(max(length, minBufferBytes) - 1)) }

// getBufferCapacity returns the memory that getBuffer takes for length.
func getBufferCapacity(length int) int {
	if length > maxPooledBufferBytes {
		return length
	}
	return 1 << getBufferClass(length)
}

func getBuffer(length int) *[]byte {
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

func putBuffer(buffer *[]byte) {
	if cap(*buffer) <= maxPooledBufferBytes {
		bufferPools[bits.Len(uint(cap(*buffer)-1))].Put(buffer)
	}
}
