package socketowner

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// IsSupported reports whether FindUser works on this operating system.
const IsSupported = true

// FindUser returns the ID of the user that opened the socket which is connected from client to server.
func FindUser(client, server netip.AddrPort) (int, error) {
	client, server = unmapAddress(client), unmapAddress(server)
	socket, err := queryKernel(client, server)
	if err != nil {
		// Sandboxes and kernels without tcp_diag have only the tables, whose reading takes milliseconds.
		socket, err = searchTables(client, server)
	}
	// The kernel reports a socket that its process has closed without an inode, and possibly as root's.
	if err == nil && socket.inode == 0 {
		err = ErrNotFound
	}
	return int(socket.userID), err
}

type socketInfo struct{ userID, inode uint64 }

func unmapAddress(address netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
}

// socketID, diagRequest and diagReply are inet_diag_sockid, inet_diag_req_v2 and inet_diag_msg of sock_diag(7).
type (
	socketID struct {
		SourcePort, DestinationPort [2]byte
		Source, Destination         [16]byte
		Interface                   uint32
		Cookie                      [2]uint32
	}
	diagRequest struct {
		unix.NlMsghdr
		Family, Protocol, _, _ uint8
		States                 uint32
		ID                     socketID
	}
	diagReply struct {
		unix.NlMsghdr
		_                      [4]uint8
		ID                     socketID
		_, _, _, UserID, Inode uint32
	}
)

func queryKernel(client, server netip.AddrPort) (socketInfo, error) {
	const allBits = ^uint32(0)
	request := diagRequest{Family: unix.AF_INET, Protocol: unix.IPPROTO_TCP, States: allBits, ID: socketID{Cookie: [2]uint32{allBits, allBits}}}
	request.NlMsghdr = unix.NlMsghdr{Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	if client.Addr().Is6() {
		request.Family = unix.AF_INET6
	}
	binary.BigEndian.PutUint16(request.ID.SourcePort[:], client.Port())
	binary.BigEndian.PutUint16(request.ID.DestinationPort[:], server.Port())
	copy(request.ID.Source[:], client.Addr().AsSlice())
	copy(request.ID.Destination[:], server.Addr().AsSlice())

	descriptor, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return socketInfo{}, err
	}
	defer unix.Close(descriptor)
	message, _ := binary.Append(nil, binary.NativeEndian, request) // The type has a fixed size.
	// The kernel queues its reply within the write.
	if _, err := unix.Write(descriptor, message); err != nil {
		return socketInfo{}, err
	}
	var reply diagReply
	message = make([]byte, binary.Size(reply))
	if _, err := unix.Read(descriptor, message); err != nil {
		return socketInfo{}, err
	}
	_, _ = binary.Decode(message, binary.NativeEndian, &reply) // message has the size of reply.
	// Without such a connection, the kernel describes a socket that listens on the client's port.
	if reply.Type != unix.SOCK_DIAG_BY_FAMILY || reply.ID.DestinationPort != request.ID.DestinationPort {
		return socketInfo{}, ErrNotFound
	}
	return socketInfo{uint64(reply.UserID), uint64(reply.Inode)}, nil
}

// searchTables searches the IPv6 table for an IPv4 connection too, where a dual-stack client appears with mapped addresses.
func searchTables(client, server netip.AddrPort) (socketInfo, error) {
	if client.Addr().Is4() {
		socket, err := searchTable("/proc/net/tcp", formatEndpoint(client.Addr().AsSlice(), client.Port()), formatEndpoint(server.Addr().AsSlice(), server.Port()))
		if !errors.Is(err, ErrNotFound) {
			return socket, err
		}
	}
	clientIP, serverIP := client.Addr().As16(), server.Addr().As16()
	socket, err := searchTable("/proc/net/tcp6", formatEndpoint(clientIP[:], client.Port()), formatEndpoint(serverIP[:], server.Port()))
	if errors.Is(err, fs.ErrNotExist) {
		err = ErrNotFound
	}
	return socket, err
}

func formatEndpoint(ip []byte, port uint16) (text string) {
	for word := range slices.Chunk(ip, 4) {
		text += fmt.Sprintf("%08X", binary.NativeEndian.Uint32(word))
	}
	return fmt.Sprintf("%s:%04X", text, port)
}

func searchTable(path, client, server string) (socket socketInfo, err error) {
	const localColumn, remoteColumn, userColumn, inodeColumn = 1, 2, 7, 9
	file, err := os.Open(path)
	if err != nil {
		return socket, err
	}
	defer file.Close()
	lines := bufio.NewScanner(file)
	for lines.Scan() {
		if fields := strings.Fields(lines.Text()); len(fields) > inodeColumn && fields[localColumn] == client && fields[remoteColumn] == server {
			if socket.userID, err = strconv.ParseUint(fields[userColumn], 10, 32); err == nil {
				socket.inode, err = strconv.ParseUint(fields[inodeColumn], 10, 64)
			}
			return socket, err
		}
	}
	if lines.Err() != nil {
		return socket, lines.Err()
	}
	return socket, ErrNotFound
}
