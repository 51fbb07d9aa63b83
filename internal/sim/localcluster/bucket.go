package localcluster

import (
	"io"
	"log"
	"net/http/httptest"
	"strings"
	"unicode"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
)

const (
	bucketName = "keysweep"
	// scannedNames is the page size of a seekingBackend.
	scannedNames = 32
)

// discardLog drops the lines that net/http writes about each request that a member abandons.
var discardLog = log.New(io.Discard, "", 0)

// Bucket is where members find an S3-compatible bucket.
type Bucket struct {
	URL, AccessKey, SecretKey string
}

// seekingBackend lists only the names near a prefix. Backend.ListBucket visits all later ones, and blocks every write meanwhile.
type seekingBackend struct{ *s3mem.Backend }

// ListBucket implements gofakes3.Backend.
func (b seekingBackend) ListBucket(name string, prefix *gofakes3.Prefix, page gofakes3.ListBucketPage) (*gofakes3.ObjectList, error) {
	if prefix == nil || prefix.Prefix == "" || prefix.Delimiter != "" {
		return b.Backend.ListBucket(name, prefix, page)
	}
	listed := gofakes3.NewObjectList()
	// The marker is exclusive, and an object may have the prefix as its name.
	last := len(prefix.Prefix) - 1
	for marker := max(page.Marker, prefix.Prefix[:last]+string(rune(prefix.Prefix[last]-1))+string(unicode.MaxRune)); marker != ""; {
		next, err := b.Backend.ListBucket(name, nil, gofakes3.ListBucketPage{Marker: marker, HasMarker: true, MaxKeys: scannedNames})
		if err != nil {
			return nil, err
		}
		for _, object := range next.Contents {
			if !strings.HasPrefix(object.Key, prefix.Prefix) {
				return listed, nil
			} else if page.MaxKeys > 0 && int64(len(listed.Contents)) == page.MaxKeys {
				listed.NextMarker, listed.IsTruncated = listed.Contents[page.MaxKeys-1].Key, true
				return listed, nil
			}
			listed.Add(object)
		}
		marker = next.NextMarker
	}
	return listed, nil
}

// StartBucket serves an empty bucket from memory, on loopback, until stop is called.
func StartBucket() (_ Bucket, stop func(), err error) {
	backend := s3mem.New()
	if err := backend.CreateBucket(bucketName); err != nil {
		return Bucket{}, nil, err
	}
	server := httptest.NewUnstartedServer(gofakes3.New(seekingBackend{backend}).Server())
	server.Config.ErrorLog = discardLog
	server.Start()
	return Bucket{URL: server.URL + "/" + bucketName + "/cluster", AccessKey: "keysweep", SecretKey: "keysweep"}, server.Close, nil
}

// ListVariables returns the environment with which a process uses b.
func (b Bucket) ListVariables() []string {
	return []string{"KEYSWEEP_CLUSTER=" + b.URL, "AWS_ACCESS_KEY_ID=" + b.AccessKey, "AWS_SECRET_ACCESS_KEY=" + b.SecretKey, "AWS_SESSION_TOKEN=", "AWS_REGION=us-east-1"}
}
