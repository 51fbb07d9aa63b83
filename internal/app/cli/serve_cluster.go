package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/multiformats/go-multiaddr"
	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"

	"github.com/keysweep/keysweep/internal/app/daemon"
	"github.com/keysweep/keysweep/internal/cluster/registry"
	"github.com/keysweep/keysweep/internal/replication/bucket/s3"
)

const (
	clusterFlag    = "cluster"
	providersFlag  = "providers"
	memberAddrFlag = "member-addr"
	zoneFlag       = "zone"
	weightFlag     = "weight"

	defaultShardCount = 16
	// memberPortOffset is the default port of --member-addr minus that of --api.
	memberPortOffset = 1000
)

// providerSetting is an element of the providers setting.
type providerSetting struct {
	Name          string   `yaml:"name"`
	IdentityFile  string   `yaml:"identity-file"`
	Shards        *int     `yaml:"shards"`
	AnnounceAddrs []string `yaml:"announce-addr"`
	ListenAddrs   []string `yaml:"listen"`
	Adopt         string   `yaml:"adopt"`
}

// providerList is a flag whose value is YAML.
type providerList struct {
	text     string
	settings []providerSetting
}

func (l *providerList) String() string { return l.text }
func (l *providerList) Type() string   { return yamlFlagType }

func (l *providerList) Set(text string) error {
	decoder := yaml.NewDecoder(strings.NewReader(text))
	decoder.KnownFields(true)
	*l = providerList{text: text}
	if err := decoder.Decode(&l.settings); err != nil && !errors.Is(err, io.EOF) {
		return fmt.Errorf("expected a list of {name, identity-file, shards, announce-addr: [...], listen: [...], adopt}: %w", err)
	}
	return nil
}

// clusterOptions is the flags of a member of a cluster.
type clusterOptions struct {
	location  string
	providers providerList
}

func (o *clusterOptions) addFlags(flags *pflag.FlagSet, config *daemon.ClusterConfig) {
	flags.StringVar(&o.location, clusterFlag, "", "`URL` of the bucket of a cluster to join, in the form of --bucket")
	flags.Var(&o.providers, providersFlag, "the cluster's providers, as a YAML `list` of {name, identity-file, shards, announce-addr}")
	flags.StringVar(&config.Address, memberAddrFlag, "", "`HOST:PORT` at which the other members reach this one (default: the host of --api, and its port plus 1000)")
	flags.StringVar(&config.Zone, zoneFlag, "", "`name` of the member's failure domain; a shard's two copies are in different ones")
	flags.Float64Var(&config.Weight, weightFlag, 1, "the member's capacity relative to that of the others")
}

// completeConfig sets config.Cluster, apart from its listener. The other fields of config must be complete.
func (o *clusterOptions) completeConfig(flags *pflag.FlagSet, config *daemon.Config) (err error) {
	if o.location == "" {
		for _, name := range []string{providersFlag, memberAddrFlag, zoneFlag, weightFlag} {
			if flags.Changed(name) {
				return newSettingError(flags, name, errors.New("requires --cluster"))
			}
		}
		return nil
	}
	for name, isSet := range map[string]bool{
		"bucket": config.Replication.Bucket != nil, "identity-file": config.IdentityFile != "",
		"allow-new-identity": config.AllowNewIdentity, "announce-addr": len(config.Announcer.AnnounceAddrs) > 0,
	} {
		if isSet {
			return newSettingError(flags, name, errors.New(`does not apply with --cluster, where each of "providers" has its identity-file and announce-addr`))
		}
	}
	cluster := &config.Cluster
	if cluster.Bucket, err = s3.New(o.location); err != nil {
		return newSettingError(flags, clusterFlag, err)
	} else if !(cluster.Weight > 0) || math.IsInf(cluster.Weight, 0) {
		return newSettingError(flags, weightFlag, fmt.Errorf("is %v, must be a positive number", cluster.Weight))
	} else if len(o.providers.settings) == 0 {
		return newExitError(exitUsage, `--cluster requires "providers" in the config file, such as [{name: main, identity-file: main.key}]`)
	} else if len(o.providers.settings) > 1 && flags.Lookup(routingListenFlag).Value.String() != "" {
		return newSettingError(flags, routingListenFlag, errors.New("answers for one provider, but the cluster has several"))
	}
	for index, setting := range o.providers.settings {
		provider, err := buildProvider(flags, *config, setting)
		if err != nil {
			return newSettingError(flags, providersFlag, fmt.Errorf("provider %d: %w", index+1, err))
		}
		cluster.Providers = append(cluster.Providers, provider)
	}
	return nil
}

// buildProvider returns the provider that follows those of config.
func buildProvider(flags *pflag.FlagSet, config daemon.Config, setting providerSetting) (provider daemon.ProviderConfig, err error) {
	provider = daemon.ProviderConfig{Name: setting.Name, IdentityFile: setting.IdentityFile}
	if err := registry.ValidateName(setting.Name); err != nil {
		return provider, err
	} else if slices.ContainsFunc(config.Cluster.Providers, func(other daemon.ProviderConfig) bool { return other.Name == setting.Name }) {
		return provider, fmt.Errorf("name %q is already used", setting.Name)
	} else if setting.IdentityFile == "" {
		return provider, errors.New("identity-file is required")
	}
	if setting.Adopt != "" {
		if setting.Shards = cmp.Or(setting.Shards, new(1)); *setting.Shards != 1 {
			return provider, fmt.Errorf("shards is %d, must be 1 with adopt", *setting.Shards)
		} else if provider.AdoptedBucket, err = s3.New(setting.Adopt); err != nil {
			return provider, fmt.Errorf("adopt: %w", err)
		}
	}
	if provider.Shards, err = registry.NewLayout(*cmp.Or(setting.Shards, new(defaultShardCount))); err != nil {
		return provider, err
	}
	if provider.ListenAddrs, err = parseMultiaddrs(setting.ListenAddrs); err != nil {
		return provider, fmt.Errorf("listen: %w", err)
	} else if setting.ListenAddrs == nil {
		if provider.ListenAddrs = config.ListenAddrs; len(config.Cluster.Providers) > 0 {
			provider.ListenAddrs = clearPorts(config.ListenAddrs)
		}
	}
	if provider.AnnounceAddrs, err = parseMultiaddrs(setting.AnnounceAddrs); err != nil {
		return provider, fmt.Errorf("announce-addr: %w", err)
	}
	config.Announcer.AnnounceAddrs = provider.AnnounceAddrs
	if err := config.Announcer.Validate(); err != nil {
		return provider, err
	}
	return provider, validateRetrievalSettings(flags, config)
}

// clearPorts returns addrs with the port 0, for which the system chooses a free one.
func clearPorts(addrs []multiaddr.Multiaddr) (cleared []multiaddr.Multiaddr) {
	for _, addr := range addrs {
		addr = slices.Clone(addr)
		for index, component := range addr {
			if component.Code() == multiaddr.P_TCP || component.Code() == multiaddr.P_UDP {
				addr[index] = multiaddr.StringCast("/" + component.Protocol().Name + "/0")[0]
			}
		}
		cleared = append(cleared, addr)
	}
	return cleared
}

// listenForMembers sets cluster.Listener, and completes cluster.Address. apiAddress is the value of --api, and api where that listens.
func listenForMembers(cluster *daemon.ClusterConfig, apiAddress string, api netip.AddrPort) error {
	if cluster.Address == "" {
		host, port := api.Addr().Unmap().String(), int(api.Port())+memberPortOffset
		if strings.HasSuffix(apiAddress, ":0") {
			port = 0
		}
		if api.Addr().IsUnspecified() {
			host, _ = os.Hostname() // The check below refuses an empty one.
		}
		cluster.Address = net.JoinHostPort(host, strconv.Itoa(port))
	}
	host, port, err := net.SplitHostPort(cluster.Address)
	ip := net.ParseIP(host)
	if err != nil || host == "" || ip.IsUnspecified() {
		return fmt.Errorf("%q must be a HOST:PORT that the other members can dial", cluster.Address)
	}
	// Any other host may be a name or a translated address, which this machine cannot bind.
	var listenHost string
	if ip.IsLoopback() || host == "localhost" {
		listenHost = host
	}
	if cluster.Listener, err = net.Listen("tcp", net.JoinHostPort(listenHost, port)); err != nil {
		return err
	}
	cluster.Address = net.JoinHostPort(host, strconv.Itoa(cluster.Listener.Addr().(*net.TCPAddr).Port))
	return nil
}
