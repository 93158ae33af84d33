//go:build amd64 || arm64

package exithelper

// cloneHelper returns the helper's process ID, or a negated errno. The helper sets its name, closes
// writeDescriptor, reads readDescriptor until its end and exits. It is in assembly because it
// must write no memory: it shares even the caller's stack.
func cloneHelper(cloneFlags uintptr, readDescriptor, writeDescriptor int, name *[16]byte) int
