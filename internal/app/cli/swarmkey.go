package cli

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/libp2p/go-libp2p/core/pnet"
	"github.com/multiformats/go-multiaddr"
	"github.com/spf13/pflag"
)

const swarmKeyFlag = "swarm-key"

func addSwarmKeyFlag(flags *pflag.FlagSet) {
	flags.String(swarmKeyFlag, "", "swarm.key `file` of a private network")
}

// readSwarmKey returns the key in the file that --swarm-key names, or nil without that flag.
func readSwarmKey(flags *pflag.FlagSet) (pnet.PSK, error) {
	path := flags.Lookup(swarmKeyFlag).Value.String()
	if path == "" {
		return nil, nil
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, newSettingError(flags, swarmKeyFlag, err)
	}
	defer file.Close()
	key, err := pnet.DecodeV1PSK(file)
	if err != nil {
		// The decoder's error quotes the file's content, which may be the secret.
		return nil, newSettingError(flags, swarmKeyFlag, fmt.Errorf(`%s is malformed; expected the lines "/key/swarm/psk/1.0.0/", "/base16/" and 64 hexadecimal digits`, path))
	}
	return key, nil
}

// configurePrivateNetwork returns the swarm key, if any, and those of listenAddrs that work with it. QUIC cannot use one.
func configurePrivateNetwork(flags *pflag.FlagSet, bootstrap []string, listenAddrs []multiaddr.Multiaddr) (pnet.PSK, []multiaddr.Multiaddr, error) {
	key, err := readSwarmKey(flags)
	if key == nil {
		return nil, listenAddrs, err
	}
	if slices.Contains(bootstrap, aminoNetwork) {
		return nil, nil, newSettingError(flags, swarmKeyFlag, errors.New("the public network has no swarm key; pass a private peer to --bootstrap"))
	}
	isQUIC := func(addr multiaddr.Multiaddr) bool {
		_, err := addr.ValueForProtocol(multiaddr.P_QUIC_V1)
		return err == nil
	}
	if index := slices.IndexFunc(listenAddrs, isQUIC); index >= 0 && flags.Changed("listen") {
		return nil, nil, newSettingError(flags, "listen", fmt.Errorf("%s cannot use a swarm key; expected a TCP address", listenAddrs[index]))
	}
	return key, slices.DeleteFunc(listenAddrs, isQUIC), nil
}
