package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"syscall"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// An ID is first stored as a proposal, which binds nobody. It becomes the store's identity only after the
// configuration has it, so a node that has missed that epoch cannot give the store another one.
//
// The logs of a cluster propose one ID in one store, that of ids.DefaultLog's documents. So any log that knows
// the store can restore the proof for one that has no object there yet.

// These hold the documents of ids.DefaultLog. Those of any other log are in its catalog directory.
const identityDirectory, proposalDirectory = "clusters", "proposals"

// Identity says whose archive a store holds. Only a node that can read it uses the store.
type Identity struct {
	// ID is random, so that two directories at one path are told apart.
	ID      topology.ArchiveID `json:"id"`
	Cluster ids.ClusterID      `json:"cluster"`
	// Log is the one whose record has ID. Each log agrees on its archive by itself, so each has its own identity.
	Log ids.LogID `json:"log,omitempty"`
	// Epoch is that of the writer's record of Log, or 0 if a build before version 4 wrote it.
	Epoch ids.Epoch `json:"epoch,omitempty"`
	// Ancestors holds the clusters whose log this one continues, oldest first.
	Ancestors []topology.Ancestor `json:"ancestors,omitempty"`
	// FormerAncestors is that of topology.Archive. Their objects are in another store.
	FormerAncestors []topology.Ancestor `json:"former_ancestors,omitempty"`
}

type proposal struct {
	ID topology.ArchiveID `json:"id"`
}

func getIdentityKey(cluster ids.ClusterID, log ids.LogID) string {
	if log != ids.DefaultLog {
		return getCatalogDirectory(cluster, log) + "/identity.json"
	}
	return path.Join(identityDirectory, string(cluster)+".json")
}

func getProposalKey(cluster ids.ClusterID, log ids.LogID) string {
	if log != ids.DefaultLog {
		return getCatalogDirectory(cluster, log) + "/proposal.json"
	}
	return path.Join(proposalDirectory, string(cluster)+".json")
}

// Open reads the identity of a log's archive. It returns ErrNotFound if there is none.
func Open(ctx context.Context, store Store, cluster ids.ClusterID, log ids.LogID) (*Archive, error) {
	a, key := &Archive{store: store}, getIdentityKey(cluster, log)
	if err := readDocument(ctx, store, key, &a.Identity); err != nil {
		return nil, err
	}
	if a.Cluster != cluster || a.Log != log {
		return nil, fmt.Errorf("%w: %s names log %d of cluster %s", ErrDamaged, key, a.Log, a.Cluster)
	}
	return a, nil
}

// propose returns an archive with the ID of the store's identity, or else of its proposal, which is identity.ID unless it
// has one. It writes the proposal twice, and so refuses a store that ignores the condition.
func propose(ctx context.Context, store Store, identity Identity) (*Archive, error) {
	if err := createRoot(store); err != nil {
		return nil, err
	}
	a := &Archive{Identity: identity, store: store, isOwn: true, isProposed: true}
	existing, err := Open(ctx, store, identity.Cluster, identity.Log)
	switch {
	case err == nil:
		a.ID = existing.ID
	case !errors.Is(err, ErrNotFound):
		return nil, err
	case identity.Log != ids.DefaultLog:
		if a.ID, err = a.proposeSharedID(ctx); err != nil {
			return nil, err
		}
	}
	if err := ignoreExisting(a.writeProposal(ctx)); err != nil {
		return nil, err
	}
	if err := a.writeProposal(ctx); err == nil {
		return nil, errors.New("the store overwrote an object although the request had If-None-Match; the archive needs conditional writes")
	} else if !errors.Is(err, ErrExists) {
		return nil, err
	}
	if existing == nil {
		if a.ID, err = a.readProposal(ctx); err != nil {
			return nil, err
		}
	}
	a.fingerprint = a.readFingerprint()
	return a, nil
}

// getDefaultArchive returns a as the archive of ids.DefaultLog, which may have none in this store.
func (a *Archive) getDefaultArchive() *Archive {
	return &Archive{Identity: Identity{ID: a.ID, Cluster: a.Cluster}, store: a.store}
}

// proposeSharedID returns the ID of ids.DefaultLog's identity or proposal. That is a.ID if it had neither, or if the proposal is damaged.
func (a *Archive) proposeSharedID(ctx context.Context) (topology.ArchiveID, error) {
	if existing, err := Open(ctx, a.store, a.Cluster, ids.DefaultLog); err == nil {
		return existing.ID, nil
	} else if !isUnreadable(err) {
		return "", err
	}
	shared := a.getDefaultArchive()
	if err := ignoreExisting(shared.writeProposal(ctx)); err != nil {
		return "", err
	}
	id, err := shared.readProposal(ctx)
	if isUnreadable(err) {
		return a.ID, nil
	}
	return id, err
}

func (a *Archive) writeProposal(ctx context.Context) error {
	return writeVersionedDocument(ctx, a.store, getProposalKey(a.Cluster, a.Log), proposalFormatVersion, proposal{a.ID})
}

func (a *Archive) readProposal(ctx context.Context) (topology.ArchiveID, error) {
	var stored proposal
	err := readDocument(ctx, a.store, getProposalKey(a.Cluster, a.Log), &stored)
	return stored.ID, err
}

func (a *Archive) writeIdentity(ctx context.Context) error {
	return writeDocument(ctx, a.store, getIdentityKey(a.Cluster, a.Log), a.Identity)
}

// Create proposes identity and confirms the result at once. It is for a caller without a cluster.
func Create(ctx context.Context, store Store, identity Identity) (*Archive, error) {
	proposed, err := propose(ctx, store, identity)
	if err != nil {
		return nil, err
	}
	return Reopen(ctx, store, proposed.Identity, proposed.fingerprint)
}

// Reopen opens the archive that a cluster has agreed on, or returns ErrWrongStore. fingerprint, which may
// be empty, is the GetFingerprint of an earlier result.
func Reopen(ctx context.Context, store Store, identity Identity, fingerprint string) (*Archive, error) {
	a := &Archive{Identity: identity, store: store, isOwn: true, fingerprint: fingerprint}
	if err := a.CheckIdentity(ctx); err != nil {
		return nil, err
	}
	a.fingerprint = a.readFingerprint()
	return a, nil
}

// GetFingerprint identifies this archive and the store in which it was found.
func (a *Archive) GetFingerprint() string { return a.fingerprint }

func (a *Archive) readFingerprint() string {
	if location := a.store.GetFingerprint(); location != "" {
		return string(a.ID) + " " + location
	}
	return ""
}

// CheckWritePermission writes the identity or the proposal again, which changes nothing. It returns only a denial, and no other failure.
func (a *Archive) CheckWritePermission(ctx context.Context, timeout time.Duration) error {
	write := a.writeIdentity
	if a.isProposed {
		write = a.writeProposal
	}
	_, err := callWithTimeout(ctx, timeout, func(ctx context.Context) (struct{}, error) { return struct{}{}, write(ctx) })
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) {
		return err
	}
	return nil
}

// CheckIdentity fails unless the store holds this archive, whose ID the configuration must have. It writes a missing
// identity if the store is the one that had it, or has other objects of the log, or a document with that ID.
func (a *Archive) CheckIdentity(ctx context.Context) error {
	isKnownStore := a.fingerprint != "" && a.fingerprint == a.readFingerprint()
	current, cause := Open(ctx, a.store, a.Cluster, a.Log)
	if cause == nil && current.ID != a.ID {
		// A node that still knows an earlier archive at this URL has written its identity after a deletion.
		isOutdated := isKnownStore && current.Epoch != 0 && current.Epoch < a.Epoch
		if isOutdated && a.store.Delete(ctx, getIdentityKey(a.Cluster, a.Log)) == nil {
			return a.writeIdentity(ctx)
		}
		return fmt.Errorf("%w: its identity is %s, expected %s", ErrWrongStore, current.ID, a.ID)
	} else if !isUnreadable(cause) {
		return cause
	}
	if !isKnownStore {
		if isOurs, err := a.hasOwnObjects(ctx); err != nil {
			return err
		} else if !isOurs { // The cause is not wrapped, or it would pass for absent log.
			return fmt.Errorf("%w: %s", ErrWrongStore, cause.Error())
		}
	}
	if !errors.Is(cause, ErrNotFound) {
		return nil // An object is never overwritten, and readers manage without this one.
	}
	if a.Log != ids.DefaultLog {
		if err := ignoreExisting(a.getDefaultArchive().writeProposal(ctx)); err != nil {
			return err
		}
	}
	return ignoreExisting(a.writeIdentity(ctx))
}

func (a *Archive) hasOwnObjects(ctx context.Context) (bool, error) {
	if isFound, err := hasObjects(ctx, a.store, getLogDirectory(a.Cluster, a.Log)); err != nil || isFound {
		return isFound, err
	}
	keys := []string{getProposalKey(a.Cluster, a.Log)}
	if a.Log != ids.DefaultLog {
		keys = append(keys, getIdentityKey(a.Cluster, ids.DefaultLog), getProposalKey(a.Cluster, ids.DefaultLog))
	}
	for _, key := range keys {
		var stored proposal // An identity has the same field.
		if err := readDocument(ctx, a.store, key, &stored); err != nil && !isUnreadable(err) {
			return false, err
		} else if err == nil && stored.ID == a.ID {
			return true, nil
		}
	}
	return false, nil
}
