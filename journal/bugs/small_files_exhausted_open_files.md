# COR-1: repeated `TRUNCATE` exhausted a node's open files

**Found by** an independent tester (a model).

**How it showed.** With 2,048 open files, a node stopped after about 1,000 transactions that each inserted into 8 tables and truncated another. All nodes of a site got there together.

**Cause.** An erased range forces a flush, which wrote a file for each of up to 16 key spaces. Ascending keys overlap nothing, so those entered the last level, where RocksDB merges nothing. It keeps every file open.
A mirror likewise ignored small files when it looked for wasteful ones.

**Fix.** A key space gets its own file only with 256 KiB in that flush. The compaction thread merges any 16 adjacent files below 1 MiB, so the number of small files is bounded by that of the large ones.
A mirror merges its small files once it has more than 32. It measures them without compression: otherwise a merge of very compressible rows could produce a small file again, without end.

`max_open_files` was not set. It would hide the growth, and put a cache lookup on reads.

**Tests.** `FlushOfAnErasedRangeWritesNoFileForEachKeySpace` and `SmallFilesOfAscendingKeysAreMerged` in `row_store_test.cc`, and `SmallFilesOfSeparateKeySpacesAreMerged` in `run_store_test.cc`.
The tester's case passes its 6,000 iterations under the same limit. It takes over a minute, so it is not in the suite.
