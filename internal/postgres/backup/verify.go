package backup

import (
	"context"
	"fmt"
	"io"
)

// Verify reads every part of b and the WAL that makes it consistent, and updates its state. An error says nothing about the backup.
// It also stores whether the parts are damaged, for other commands. markErr is the failure of that, as with read-only access.
func (r *Repository) Verify(ctx context.Context, b *Backup, jobCount int, progress Progress) (markErr, err error) {
	if b.PartCount == 0 && !b.IsRegistered() {
		return nil, nil // It has no descriptor.
	}
	err = r.ReadExtents(ctx, b, jobCount, progress, func(Extent) error { return nil })
	if IsDamage(err) {
		b.SetDamaged(err)
		return r.markDamaged(ctx, b), nil
	} else if err != nil {
		return nil, err
	}
	if b.isMarkedDamaged && !b.IsInherited {
		markErr = r.getStore().Delete(ctx, b.directory+"/"+damageName)
	}
	s, err := r.newAssessor(ctx)
	if b.State, b.Problem = "", ""; err == nil {
		err = s.assess(ctx, b)
	}
	if err != nil || b.State != StateRestorable {
		return markErr, err
	}
	a := b.Reach.view
	if err = a.CopyWAL(ctx, b.Reach.history, a.GetSegmentStart(b.StartLSN), b.EndLSN, io.Discard); isLackOfWAL(err) {
		b.setProblem(StateLacksWAL, "%v", err)
		return markErr, nil
	}
	return markErr, err
}

// markDamaged keeps b from counting until a verification succeeds.
func (r *Repository) markDamaged(ctx context.Context, b *Backup) error {
	if b.IsInherited {
		return fmt.Errorf("backup %s belongs to the cluster from which this one was restored", b.ID)
	}
	return r.createObject(ctx, b.directory+"/"+damageName, []byte(b.Problem+"\n"))
}
