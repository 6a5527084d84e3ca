# A hung load folder stops queries of other tables

- **Seen:** While the load folder's server was dead, a few cancelled loads stopped every query.
- **Cause:** Loads read, and exports wrote, on the workers' threads. Each listing left behind one of the threads that also serve the segment's own disk.
- **Fix:** Every call on a folder, even closing a file, runs on one of at most 32 threads. Further statements wait without a thread, and can be cancelled. A job gives up its minimum when it ends, and no more work on a folder begins while stuck work holds 24 MiB.
- **Test:** The reproduction of this name, and `failover/a-hung-load-folder-takes-every-thread-by-exports-and-listings.py`.
- **Found by an independent review:** Work on a folder that met a stopping process failed with XX000, where it may be tried again. A unit test shows that.
- **Cost:** A change of thread for each piece that is read or batch that is written.
