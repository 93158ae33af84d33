package config

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// ContextVariable is the environment variable that names the context file.
	ContextVariable = "EPOCHLOG_CONTEXT"
	// DefaultContextPath is the context of a development cluster in the working directory.
	DefaultContextPath = ".epochlog/context.toml"
	// generationPrefix starts the key "serial" of a revocation by name, which holds its Generation: programs
	// that were built with 14876c23 read the same file and refuse an unknown key, but ignore a serial that no certificate has.
	generationPrefix = "generation-"
)

// Context tells a client where a cluster is and which certificate to present.
type Context struct {
	Cluster ids.ClusterID `toml:"cluster"`
	// AuthorityDirectory, if set, holds the key that issues the cluster's certificates.
	AuthorityDirectory string    `toml:"authority_directory,omitempty"`
	TLS                pki.Files `toml:"tls"`
	// Nodes and Witnesses are starting points: the cluster supplies the current members.
	Nodes     []wire.Endpoint `toml:"nodes,omitempty"`
	Witnesses []wire.Endpoint `toml:"witnesses,omitempty"`
	// Revocations are certificates that no server may present.
	Revocations []topology.Revocation `toml:"revocations,omitempty"`
}

type contextFile struct {
	Version int `toml:"version"`
	Context
}

// FindContextPath returns flagValue if it is set, else $EPOCHLOG_CONTEXT, else the default.
func FindContextPath(flagValue string) string {
	return cmp.Or(flagValue, os.Getenv(ContextVariable), DefaultContextPath)
}

// LoadContext reads a context. Its paths are absolute.
func LoadContext(path string) (*Context, error) {
	var file contextFile
	if err := decodeFile(path, &file); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w; name a context file with --context or %s, or start a local cluster with `epochlog dev up`", err, ContextVariable)
	} else if err != nil {
		return nil, err
	}
	if err := file.validate(); err != nil {
		return nil, addPath(path, err)
	}
	if err := decodeGenerations(file.Revocations); err != nil {
		return nil, addPath(path, err)
	}
	return &file.Context, resolvePaths(path, file.getPaths()...)
}

// Encode returns the content of a file at path that LoadContext reads as c.
func (c *Context) Encode(path string) ([]byte, error) {
	file := contextFile{Version: FormatVersion, Context: *c}
	if err := file.validate(); err != nil {
		return nil, err
	}
	relativizePaths(path, file.getPaths()...)
	file.Revocations = encodeGenerations(file.Revocations)
	return toml.Marshal(file)
}

// encodeGenerations returns a copy.
func encodeGenerations(revocations []topology.Revocation) []topology.Revocation {
	revocations = slices.Clone(revocations)
	for index, revocation := range revocations {
		if revocation.Serial == "" && revocation.Generation > 0 {
			revocations[index].Serial = generationPrefix + strconv.FormatUint(revocation.Generation, 10)
		}
	}
	return revocations
}

func decodeGenerations(revocations []topology.Revocation) error {
	for index, revocation := range revocations {
		text, isGeneration := strings.CutPrefix(revocation.Serial, generationPrefix)
		if !isGeneration {
			continue
		}
		generation, err := strconv.ParseUint(text, 10, 64)
		if err != nil {
			return fmt.Errorf("the revocation of %q has serial %.80q, expected %sNUMBER", revocation.Name, revocation.Serial, generationPrefix)
		}
		revocations[index].Serial, revocations[index].Generation = "", generation
	}
	return nil
}

func (c *Context) getPaths() []*string {
	if c.AuthorityDirectory == "" {
		return getTLSPaths(&c.TLS)
	}
	return append(getTLSPaths(&c.TLS), &c.AuthorityDirectory)
}

func (c *Context) validate() error {
	if len(c.Nodes)+len(c.Witnesses) == 0 {
		return errors.New("expected at least one [[nodes]] or [[witnesses]] entry")
	}
	return cmp.Or(requireKey("cluster", string(c.Cluster)), requireTLS(c.TLS),
		validateEndpoints("nodes", c.Nodes), validateEndpoints("witnesses", c.Witnesses))
}
