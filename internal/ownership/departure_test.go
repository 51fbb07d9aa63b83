package ownership

import (
	"fmt"
	"testing"
	"time"

	"github.com/keysweep/keysweep/internal/expectfail"
)

func TestDepartureTimeoutIsWithinTheGraceOfAShortInterval(t *testing.T) {
	const interval, grace = 66 * time.Second, 6 * time.Second
	var violation error
	if timeout := computePeriods(interval).departureTimeout; timeout > grace {
		violation = fmt.Errorf("departureTimeout is %v, and the grace %v", timeout, grace)
	}
	expectfail.Check(t, "OWNER-23", violation)
}
