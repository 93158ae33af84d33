package basebackup

import (
	"bytes"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/jackc/pglogrepl"

	"github.com/epochlog/epochlog/internal/postgres/datadir"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
)

// ManifestName is the file in which pg_basebackup lists a backup's contents.
const ManifestName = "backup_manifest"

// checksumAlgorithms holds the values of pg_basebackup's --manifest-checksums, except NONE.
var checksumAlgorithms = map[string]func() hash.Hash{
	"CRC32C": func() hash.Hash { return nativeCRC{crc32.New(crc32.MakeTable(crc32.Castagnoli))} },
	"SHA224": sha256.New224, "SHA256": sha256.New, "SHA384": sha512.New384, "SHA512": sha512.New,
}

// nativeCRC returns its sum in the host's byte order, as PostgreSQL does.
type nativeCRC struct{ hash.Hash32 }

func (c nativeCRC) Sum(prefix []byte) []byte {
	return binary.NativeEndian.AppendUint32(prefix, c.Sum32())
}

// Manifest is a backup_manifest, which pg_basebackup writes last.
type Manifest struct {
	// Files is keyed by the path within the data directory.
	Files map[string]manifestFile
	// ranges is the WAL that makes the backup consistent, oldest first.
	ranges   []walformat.Span
	Checksum string
}

type manifestFile struct {
	Path        string `json:"Path"`
	EncodedPath string `json:"Encoded-Path"`
	Size        int64  `json:"Size"`
	Algorithm   string `json:"Checksum-Algorithm"`
	Checksum    string `json:"Checksum"`
}

// ReadManifest parses the manifest of the backup in directory.
func ReadManifest(directory string) (Manifest, error) {
	content, err := os.ReadFile(filepath.Join(directory, ManifestName))
	if errors.Is(err, fs.ErrNotExist) && datadir.HasFile(directory, ".") {
		return Manifest{}, errors.New("it has no backup_manifest, so pg_basebackup is still running, was interrupted or had --no-manifest")
	} else if err != nil {
		return Manifest{}, err
	}
	parsed, err := parseManifest(content)
	if err != nil {
		return Manifest{}, fmt.Errorf("backup_manifest: %w", err)
	}
	return parsed, nil
}

func parseManifest(content []byte) (Manifest, error) {
	var document struct {
		Files  []manifestFile `json:"Files"`
		Ranges []struct {
			Timeline walformat.Timeline `json:"Timeline"`
			StartLSN string             `json:"Start-LSN"`
			EndLSN   string             `json:"End-LSN"`
		} `json:"WAL-Ranges"`
		Checksum string `json:"Manifest-Checksum"`
	}
	if err := json.Unmarshal(content, &document); err != nil {
		return Manifest{}, err
	}
	// The checksum covers every line before the last, which holds it.
	covered := content[:bytes.LastIndexByte(content[:len(content)-1], '\n')+1]
	if actual := fmt.Sprintf("%x", sha256.Sum256(covered)); !strings.EqualFold(actual, document.Checksum) {
		return Manifest{}, fmt.Errorf("its checksum is %s, expected %q", actual, document.Checksum)
	}
	parsed := Manifest{Files: make(map[string]manifestFile, len(document.Files)), Checksum: document.Checksum}
	for _, file := range document.Files {
		decoded, err := hex.DecodeString(file.EncodedPath) // It replaces a Path that is not UTF-8.
		if err != nil {
			return Manifest{}, fmt.Errorf("the Encoded-Path %q: %w", file.EncodedPath, err)
		}
		file.Path += string(decoded)
		parsed.Files[file.Path] = file
	}
	for _, listed := range slices.Backward(document.Ranges) { // PostgreSQL lists the newest timeline first.
		begin, beginErr := pglogrepl.ParseLSN(listed.StartLSN)
		end, endErr := pglogrepl.ParseLSN(listed.EndLSN)
		if err := errors.Join(beginErr, endErr); err != nil {
			return Manifest{}, err
		}
		parsed.ranges = append(parsed.ranges, walformat.Span{Timeline: listed.Timeline, Begin: begin, End: end})
	}
	if len(parsed.ranges) == 0 {
		return Manifest{}, errors.New("it has no WAL-Ranges")
	}
	return parsed, nil
}

// VerifyContent reads content to its end, and compares its size and checksum.
func (f manifestFile) VerifyContent(content io.Reader) error {
	output, digest := io.Discard, hash.Hash(nil)
	if newDigest, isKnown := checksumAlgorithms[f.Algorithm]; isKnown {
		digest = newDigest()
		output = digest
	} else if f.Algorithm != "" && f.Algorithm != "NONE" {
		return fmt.Errorf("%q has the unknown checksum algorithm %q", f.Path, f.Algorithm)
	}
	size, err := io.Copy(output, content)
	switch {
	case err != nil:
		return fmt.Errorf("read %q: %w", f.Path, err)
	case size != f.Size:
		return fmt.Errorf("%q has %d bytes, expected %d", f.Path, size, f.Size)
	case digest != nil && !strings.EqualFold(hex.EncodeToString(digest.Sum(nil)), f.Checksum):
		return fmt.Errorf("%q has the %s checksum %x, expected %s", f.Path, f.Algorithm, digest.Sum(nil), f.Checksum)
	}
	return nil
}
