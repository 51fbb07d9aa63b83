// Command ipfs is Kubo with the keysweep plugin.
package main

import (
	"os"

	kubocli "github.com/ipfs/kubo/cmd/ipfs/kubo"
	"github.com/ipfs/kubo/plugin/loader"

	"github.com/keysweep/keysweep/kubo"
)

func main() {
	loader.Preload(kubo.Plugins...)
	os.Exit(kubocli.Start(kubocli.BuildDefaultEnv))
}
