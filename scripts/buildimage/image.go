package main

import (
	"bytes"
	"encoding/pem"
	"fmt"
	"io"
	"os"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/google/go-containerregistry/pkg/v1/types"
	"golang.org/x/crypto/x509roots/fallback/bundle"
)

const (
	// userID is the conventional unprivileged user and group of images without a distribution.
	userID = 65532
	// volumePath contains the data directory, so that a restore can rename it and backups can be hard links.
	volumePath = "/var/lib/keysweep"
)

func buildImage(o options) (v1.Image, error) {
	layer, err := buildLayer(o)
	if err != nil {
		return nil, err
	}
	base, err := mutate.ConfigFile(mutate.ConfigMediaType(mutate.MediaType(empty.Image, types.OCIManifestSchema1), types.OCIConfigJSON), &v1.ConfigFile{
		OS:           "linux",
		Architecture: o.architecture,
		Created:      v1.Time{Time: o.created},
		RootFS:       v1.RootFS{Type: "layers"},
		Config: v1.Config{
			User:         fmt.Sprintf("%d:%d", userID, userID),
			Entrypoint:   []string{"/usr/local/bin/keysweep"},
			Cmd:          []string{"serve"},
			Env:          []string{"PATH=/usr/local/bin", "KEYSWEEP_DATA_DIR=" + volumePath + "/data"},
			Volumes:      map[string]struct{}{volumePath: {}},
			ExposedPorts: map[string]struct{}{"4301/tcp": {}, "4301/udp": {}, "5301/tcp": {}},
			Labels: map[string]string{
				"org.opencontainers.image.title":   "keysweep",
				"org.opencontainers.image.version": o.version,
			},
		},
	})
	if err != nil {
		return nil, fmt.Errorf("configure image: %w", err)
	}
	return mutate.AppendLayers(base, layer)
}

func buildLayer(o options) (v1.Layer, error) {
	executable, err := os.ReadFile(o.executablePath)
	if err != nil {
		return nil, fmt.Errorf("read -executable: %w", err)
	}
	license, err := os.ReadFile(o.licensePath)
	if err != nil {
		return nil, fmt.Errorf("read -license: %w", err)
	}
	var content bytes.Buffer
	err = writeTar(&content, o.created, []tarEntry{
		{path: "etc/passwd", mode: 0o644, content: fmt.Appendf(nil, "keysweep:x:%d:%d::%s:/sbin/nologin\n", userID, userID, volumePath)},
		{path: "etc/ssl/certs/ca-certificates.crt", mode: 0o644, content: encodeRootCertificates()},
		{path: "tmp/", mode: 0o1777},
		{path: "usr/local/bin/keysweep", mode: 0o755, content: executable},
		{path: "usr/share/doc/keysweep/LICENSE", mode: 0o644, content: license},
		{path: volumePath[1:] + "/", mode: 0o700, ownerID: userID},
	})
	if err != nil {
		return nil, fmt.Errorf("write layer: %w", err)
	}
	openLayer := func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(content.Bytes())), nil }
	return tarball.LayerFromOpener(openLayer, tarball.WithMediaType(types.OCILayer), tarball.WithCompressedCaching)
}

// encodeRootCertificates returns Mozilla's trusted roots, without those whose constraints PEM cannot express.
func encodeRootCertificates() (encoded []byte) {
	for root := range bundle.Roots() {
		if root.Constraint == nil {
			encoded = append(encoded, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: root.Certificate})...)
		}
	}
	return encoded
}
