# CALL-6: behind a proxy, `keys` exited with 0 after a partial list

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** In 5 of 45 kills of the daemon behind nginx, `keys` succeeded with under half of the keys.
- **Cause.** Only the last chunk proved a listing complete. nginx speaks HTTP/1.0 to the node, where a closed connection is a regular end.
- **Fix.** A client asks for a last line, `# end`, with a header, and the node confirms it with the same header. The commands require it for keys, datasets
  and denials. A sample has a `Content-Length`.
- **Rejected on paper.** A marker in every response would break programs that parse each line as a CID. HTTP/1.0 has no trailers.
- **Cost.** Six bytes a listing; speed was not measured. A reader that does not ask for the marker has no proof behind such a proxy.
- **Test.** `TestInterruptedListingFailsOrIsCompleted`.
