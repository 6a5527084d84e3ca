# Notices are held unreserved

250 sessions that each raised 2,000 long notices took their coordinator past its cap. Notices were kept unreserved, and copied whole to be sent.

Beyond 16 KiB a statement now reserves its notices with `Reservation::try_hoard`, which leaves a quarter of the pool to the others. They are
written out 64 KiB at a time.

Test: the reproduction. Cost: when there is no room, further notices are left out with the same warning as after the 2,000th.
