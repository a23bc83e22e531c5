package importer

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
)

const spoolBufferBytes = 1 << 18

// spool is a list of records in a temporary file that has no name, so that no exit leaves it behind.
type spool struct {
	file   *os.File
	writer *bufio.Writer
}

func createSpool() (*spool, error) {
	file, err := os.CreateTemp("", "wickerline-import-")
	if err != nil {
		return nil, fmt.Errorf("create temporary file: %w", err)
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &spool{file, bufio.NewWriterSize(file, spoolBufferBytes)}, nil
}

func (s *spool) appendRecord(record []byte) error {
	// An error recurs below.
	_, _ = s.writer.Write(binary.AppendUvarint(s.writer.AvailableBuffer(), uint64(len(record))))
	_, err := s.writer.Write(record)
	return err
}

// readRecords calls onRecord with every record from the first, until it returns an error. It may keep the record.
func (s *spool) readRecords(onRecord func([]byte) error) error {
	if err := s.writer.Flush(); err != nil {
		return err
	}
	reader := bufio.NewReaderSize(io.NewSectionReader(s.file, 0, 1<<62), spoolBufferBytes)
	for {
		byteCount, err := binary.ReadUvarint(reader)
		if errors.Is(err, io.EOF) {
			return nil
		}
		record := make([]byte, byteCount)
		if err == nil {
			_, err = io.ReadFull(reader, record)
		}
		if err == nil {
			err = onRecord(record)
		}
		if err != nil {
			return err
		}
	}
}

func (s *spool) close() error {
	if s == nil {
		return nil
	}
	return s.file.Close()
}
