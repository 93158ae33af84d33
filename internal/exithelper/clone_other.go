//go:build !amd64 && !arm64

package exithelper

import "golang.org/x/sys/unix"

func cloneHelper(uintptr, int, int, *[16]byte) int { return -int(unix.ENOSYS) }
