package child

import (
	"errors"
	"math/rand/v2"
	"net"
	"strconv"
	"sync"
	"syscall"
)

const firstPort, portCount = 10_000, 6000

// IsChoosablePort reports whether ChoosePorts can return port.
func IsChoosablePort(port int) bool { return port >= firstPort && port < firstPort+portCount }

// chosenPorts has the earlier results of ChoosePorts, which are free while their children are down.
var chosenPorts sync.Map

// ChoosePorts returns free TCP ports below those of peers and outbound connections, so that none takes them while a child is down.
func ChoosePorts(host string, count int) (ports []int, err error) {
	for attemptCount := 0; len(ports) < count; attemptCount++ {
		if attemptCount == 10*portCount {
			return nil, errors.New("no port is free")
		}
		port := firstPort + rand.IntN(portCount)
		if _, isChosen := chosenPorts.LoadOrStore(port, true); isChosen {
			continue
		}
		listener, err := net.Listen("tcp4", net.JoinHostPort(host, strconv.Itoa(port)))
		if errors.Is(err, syscall.EADDRINUSE) {
			continue
		} else if err != nil {
			return nil, err
		}
		_ = listener.Close() // It has only shown that the port is free.
		ports = append(ports, port)
	}
	return ports, nil
}
