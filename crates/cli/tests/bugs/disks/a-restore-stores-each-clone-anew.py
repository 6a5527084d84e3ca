"""Tables that shared their files when they were archived must share them on a follower, on both copies."""

import _sites
from _clones import check_stored_once, make_clones
from _room import require

with _sites.two_sites() as (first, second, catch_up):
    make_clones(first.connect())
    catch_up()
    require(second.heal, "the follower is whole")
    check_stored_once(second, 3)
