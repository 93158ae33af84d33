// Package fence ends a timeline in the log before a promotion, so that the old primary's commits no longer return.
package fence
