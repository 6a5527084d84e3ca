# A follower kept a bad block, though the archive had it sound

- **Found by** an independent test.
- **How it showed.** A file that was archived damaged stayed so on the follower after the first site had sent it sound.
- **Cause.** A follower's third copy was only its own archive.
- **Fix.** Heartbeats also name the archives that the cluster follows or was restored from, and a file is looked for there under its `origin`.
- **Test.** The reproduction of this name.
- **Cost.** Those archives are read, after a promotion too, when a file is sound nowhere else.
