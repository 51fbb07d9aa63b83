# CALL-6: behind a proxy, `keys` exited with 0 after a partial list

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** In 5 of 45 kills of the daemon behind nginx, `keys` succeeded with under half of the keys.
- **Cause.** Only the last chunk proved a listing complete. nginx speaks HTTP/1.0 to the node, where a closed connection is a regular end.
- **Fix.** A client asks for a last line, `# end`, with a header, and the node confirms it with the same header. The commands require it for keys, datasets
  and denials. A sample has a `Content-Length`.
- **Fix for other readers.** During a listing over HTTP/1.0 the socket has a linger time of 0, so an abort or a kill ends it with a reset, which a proxy reports as an error. With `curl` behind nginx, the first kill had given a partial list with exit code 0; none of 15 did afterwards.
- **Rejected on paper.** A marker in every response would break programs that parse each line as a CID. HTTP/1.0 has no trailers.
- **Cost.** Six bytes a listing; speed was not measured. A TCP relay between the proxy and the node may turn the reset into a close; only the marker is independent of that.
- **Tests.** `TestInterruptedListingFailsOrIsCompleted`, `TestInterruptedHTTP10ListingEndsWithReset`.
