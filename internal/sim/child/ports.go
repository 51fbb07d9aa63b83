package child

import (
	"errors"
	"math/rand/v2"
	"net"
	"runtime"
	"strconv"
	"sync"
	"syscall"
)

const firstPort, portCount = 10_000, 6000

// IsChoosablePort reports whether ChoosePorts can return port.
func IsChoosablePort(port int) bool { return port >= firstPort && port < firstPort+portCount }

// reservations has a UDP socket for each result of ChoosePorts. It keeps other calls and processes from choosing the port while its child is down.
var reservations sync.Map

// ChoosePorts returns free TCP ports below those of peers and outbound connections, so that none takes them while a child is down.
func ChoosePorts(host string, count int) (ports []int, err error) {
	for attemptCount := 0; len(ports) < count; attemptCount++ {
		if attemptCount == 10*portCount {
			return nil, errors.New("no port is free")
		}
		port := firstPort + rand.IntN(portCount)
		if err := reservePort(net.JoinHostPort(host, strconv.Itoa(port))); err == nil {
			ports = append(ports, port)
		} else if !errors.Is(err, syscall.EADDRINUSE) {
			return nil, err
		}
	}
	return ports, nil
}

func reservePort(address string) error {
	// A child that is forked meanwhile would keep the listener open until its exec. On macOS, package net takes this lock itself.
	if runtime.GOOS == "linux" {
		syscall.ForkLock.RLock()
		defer syscall.ForkLock.RUnlock()
	}
	reservation, err := net.ListenPacket("udp4", address)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp4", address)
	if err != nil {
		return errors.Join(err, reservation.Close())
	}
	reservations.Store(address, reservation)
	return listener.Close()
}
