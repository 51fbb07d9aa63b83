package load

import (
	"context"
	"errors"
	"iter"
	"net/http"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep"
	"github.com/keysweep/keysweep/internal/app/apiclient"
	"github.com/keysweep/keysweep/internal/sim/history"
)

// HTTPPlan is a Plan for a daemon.
type HTTPPlan struct {
	Plan       Plan
	API, Token string
}

// StartHTTP begins to send the plan's traffic to the daemon's HTTP API.
func StartHTTP(plan HTTPPlan) (*Generator, error) {
	client, err := apiclient.New(plan.API, plan.Token)
	if err != nil {
		return nil, err
	}
	return Start(plan.Plan, httpTarget{client}), nil
}

// ListHTTP returns the keys that the daemon of plan lists as saved.
func ListHTTP(ctx context.Context, plan HTTPPlan) (history.Listing, error) {
	client, err := apiclient.New(plan.API, plan.Token)
	if err != nil {
		return history.Listing{}, err
	}
	return listKeys(ctx, httpTarget{client}, NewKeySet(plan.Plan.Scenario, plan.Plan.NodeIndex))
}

type httpTarget struct{ client *apiclient.Client }

func (t httpTarget) Provide(ctx context.Context, keys []multihash.Multihash, options keysweep.ProvideOptions) error {
	_, err := t.client.ProvideKeys(ctx, keys, options)
	return translateRefusal(err)
}

func (t httpTarget) Remove(ctx context.Context, keys []multihash.Multihash) error {
	_, err := t.client.RemoveKeys(ctx, keys)
	return translateRefusal(err)
}

func (t httpTarget) ReplaceDataset(ctx context.Context, name string, keys []multihash.Multihash) error {
	_, err := t.client.PutDatasetKeys(ctx, name, keys, keysweep.DatasetOptions{Replace: true})
	return translateRefusal(err)
}

func (t httpTarget) RemoveDataset(ctx context.Context, name string) error {
	_, err := t.client.RemoveDataset(ctx, name)
	return translateRefusal(err)
}

func (t httpTarget) Keys(ctx context.Context) iter.Seq2[multihash.Multihash, error] {
	return t.client.Keys(ctx)
}

func translateRefusal(err error) error {
	if statusError, ok := errors.AsType[*apiclient.StatusError](err); ok && statusError.Code == http.StatusTooManyRequests {
		return keysweep.ErrOverloaded
	}
	return err
}
