package child

import (
	"io"
	"syscall"
	"time"
)

const (
	// acknowledgementDescriptor is the child's first descriptor after standard error.
	acknowledgementDescriptor = 3
	acknowledgementTimeout    = time.Minute
)

// Acknowledge tells the parent that the child has applied a message from its standard input.
func Acknowledge() error {
	_, err := syscall.Write(acknowledgementDescriptor, []byte{0})
	return err
}

// WaitForAcknowledgements waits for count further calls of Acknowledge by the child.
func (p *Process) WaitForAcknowledgements(count int) error {
	if err := p.acknowledgements.SetReadDeadline(time.Now().Add(acknowledgementTimeout)); err != nil {
		return err
	}
	_, err := io.ReadFull(p.acknowledgements, make([]byte, count))
	return err
}
