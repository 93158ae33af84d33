package basebackup

import (
	"github.com/epochlog/epochlog/internal/postgres/datadir"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
)

// NewBackup describes a backup of a primary, whose files the caller verifies. It needs the WAL of span, and control is its pg_control.
func NewBackup(span walformat.Span, control []byte) (*Backup, error) {
	start, err := datadir.ParseRecoveryStart(control)
	if err != nil {
		return nil, err
	}
	return &Backup{ranges: []walformat.Span{span}, Control: control, Start: start}, nil
}
