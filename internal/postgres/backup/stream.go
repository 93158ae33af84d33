package backup

import (
	"archive/tar"
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path"
	"strings"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/epochlog/epochlog/internal/postgres/datadir"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
)

// The first byte of each CopyData in the response to BASE_BACKUP, since PostgreSQL 15.
const (
	tagArchive  = 'n'
	tagManifest = 'm'
	tagData     = 'd'
)

const (
	copyBufferBytes = 32 << 10
	// checkpointTimeout covers a checkpoint in progress and a spread one, with a checkpoint_timeout of an hour.
	checkpointTimeout = 3 * time.Hour
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// response reads the answer to BASE_BACKUP: rows, then sections that are tar archives or the manifest, and then one more row.
// As an io.Reader it returns the current section.
type response struct {
	conn *pgconn.PgConn
	// timeout bounds the wait for each message after the checkpoint, so that one frozen server stops no schedule.
	timeout   time.Duration
	onWarning func(string)
	// rows holds the start, one row for each tablespace and the data directory, and finally the end.
	rows [][]string
	// data is the unread part of the last message, and header the message that starts the next section.
	data, header []byte
	isFinished   bool
}

// receive handles one message. To cancel it, close the socket: a context would be watched anew for each 32 KiB.
func (r *response) receive() error {
	timeout := r.timeout
	if len(r.rows) == 0 {
		timeout = checkpointTimeout
	}
	if err := r.conn.Conn().SetReadDeadline(time.Now().Add(timeout)); err != nil {
		return err
	}
	received, err := r.conn.ReceiveMessage(context.Background())
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return fmt.Errorf("the server has sent nothing for %s", timeout)
	}
	switch message := received.(type) {
	case *pgproto3.DataRow:
		if len(message.Values) < 2 {
			return fmt.Errorf("the server sent a row of %d columns, expected at least 2", len(message.Values))
		}
		row := make([]string, max(3, len(message.Values)))
		for index, value := range message.Values {
			row[index] = string(value)
		}
		r.rows = append(r.rows, row)
	case *pgproto3.CopyData:
		if len(message.Data) == 0 {
			return errors.New("the server sent an empty message")
		}
		switch message.Data[0] {
		case tagData:
			r.data = message.Data[1:]
		case tagArchive, tagManifest:
			r.header = bytes.Clone(message.Data)
		}
	case *pgproto3.NoticeResponse:
		return r.handleNotice(message)
	case *pgproto3.ErrorResponse:
		return pgconn.ErrorResponseToPgError(message)
	case *pgproto3.ReadyForQuery:
		r.isFinished = true
	}
	return err
}

func (r *response) Read(buffer []byte) (int, error) {
	for len(r.data) == 0 {
		if r.header != nil || r.isFinished {
			return 0, io.EOF
		} else if err := r.receive(); err != nil {
			return 0, err
		}
	}
	byteCount := copy(buffer, r.data)
	r.data = r.data[byteCount:]
	return byteCount, nil
}

// startSection skips the rest of a section, and returns the header of the next, or nil at the end.
func (r *response) startSection() (header []byte, err error) {
	_, err = io.Copy(io.Discard, r)
	header, r.header = r.header, nil
	return header, err
}

// fileSetDigest identifies a set of files by their names, sizes and CRCs, in any order and in constant memory.
type fileSetDigest [sha256.Size]byte

func (d *fileSetDigest) add(name string, size int64, checksum string) {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %d %s", name, size, checksum))
	subtle.XORBytes(d[:], d[:], sum[:])
}

// readManifestDigest returns the digest of the files that a backup_manifest lists.
func readManifestDigest(manifest io.Reader) (digest fileSetDigest, err error) {
	decoder := json.NewDecoder(manifest)
	for token := json.Token(nil); token != json.Delim('['); { // Files is its first array.
		if token, err = decoder.Token(); err != nil {
			return digest, err
		}
	}
	for decoder.More() {
		var file struct {
			Path        string `json:"Path"`
			EncodedPath string `json:"Encoded-Path"`
			Size        int64  `json:"Size"`
			Checksum    string `json:"Checksum"`
		}
		if err := decoder.Decode(&file); err != nil {
			return digest, err
		}
		decoded, err := hex.DecodeString(file.EncodedPath)
		if err != nil {
			return digest, err
		}
		digest.add(file.Path+string(decoded), file.Size, file.Checksum)
	}
	_, err = decoder.Token()
	return digest, err
}

// copier turns a response into the parts and the descriptor of a backup.
type copier struct {
	response
	parts    *partWriter
	progress Progress
	received fileSetDigest
	// onStart is called after the checkpoint, while the server waits to send the files.
	onStart func()
}

// copyBackup runs BASE_BACKUP. The server's manifest only checks the transfer, and is not stored.
func (c *copier) copyBackup(isCheckpointSpread bool) error {
	b, checkpoint := c.parts.backup, "fast"
	if isCheckpointSpread {
		checkpoint = "spread"
	}
	c.conn.Frontend().SendQuery(&pgproto3.Query{String: fmt.Sprintf(
		"BASE_BACKUP (LABEL 'epochlog %s', CHECKPOINT '%s', PROGRESS, WAIT false, MANIFEST 'yes', MANIFEST_CHECKSUMS 'CRC32C')",
		b.ID, checkpoint)})
	if err := c.conn.Frontend().Flush(); err != nil {
		return err
	}
	var listed fileSetDigest
	for isFirst := true; !c.isFinished; isFirst = false {
		header, err := c.startSection()
		if isFirst && header != nil {
			c.onStart()
		}
		switch {
		case err != nil || header == nil:
		case header[0] == tagManifest:
			listed, err = readManifestDigest(&c.response)
		default:
			name, _, _ := strings.Cut(string(header[1:]), "\x00")
			err = c.copyArchive(name)
		}
		if err != nil {
			return err
		}
	}
	if listed != c.received || b.Control == nil || len(c.rows) < 3 {
		return errors.New("the files that arrived differ from those in the server's manifest")
	}
	return c.describeRows(&b.Descriptor)
}

func (c *copier) describeRows(d *Descriptor) error {
	start, end := c.rows[0], c.rows[len(c.rows)-1]
	var startErr, endErr error
	d.StartLSN, startErr = pglogrepl.ParseLSN(start[0])
	d.EndLSN, endErr = pglogrepl.ParseLSN(end[0])
	d.Timeline, d.Tablespaces = walformat.Timeline(walformat.ParseInteger(end[1])), map[string]string{}
	for _, tablespace := range c.rows[1 : len(c.rows)-1] {
		if oid := tablespace[0]; oid != "" {
			d.Tablespaces[oid] = tablespace[1]
		}
	}
	return errors.Join(startErr, endErr)
}

// copyArchive takes base.tar, or the OID.tar of a tablespace.
func (c *copier) copyArchive(archiveName string) error {
	b, prefix, totalBytes := c.parts.backup, "", int64(0)
	if archiveName != "base.tar" {
		prefix = datadir.TablespaceLinkDirectory + "/" + strings.TrimSuffix(archiveName, ".tar")
	}
	for _, row := range c.rows {
		totalBytes += walformat.ParseInteger(row[2]) << 10
	}
	buffer, onExtent := make([]byte, copyBufferBytes), func() { c.progress(b.ByteCount, totalBytes) }
	for members := tar.NewReader(&c.response); ; {
		header, err := members.Next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		name := path.Join(prefix, header.Name)
		if err := checkName(name); err != nil {
			return err
		}
		switch header.Typeflag { // A restore makes the links to tablespaces itself, and the server sends no others.
		case tar.TypeDir:
			err = c.parts.addDirectory(name)
		case tar.TypeReg:
			var control bytes.Buffer
			checksum := crc32.New(castagnoliTable)
			content := io.TeeReader(members, checksum)
			if name == datadir.ControlPath {
				content = io.TeeReader(content, &control)
			}
			if err = c.parts.addFile(name, header.Size, content, buffer, onExtent); control.Len() > 0 {
				b.Control = control.Bytes()
			}
			c.received.add(name, header.Size, hex.EncodeToString(binary.NativeEndian.AppendUint32(nil, checksum.Sum32())))
		}
		if err != nil {
			return err
		}
	}
}
