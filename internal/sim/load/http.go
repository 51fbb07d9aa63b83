package load

import (
	"context"
	"errors"
	"iter"
	"math/rand/v2"
	"net/http"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep"
	"github.com/keysweep/keysweep/internal/app/apiclient"
	"github.com/keysweep/keysweep/internal/sim/history"
)

// clientsPerMember evens out the members' load, because each client keeps to one that it has chosen at random.
const clientsPerMember = 8

// HTTPPlan is a Plan for a daemon or a cluster.
type HTTPPlan struct {
	Plan Plan
	// APIs has the HOST:PORT of each daemon.
	APIs  []string
	Token string
}

// StartHTTP begins to send the plan's traffic to the HTTP API.
func StartHTTP(plan HTTPPlan) (*Generator, error) {
	target, err := newHTTPTarget(plan)
	if err != nil {
		return nil, err
	}
	return Start(plan.Plan, target), nil
}

// ListHTTP returns the keys that the node of plan lists as saved.
func ListHTTP(ctx context.Context, plan HTTPPlan) (history.Listing, error) {
	target, err := newHTTPTarget(plan)
	if err != nil {
		return history.Listing{}, err
	}
	return listKeys(ctx, target, NewKeySet(plan.Plan.Scenario, plan.Plan.NodeIndex))
}

// httpTarget sends each call through one of its clients.
type httpTarget []*apiclient.Client

func newHTTPTarget(plan HTTPPlan) (httpTarget, error) {
	if len(plan.APIs) == 1 {
		client, err := apiclient.New(plan.APIs[0], plan.Token)
		return httpTarget{client}, err
	}
	var target httpTarget
	for range clientsPerMember * len(plan.APIs) {
		client, err := apiclient.NewFailover(plan.APIs, plan.Token)
		if err != nil {
			return nil, err
		}
		target = append(target, client)
	}
	return target, nil
}

func (t httpTarget) chooseClient() *apiclient.Client { return t[rand.IntN(len(t))] }

func (t httpTarget) Provide(ctx context.Context, keys []multihash.Multihash, options keysweep.ProvideOptions) error {
	_, err := t.chooseClient().ProvideKeys(ctx, keys, options)
	return translateRefusal(err)
}

func (t httpTarget) Remove(ctx context.Context, keys []multihash.Multihash) error {
	_, err := t.chooseClient().RemoveKeys(ctx, keys)
	return translateRefusal(err)
}

func (t httpTarget) ReplaceDataset(ctx context.Context, name string, keys []multihash.Multihash) error {
	_, err := t.chooseClient().PutDatasetKeys(ctx, name, keys, keysweep.DatasetOptions{Replace: true})
	return translateRefusal(err)
}

func (t httpTarget) RemoveDataset(ctx context.Context, name string) error {
	_, err := t.chooseClient().RemoveDataset(ctx, name)
	return translateRefusal(err)
}

func (t httpTarget) Keys(ctx context.Context) iter.Seq2[multihash.Multihash, error] {
	return t.chooseClient().Keys(ctx)
}

func translateRefusal(err error) error {
	if statusError, ok := errors.AsType[*apiclient.StatusError](err); ok && statusError.Code == http.StatusTooManyRequests {
		return keysweep.ErrOverloaded
	}
	return err
}
