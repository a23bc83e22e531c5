package importer

import (
	"bufio"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/wickerline/wickerline/internal/backoffice/paymentfile"
)

const spoolBufferBytes = 1 << 18

// spool is a list of payments in a temporary file that has no name, so that no exit leaves it behind.
type spool struct {
	file    *os.File
	writer  *bufio.Writer
	encoder *gob.Encoder
}

func createSpool() (*spool, error) {
	file, err := os.CreateTemp("", "wickerline-import-")
	if err != nil {
		return nil, fmt.Errorf("create temporary file: %w", err)
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	writer := bufio.NewWriterSize(file, spoolBufferBytes)
	return &spool{file, writer, gob.NewEncoder(writer)}, nil
}

func (s *spool) appendPayment(payment *paymentfile.Payment) error { return s.encoder.Encode(payment) }

// readPayments calls onPayment with every payment from the first, until it returns an error.
func (s *spool) readPayments(onPayment func(*paymentfile.Payment) error) error {
	if err := s.writer.Flush(); err != nil {
		return err
	}
	decoder := gob.NewDecoder(bufio.NewReaderSize(io.NewSectionReader(s.file, 0, 1<<62), spoolBufferBytes))
	for {
		payment := new(paymentfile.Payment)
		err := decoder.Decode(payment)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			err = onPayment(payment)
		}
		if err != nil {
			return err
		}
	}
}

func (s *spool) close() error { return s.file.Close() }
