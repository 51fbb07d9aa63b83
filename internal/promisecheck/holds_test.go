//go:build promisecheck

package promisecheck

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/stretchr/testify/require"
)

type keySet = map[cid.Cid]bool

// holds is the model of docs/datasets.md: the keys of each dataset, of plainHolder and of denialHolder.
type holds map[string]keySet

const plainHolder, denialHolder = "plain", "denials"

func (h holds) listAnnounced() keySet {
	announced := keySet{}
	for _, keys := range h {
		maps.Copy(announced, keys)
	}
	maps.DeleteFunc(announced, func(key cid.Cid, _ bool) bool { return h[denialHolder][key] })
	return announced
}

func (h holds) setKeys(holder string, keys []cid.Cid, isHeld bool) {
	if h[holder] == nil {
		h[holder] = keySet{}
	}
	for _, key := range keys {
		if delete(h[holder], key); isHeld && (holder != plainHolder || !h[denialHolder][key]) {
			h[holder][key] = true
		}
	}
}

type call struct {
	method, path string
	keys         []cid.Cid
	isAtomic     bool
}

// applyRandomCall applies a call on some of pool to h, and returns it.
func (h holds) applyRandomCall(random *rand.Rand, pool []cid.Cid) call {
	keys, name := pool[random.IntN(len(pool)):], fmt.Sprint("set-", random.IntN(4))
	keys = keys[:1+random.IntN(min(len(keys), len(pool)/4))]
	switch operation := random.IntN(9); operation {
	case 0, 1:
		h.setKeys(plainHolder, keys, operation == 0)
		return call{http.MethodPost, []string{"/v1/provide", "/v1/remove"}[operation], keys, true}
	case 2:
		delete(h, plainHolder)
		h.setKeys(plainHolder, keys, true)
		return call{http.MethodPost, "/v1/sync?allow_shrink=true", keys, false}
	case 3:
		h.setKeys(name, keys, true)
		return call{http.MethodPost, "/v1/dataset?name=" + name, keys, false}
	case 4:
		delete(h, name)
		h.setKeys(name, keys, true)
		return call{http.MethodPut, "/v1/dataset?name=" + name, keys, true}
	case 5:
		delete(h, name)
		return call{http.MethodDelete, "/v1/dataset?name=" + name, nil, true}
	case 6:
		h.setKeys(plainHolder, keys, false)
		h.setKeys(denialHolder, keys, true)
		return call{http.MethodPost, "/v1/deny", keys, true}
	default:
		h.setKeys(denialHolder, keys, false)
		return call{http.MethodPost, "/v1/allow", keys, true}
	}
}

// holdsClient makes one call at a time on whichever of daemons answers, and compares each result with the model.
type holdsClient struct {
	daemons []*daemon
	network *dhtNetwork
	holds   holds
	// droppedAt has the time from which each key that the model does not announce must get no stream.
	droppedAt                     map[cid.Cid]time.Time
	callCount, lostCount, current int
}

// sendOnce reports false if the outcome is unknown.
func (c *holdsClient) sendOnce(request call) (body []byte, isAnswered bool, err error) {
	status, body := c.daemons[c.current].sendRequest(request.method, request.path, request.keys...)
	switch {
	case status == 0 || status == http.StatusServiceUnavailable || status == http.StatusConflict:
		c.current = (c.current + 1) % len(c.daemons)
		time.Sleep(50 * time.Millisecond)
		return nil, false, nil
	case status == http.StatusOK || status == http.StatusNotFound && request.method == http.MethodDelete:
		return body, true, nil
	}
	return nil, false, fmt.Errorf("%s %s: status %d: %s", request.method, request.path, status, body)
}

func (c *holdsClient) sendUntilAnswered(request call) ([]byte, error) {
	for deadline := time.Now().Add(2 * time.Minute); time.Now().Before(deadline); {
		if body, isAnswered, err := c.sendOnce(request); isAnswered || err != nil {
			return body, err
		}
	}
	return nil, fmt.Errorf("%s %s: no daemon answered", request.method, request.path)
}

// waitForListing waits until the saved keys are one of allowed, for as long as a node may take to remove what a crash left over.
func (c *holdsClient) waitForListing(timeout time.Duration, allowed ...keySet) error {
	for deadline := (time.Time{}); ; time.Sleep(100 * time.Millisecond) {
		body, err := c.sendUntilAnswered(call{method: http.MethodGet, path: "/v1/keys"})
		listed := keySet{}
		for line := range strings.FieldsSeq(string(body)) {
			listed[cid.MustParse(line)] = true
		}
		if err != nil || slices.ContainsFunc(allowed, func(keys keySet) bool { return maps.Equal(keys, listed) }) {
			return err
		}
		if deadline.IsZero() {
			deadline = time.Now().Add(timeout)
		}
		if !time.Now().Before(deadline) {
			return fmt.Errorf("P1: %d keys are saved, expected %d", len(listed), len(allowed[0]))
		}
	}
}

func (c *holdsClient) makeCall(random *rand.Rand, pool []cid.Cid) error {
	for key, at := range c.droppedAt {
		if opened := c.network.getLastOpened(key); opened.After(at) {
			return fmt.Errorf("P3: a stream that opened %v after the removal of %s announced it", opened.Sub(at), key)
		}
	}
	before := c.holds.listAnnounced()
	request := c.holds.applyRandomCall(random, pool)
	after := c.holds.listAnnounced()
	_, isAnswered, err := c.sendOnce(request)
	if err == nil && !isAnswered {
		if c.lostCount++; request.isAtomic {
			err = c.waitForListing(30*time.Second, after, before)
		}
		if err == nil {
			_, err = c.sendUntilAnswered(request)
		}
	}
	for key := range before {
		c.droppedAt[key] = time.Now()
	}
	maps.DeleteFunc(c.droppedAt, func(key cid.Cid, _ time.Time) bool { return after[key] })
	if c.callCount++; err == nil {
		err = c.waitForListing(0, after)
	}
	if err != nil {
		return fmt.Errorf("call %d, %s %s, answered at once: %t: %w", c.callCount, request.method, request.path, isAnswered, err)
	}
	return nil
}

// checkHolds runs a holdsClient during injectFaults, and then checks P2.
func checkHolds(t *testing.T, n *dhtNetwork, daemons []*daemon, injectFaults func()) {
	client := &holdsClient{daemons: daemons, network: n, holds: holds{}, droppedAt: map[cid.Cid]time.Time{}}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	result := make(chan error, 1)
	go func() {
		random := rand.New(rand.NewPCG(5, 1))
		pool := generateKeys(random, 2000)
		var err error
		for err == nil && ctx.Err() == nil {
			err = client.makeCall(random, pool)
		}
		result <- err
	}()
	injectFaults()
	cancel()
	require.NoError(t, <-result)
	t.Logf("%d calls, %d of them without an answer at first; %d records", client.callCount, client.lostCount, n.getRecordCount())
	saved := slices.Collect(maps.Keys(client.holds.listAnnounced()))
	waitUntilFindable(t, daemons[client.current], n, saved, time.Now().Add(maxIngestLatency), maxIngestLatency)
}

func TestDatasetsAndDenialsSurviveCrashes(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, 22, defaultTTL, false)
	d := startDaemon(t, n)
	checkHolds(t, n, []*daemon{d}, func() {
		for index := range 30 {
			time.Sleep(time.Duration(300+100*index) * time.Millisecond)
			d.stop([]syscall.Signal{syscall.SIGKILL, syscall.SIGKILL, syscall.SIGTERM}[index%3])
			d.start()
		}
	})
}
