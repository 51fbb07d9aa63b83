package cli

import (
	"errors"
	"fmt"
	"net"
	"strings"
	"unicode"

	"github.com/spf13/pflag"

	"github.com/keysweep/keysweep/internal/app/daemon"
	"github.com/keysweep/keysweep/internal/app/httpapi"
)

const (
	readTokenFlag   = "api-read-token"
	addTokenFlag    = "api-add-token"
	certificateFlag = "api-tls-cert"
	tlsKeyFlag      = "api-tls-key"
)

// apiOptions is the flags of the API's listener.
type apiOptions struct {
	address                  string
	certificateFile, keyFile string
}

func (o *apiOptions) addFlags(flags *pflag.FlagSet, config *daemon.Config) {
	flags.StringVar(&o.address, apiFlag, defaultAPIAddress, "`address` of the API and the status page; loopback unless --api-token is set")
	flags.StringVar(&config.APIToken, tokenFlag, "", "bearer `token` that API requests must carry; without one, other users get only stats and metrics")
	flags.StringVar(&config.APIReadToken, readTokenFlag, "", "bearer `token` for the requests that change nothing")
	flags.StringVar(&config.APIAddToken, addTokenFlag, "", "bearer `token` that can only add keys")
	flags.StringVar(&o.certificateFile, certificateFlag, "", "PEM `file` of the certificate chain with which the API serves HTTPS")
	flags.StringVar(&o.keyFile, tlsKeyFlag, "", "PEM `file` of the private key of --api-tls-cert")
}

// completeTokens trims the tokens of config, and refuses those that would not protect the API as they appear to.
func completeTokens(flags *pflag.FlagSet, config *daemon.Config) error {
	for name, token := range map[string]*string{tokenFlag: &config.APIToken, readTokenFlag: &config.APIReadToken, addTokenFlag: &config.APIAddToken} {
		trimmed := strings.TrimSpace(*token)
		if trimmed == "" && *token != "" {
			return newExitError(exitUsage, `%s is blank; write "" for no token`, getSettingName(flags, name))
		}
		if *token = trimmed; strings.ContainsFunc(trimmed, unicode.IsControl) {
			return newSettingError(flags, name, errors.New("a token cannot contain a line break or another control character"))
		}
	}
	if config.APIReadToken != "" && (config.APIToken == "" || config.APIToken == config.APIReadToken) {
		return newSettingError(flags, readTokenFlag, errors.New("--api-token must be set to a different token, or this one would not be read-only"))
	}
	if config.APIAddToken != "" && (config.APIToken == "" || config.APIAddToken == config.APIToken || config.APIAddToken == config.APIReadToken) {
		return newSettingError(flags, addTokenFlag, errors.New("--api-token must be set, and the tokens must differ"))
	}
	return nil
}

func (o *apiOptions) openListener(flags *pflag.FlagSet, config daemon.Config) (net.Listener, error) {
	certificate, err := o.loadCertificate(flags, config)
	if err != nil {
		return nil, err
	}
	// The client commands read KEYSWEEP_API too, and for them it may be a URL.
	hostPort, isHTTPS := strings.CutPrefix(strings.TrimPrefix(o.address, "http://"), "https://")
	if isHTTPS && certificate == nil {
		return nil, newSettingError(flags, apiFlag, fmt.Errorf("an https URL requires --%s and --%s", certificateFlag, tlsKeyFlag))
	}
	address, err := net.ResolveTCPAddr("tcp", strings.TrimSuffix(hostPort, "/"))
	if err != nil {
		return nil, newSettingError(flags, apiFlag, fmt.Errorf("%w; expected HOST:PORT", err))
	}
	if !address.IP.IsLoopback() && config.APIToken == "" {
		return nil, newSettingError(flags, apiFlag, fmt.Errorf("%q is not a loopback address, so --api-token is required", o.address))
	}
	listener, err := net.ListenTCP("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", getSettingName(flags, apiFlag), err)
	}
	return certificate.WrapListener(listener), nil
}

// loadCertificate returns nil without the TLS flags.
func (o *apiOptions) loadCertificate(flags *pflag.FlagSet, config daemon.Config) (*httpapi.Certificate, error) {
	if o.certificateFile == "" && o.keyFile == "" {
		return nil, nil
	} else if o.certificateFile == "" || o.keyFile == "" {
		return nil, newExitError(exitUsage, "--%s and --%s must be set together", certificateFlag, tlsKeyFlag)
	}
	certificate, err := httpapi.LoadCertificate(o.certificateFile, o.keyFile, config.Announcer.Logger)
	if err != nil {
		return nil, newSettingError(flags, certificateFlag, err)
	}
	return certificate, nil
}
