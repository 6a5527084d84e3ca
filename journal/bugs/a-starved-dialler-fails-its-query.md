# A starved dialler failed its query

**Showed.** On a starved cluster in which nothing had failed, statements were run again after "cannot reach ...: it hung up".

**Cause.** A listener gives a newcomer 5 s to prove that it is a member. A dialler that had no processor for that long was hung up on, and took its peer for lost.

**Fix.** A dial for plans or rows that is hung up on after 5 s or more is made again, twice at most. Strangers still get 5 s, and wrong secrets are still refused at once.

**Test.** `a_dialler_that_is_too_starved_to_prove_itself_in_time_dials_again`, in the interconnect's loopback tests.
