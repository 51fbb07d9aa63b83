# INPUT-8: `dataset sync` removed the dataset of a file that existed

**Found by.** An independent tester (a model) of the clients.

**How it showed.** A file was uploaded and synced while another `dataset sync` walked the tree. That one then removed its 2,000 keys.

**Cause.** The files were listed before the datasets, and absence from the walk counted as proof.

**Fix.** The datasets are listed first. Before a removal they are listed again and the file is looked up again. After a removal or a write the file is looked up once more, and written if it has returned or changed.
A conditional request would close the last window without that repair; it was not built, because it changes the API.

**Cost.** One more listing if anything is removed, and one or two `stat` calls for each request. Keys of a file that returns during the request itself are unsaved until the next request.

**Test.** `TestOverlappingDirectorySyncsKeepTheNewestFile`.
