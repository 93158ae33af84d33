//go:build !linux

package transport

func closeFirstOnExit(any) (release func()) { return func() {} }
