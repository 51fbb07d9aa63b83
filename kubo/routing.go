package kubo

import (
	"sync"

	cmds "github.com/ipfs/go-ipfs-cmds"
	"github.com/ipfs/kubo/core/commands"
	"github.com/ipfs/kubo/core/commands/cmdenv"
	"github.com/ipfs/kubo/core/commands/cmdutils"
)

// guardRoutingProvide makes `ipfs routing provide` refuse a CID that has been taken down.
// That command sends its arguments through Kubo's own DHT client as well.
var guardRoutingProvide = sync.OnceFunc(func() {
	command := commands.Root.Subcommands["routing"].Subcommands["provide"]
	runStock := command.Run
	command.Run = func(request *cmds.Request, emitter cmds.ResponseEmitter, environment cmds.Environment) error {
		if err := checkProvideArguments(request, environment); err != nil {
			return err
		}
		return runStock(request, emitter, environment)
	}
})

func checkProvideArguments(request *cmds.Request, environment cmds.Environment) error {
	node, err := cmdenv.GetNode(environment)
	if err != nil {
		return err
	}
	active, ok := node.Provider.(*dhtProvider)
	if !ok {
		return nil
	}
	if err := request.ParseBodyArgs(); err != nil {
		return err
	}
	for _, argument := range request.Arguments {
		block, err := cmdutils.CidFromArg(argument)
		if err == nil {
			err = active.announcer.checkAllowed(request.Context, block)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
