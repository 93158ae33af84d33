package vfs

import (
	"io"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
)

// DefaultMemoryCapacity is the capacity in bytes of a new Memory.
const DefaultMemoryCapacity = 1 << 40

// Operation names a call on a Memory or on one of its files.
type Operation string

// The operations that a Fault sees.
const (
	OperationOpen          Operation = "open"
	OperationRename        Operation = "rename"
	OperationRemove        Operation = "remove"
	OperationMkdir         Operation = "mkdir"
	OperationList          Operation = "list"
	OperationSyncDirectory Operation = "sync directory"
	OperationLock          Operation = "lock"
	OperationGetFreeBytes  Operation = "get free bytes"
	OperationRead          Operation = "read"
	OperationWrite         Operation = "write"
	OperationSync          Operation = "sync"
	OperationGetSize       Operation = "get size"
	OperationTruncate      Operation = "truncate"
)

// Fault runs before every operation, which fails with the error that it
// returns. It may block, and may call Clone, Kill or Crash.
type Fault func(operation Operation, path string) error

// Memory is a deterministic file system in memory that keeps what a reader
// sees apart from what is durable. Directories themselves are durable at once.
type Memory struct {
	mutex         sync.Mutex
	random        *rand.Rand
	fault         Fault
	capacity      int64
	blockSize     int
	isCopyOnWrite bool
	directories   map[string]bool
	files         map[string]*inode
	// durableFiles, with unsyncedLinks applied in order, equals files.
	durableFiles  map[string]*inode
	unsyncedLinks []link
	locks         map[string]bool
	// generation counts process deaths. Handles of an earlier one are closed.
	generation int
}

// link is a directory change. oldPath is empty for a creation, and newPath is
// empty for a removal.
type link struct {
	inode            *inode
	oldPath, newPath string
}

// NewMemory returns an empty Memory. The seed decides what each Crash keeps.
func NewMemory(seed uint64) *Memory {
	return &Memory{
		random:       rand.New(rand.NewPCG(seed, 0)),
		capacity:     DefaultMemoryCapacity,
		blockSize:    MinBlockSize,
		directories:  map[string]bool{"/": true, ".": true},
		files:        map[string]*inode{},
		durableFiles: map[string]*inode{},
		locks:        map[string]bool{},
	}
}

// run consults the Fault, then calls action with the mutex held.
func (m *Memory) run(operation Operation, path string, action func() error) error {
	return newPathError(operation, path, m.runWithFault(operation, path, func(err error) error {
		if err != nil {
			return err
		}
		return action()
	}))
}

// runWithFault calls action with the mutex held and the result of the Fault.
func (m *Memory) runWithFault(operation Operation, path string, action func(injected error) error) error {
	m.mutex.Lock()
	fault := m.fault
	m.mutex.Unlock()
	var injected error
	if fault != nil {
		injected = fault(operation, path)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return action(injected)
}

// Open implements FS.
func (m *Memory) Open(path string, mode Mode) (file File, err error) {
	path = filepath.Clean(path)
	err = m.run(OperationOpen, path, func() error {
		node, err := m.findInode(path, mode)
		if err == nil {
			file = &memoryFile{memory: m, inode: node, path: path, mode: mode, generation: m.generation}
		}
		return err
	})
	return file, err
}

func (m *Memory) findInode(path string, mode Mode) (*inode, error) {
	switch {
	case m.directories[path]:
		return nil, syscall.EISDIR
	case m.files[path] != nil:
		return m.files[path], nil
	case mode&Create == 0 || !m.directories[filepath.Dir(path)]:
		return nil, fs.ErrNotExist
	}
	node := &inode{}
	m.addLink(link{inode: node, newPath: path})
	return node, nil
}

func (m *Memory) addLink(change link) {
	delete(m.files, change.oldPath)
	if change.newPath != "" {
		m.files[change.newPath] = change.inode
	}
	m.unsyncedLinks = append(m.unsyncedLinks, change)
}

// Rename implements FS.
func (m *Memory) Rename(oldPath, newPath string) error {
	oldPath, newPath = filepath.Clean(oldPath), filepath.Clean(newPath)
	return m.run(OperationRename, oldPath, func() error {
		if m.files[oldPath] == nil || !m.directories[filepath.Dir(newPath)] {
			return fs.ErrNotExist
		}
		m.addLink(link{inode: m.files[oldPath], oldPath: oldPath, newPath: newPath})
		return nil
	})
}

// Remove implements FS.
func (m *Memory) Remove(path string) error {
	path = filepath.Clean(path)
	return m.run(OperationRemove, path, func() error {
		switch {
		case m.files[path] != nil:
			m.addLink(link{inode: m.files[path], oldPath: path})
		case !m.directories[path]:
			return fs.ErrNotExist
		case len(m.listNames(path)) > 0:
			return syscall.ENOTEMPTY
		default:
			m.syncLinks(path)
			delete(m.directories, path)
		}
		return nil
	})
}

// MkdirAll implements FS.
func (m *Memory) MkdirAll(path string) error {
	return m.run(OperationMkdir, path, func() error {
		for directory := filepath.Clean(path); !m.directories[directory]; directory = filepath.Dir(directory) {
			if m.files[directory] != nil {
				return syscall.ENOTDIR
			}
			m.directories[directory] = true
		}
		return nil
	})
}

// MakeDirectory implements FS.
func (m *Memory) MakeDirectory(path string) error { return m.MkdirAll(path) }

// List implements FS.
func (m *Memory) List(directory string) (names []string, err error) {
	directory = filepath.Clean(directory)
	err = m.run(OperationList, directory, func() error {
		if !m.directories[directory] {
			return fs.ErrNotExist
		}
		names = m.listNames(directory)
		return nil
	})
	return names, err
}

func (m *Memory) listNames(directory string) []string {
	var names []string
	addChild := func(path string) {
		if path != directory && filepath.Dir(path) == directory {
			names = append(names, filepath.Base(path))
		}
	}
	for path := range m.files {
		addChild(path)
	}
	for path := range m.directories {
		addChild(path)
	}
	slices.Sort(names)
	return names
}

// SyncDirectory implements FS.
func (m *Memory) SyncDirectory(directory string) error {
	directory = filepath.Clean(directory)
	return m.run(OperationSyncDirectory, directory, func() error {
		if !m.directories[directory] {
			return fs.ErrNotExist
		}
		m.syncLinks(directory)
		return nil
	})
}

// syncLinks makes the changes to directory durable, with the earlier changes
// in other directories that they depend on.
func (m *Memory) syncLinks(directory string) {
	isInside := func(path string) bool { return path != "" && filepath.Dir(path) == directory }
	var synced, unsynced []link
	for _, change := range slices.Backward(m.unsyncedLinks) {
		if isInside(change.oldPath) || isInside(change.newPath) || slices.ContainsFunc(synced, change.precedes) {
			synced = append(synced, change)
		} else {
			unsynced = append(unsynced, change)
		}
	}
	for _, change := range slices.Backward(synced) {
		m.persistLink(change)
	}
	slices.Reverse(unsynced)
	m.unsyncedLinks = unsynced
}

// precedes reports whether a later change cannot be durable without l.
func (l link) precedes(later link) bool {
	return l.inode == later.inode || l.oldPath != "" && l.oldPath == later.newPath
}

func (m *Memory) persistLink(change link) {
	if m.durableFiles[change.inode.durablePath] == change.inode {
		delete(m.durableFiles, change.inode.durablePath)
	}
	change.inode.durablePath = change.newPath
	if change.newPath != "" {
		m.durableFiles[change.newPath] = change.inode
	}
}

// Lock implements FS.
func (m *Memory) Lock(path string) (lock io.Closer, err error) {
	path = filepath.Clean(path)
	err = m.run(OperationLock, path, func() error {
		node, err := m.findInode(path, Create)
		if err != nil {
			return err
		}
		if m.locks[path] {
			return ErrLocked
		}
		m.locks[path] = true
		lock = &memoryFile{memory: m, inode: node, path: path, generation: m.generation, holdsLock: true}
		return nil
	})
	return lock, err
}

// GetFreeBytes implements FS.
func (m *Memory) GetFreeBytes(path string) (freeBytes int64, err error) {
	err = m.run(OperationGetFreeBytes, path, func() error {
		freeBytes = m.countFreeBytes()
		return nil
	})
	return freeBytes, err
}

// GetBlockSize implements FS.
func (m *Memory) GetBlockSize(string) (int64, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return int64(m.blockSize), nil
}

func (m *Memory) countFreeBytes() int64 { return max(0, m.capacity-m.countUsedBytes()) }

func (m *Memory) countUsedBytes() (usedBytes int64) {
	for _, node := range m.files {
		usedBytes += int64(node.data.size)
	}
	return usedBytes
}
