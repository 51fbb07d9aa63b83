// Command buildimage writes an OCI image archive of a static keysweep executable. It needs no container engine and no base image.
package main

import (
	"flag"
	"fmt"
	"os"
	"time"
)

// options describes the image. Equal options and an equal executable give an identical archive.
type options struct {
	executablePath, licensePath string
	architecture, version       string
	created                     time.Time
}

func main() {
	var o options
	flag.StringVar(&o.executablePath, "executable", "", "`path` of keysweep, built for Linux without cgo")
	flag.StringVar(&o.licensePath, "license", "", "`path` of the licence")
	flag.StringVar(&o.architecture, "architecture", "", "`GOARCH` of the executable")
	flag.StringVar(&o.version, "version", "", "`tag` of the image")
	flag.TextVar(&o.created, "created", time.Unix(0, 0), "RFC 3339 creation `time`")
	flag.Parse()
	if flag.NArg() != 1 || o.architecture == "" || o.version == "" {
		fmt.Fprintln(os.Stderr, "usage: buildimage -executable PATH -license PATH -architecture GOARCH -version TAG [-created TIME] OUTPUT.tar")
		os.Exit(2)
	}
	image, err := buildImage(o)
	if err == nil {
		err = writeArchive(flag.Arg(0), image, o)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "buildimage:", err)
		os.Exit(1)
	}
}
