package vfs

import (
	"errors"
	"slices"
	"syscall"
)

// IsUnreadable reports whether a read failed because the stored bytes are damaged. A buffered read
// returns EIO for every error of the device. A direct read returns the block layer's own code:
// ENODATA for a medium error, EILSEQ for a failed integrity check and EREMOTEIO for a target error.
// ext4 and XFS return EBADMSG and EUCLEAN for corrupt metadata. Errors of the path to the device,
// such as ETIMEDOUT and ENOLINK, say nothing about the bytes.
func IsUnreadable(err error) bool {
	return matchesErrno(err, syscall.EIO, syscall.ENODATA, syscall.EILSEQ, syscall.EREMOTEIO, syscall.EBADMSG, syscall.EUCLEAN)
}

// IsNoSpace reports whether a call failed because the volume or a quota has no free block or inode.
func IsNoSpace(err error) bool { return matchesErrno(err, syscall.ENOSPC, syscall.EDQUOT) }

func matchesErrno(err error, codes ...syscall.Errno) bool {
	return err != nil && slices.ContainsFunc(codes, func(code syscall.Errno) bool { return errors.Is(err, code) })
}
