package child

import (
	"errors"
	"math/rand/v2"
	"net"
	"strconv"
	"syscall"
)

// ChoosePorts returns free TCP ports below those of peers and outbound connections, so that none takes them while a child is down.
func ChoosePorts(host string, count int) (ports []int, err error) {
	const firstPort, portCount = 10_000, 6000
	for len(ports) < count {
		port := firstPort + rand.IntN(portCount)
		listener, err := net.Listen("tcp4", net.JoinHostPort(host, strconv.Itoa(port)))
		if errors.Is(err, syscall.EADDRINUSE) {
			continue
		} else if err != nil {
			return nil, err
		}
		defer listener.Close()
		ports = append(ports, port)
	}
	return ports, nil
}
