//go:build !unix

package transport

import "math"

func getDescriptorLimit() (int, error) { return math.MaxInt32, nil }
