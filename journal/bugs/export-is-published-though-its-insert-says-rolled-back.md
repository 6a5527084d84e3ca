# An export was published though its INSERT said "rolled back"

The files were published, and then the commit of the empty transaction failed with 40001, since its lock had gone with the leader.

The session now remembers that its transaction has published. If it has written nothing else, its commit succeeds whatever became of the leader. Any later error that would invite a retry reaches the client as 08007.
Publishing at COMMIT was rejected, since the files are documented to be there after the statement.

Tests: the reproduction, and `no_error_says_rolled_back_once_files_are_published`. Cost: a client that exports and writes in one transaction must look at an 08007, where it used to retry and double its files.
