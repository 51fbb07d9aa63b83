package httpapi

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"

	"github.com/keysweep/keysweep/internal/app/units"
	"github.com/keysweep/keysweep/internal/node"
)

const maxLimitsBodyBytes = 4 << 10

// LimitStore holds the limits of a process, which outlive its nodes. It is safe for concurrent use.
type LimitStore interface {
	GetLimits() node.Limits
	// UpdateLimits applies change to the current limits and returns the result. After an error nothing has changed.
	UpdateLimits(change func(*node.Limits) error) (node.Limits, error)
}

// limitsResponse is the body of both routes of /v1/limits.
type limitsResponse struct {
	MaxConnections int     `json:"max_connections"`
	MaxDialRate    float64 `json:"max_dial_rate"`
	MaxBandwidth   int64   `json:"max_bandwidth"`
}

func writeLimits(w http.ResponseWriter, limits node.Limits) error {
	return writeJSON(w, http.StatusOK, limitsResponse{limits.MaxConnections, limits.MaxDialRate, limits.MaxBandwidth})
}

func (s *server) handleGetLimits(w http.ResponseWriter, r *http.Request) error {
	if err := parseBoolParameters(r, nil); err != nil {
		return err
	}
	return writeLimits(w, s.config.Limits.GetLimits())
}

func (s *server) handlePutLimits(w http.ResponseWriter, r *http.Request) error {
	if err := parseBoolParameters(r, nil); err != nil {
		return err
	}
	var fields map[string]json.RawMessage
	body, err := io.ReadAll(newBodyReader(w, http.MaxBytesReader(w, r.Body, maxLimitsBodyBytes), batchIdleTimeout))
	if err == nil {
		err = json.Unmarshal(body, &fields)
	}
	if err != nil || len(fields) == 0 {
		return newStatusError(http.StatusBadRequest, `the body must be a JSON object such as {"max_bandwidth": "500Mbit"}`)
	}
	limits, err := s.config.Limits.UpdateLimits(func(limits *node.Limits) error {
		for name, value := range fields {
			if err := setLimit(limits, name, value); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return newStatusError(http.StatusBadRequest, "%s", err.Error())
	}
	s.config.Logger.Info("limits changed through the API",
		"max-connections", limits.MaxConnections, "max-dial-rate", limits.MaxDialRate, "max-bandwidth", limits.MaxBandwidth)
	return writeLimits(w, limits)
}

// setLimit parses value, a JSON number or a string in the syntax of the flag with that name.
func setLimit(limits *node.Limits, name string, value json.RawMessage) (err error) {
	var text string
	if number := 0.0; json.Unmarshal(value, &text) != nil && json.Unmarshal(value, &number) == nil {
		text = strconv.FormatFloat(number, 'f', -1, 64)
	}
	switch name {
	case "max_connections":
		limits.MaxConnections, err = strconv.Atoi(text)
	case "max_dial_rate":
		err = (*units.EventRate)(&limits.MaxDialRate).Set(text)
	case "max_bandwidth":
		err = (*units.ByteRate)(&limits.MaxBandwidth).Set(text)
	default:
		return fmt.Errorf("unknown field %q, expected max_connections, max_dial_rate or max_bandwidth", name)
	}
	if err != nil {
		return fmt.Errorf("%s is %s: %w", name, value, err)
	}
	return nil
}
