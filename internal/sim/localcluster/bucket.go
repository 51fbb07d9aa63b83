package localcluster

import (
	"io"
	"log"
	"net/http/httptest"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
)

const bucketName = "keysweep"

// discardLog drops the lines that net/http writes about each request that a member abandons.
var discardLog = log.New(io.Discard, "", 0)

// Bucket is where members find an S3-compatible bucket.
type Bucket struct {
	URL, AccessKey, SecretKey string
}

// StartBucket serves an empty bucket from memory, on loopback, until stop is called.
func StartBucket() (_ Bucket, stop func(), err error) {
	backend := s3mem.New()
	if err := backend.CreateBucket(bucketName); err != nil {
		return Bucket{}, nil, err
	}
	server := httptest.NewUnstartedServer(gofakes3.New(backend).Server())
	server.Config.ErrorLog = discardLog
	server.Start()
	return Bucket{URL: server.URL + "/" + bucketName + "/cluster", AccessKey: "keysweep", SecretKey: "keysweep"}, server.Close, nil
}

// ListVariables returns the environment with which a process uses b.
func (b Bucket) ListVariables() []string {
	return []string{"KEYSWEEP_CLUSTER=" + b.URL, "AWS_ACCESS_KEY_ID=" + b.AccessKey, "AWS_SECRET_ACCESS_KEY=" + b.SecretKey, "AWS_SESSION_TOKEN=", "AWS_REGION=us-east-1"}
}
