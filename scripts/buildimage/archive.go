package main

import (
	"archive/tar"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
)

// tarEntry is a file or, if path ends in a slash, a directory.
type tarEntry struct {
	path    string
	mode    int64
	ownerID int
	content []byte
}

// writeTar writes entries, each after those of its parent directories that are not written yet.
func writeTar(output io.Writer, modified time.Time, entries []tarEntry) error {
	writer, writtenPaths := tar.NewWriter(output), map[string]bool{}
	for _, entry := range entries {
		path := ""
		for component := range strings.SplitAfterSeq(entry.path, "/") {
			if path += component; writtenPaths[path] {
				continue
			}
			writtenPaths[path] = true
			header := &tar.Header{Name: path, Mode: 0o755, ModTime: modified}
			if path == entry.path {
				header.Mode, header.Uid, header.Gid, header.Size = entry.mode, entry.ownerID, entry.ownerID, int64(len(entry.content))
			}
			if err := writer.WriteHeader(header); err != nil {
				return err
			}
		}
		if _, err := writer.Write(entry.content); err != nil {
			return err
		}
	}
	return writer.Close()
}

// writeArchive writes image as an OCI layout in a tar file, with the manifest.json that "docker load" reads.
func writeArchive(outputPath string, image v1.Image, o options) error {
	reference := "keysweep:" + o.version
	entries, err := listLayoutFiles(image, map[string]string{
		"org.opencontainers.image.ref.name": o.version,
		"io.containerd.image.name":          "docker.io/library/" + reference,
	})
	if err != nil {
		return fmt.Errorf("write OCI layout: %w", err)
	}
	manifest, err := image.Manifest()
	if err != nil {
		return err
	}
	dockerManifest, err := json.Marshal(tarball.Manifest{{
		Config:   "blobs/sha256/" + manifest.Config.Digest.Hex,
		RepoTags: []string{reference},
		Layers:   []string{"blobs/sha256/" + manifest.Layers[0].Digest.Hex},
	}})
	if err != nil {
		return err
	}
	var archive bytes.Buffer
	if err := writeTar(&archive, o.created, append(entries, tarEntry{path: "manifest.json", mode: 0o644, content: dockerManifest})); err != nil {
		return err
	}
	return os.WriteFile(outputPath, archive.Bytes(), 0o644)
}

func listLayoutFiles(image v1.Image, annotations map[string]string) (entries []tarEntry, err error) {
	directory, err := os.MkdirTemp("", "buildimage")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	layoutPath, err := layout.Write(directory, empty.Index)
	if err != nil {
		return nil, err
	}
	if err := layoutPath.AppendImage(image, layout.WithAnnotations(annotations)); err != nil {
		return nil, err
	}
	files := os.DirFS(directory)
	err = fs.WalkDir(files, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := fs.ReadFile(files, path)
		entries = append(entries, tarEntry{path: path, mode: 0o644, content: content})
		return err
	})
	return entries, err
}
